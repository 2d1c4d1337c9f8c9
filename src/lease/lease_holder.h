// The leases that a relay or a client holds from one grantor, and the messages that keep them.
//
// A cache keeps a LeaseTicket with each entry, so a revocation never has to search a cache. A ticket that has stopped
// being held is never held again.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <optional>
#include <span>

#include "rpc/schema/lease.h"
#include "runtime/synchronization.h"

namespace rowan {

struct LeaseTicket {
  LeaseKeys keys;
  // Each identifies one uninterrupted lease of the key, among all holders of this process: a gateway's caches outlive a
  // volume's move to another shard's holder.
  uint64_t subject_serial = 0;
  uint64_t entry_serial = 0;
};

struct LeaseRevocation {
  LeaseKey key;                       // It may be kAllLeaseKeys.
  std::optional<WatchNotice> notice;  // With one, the key stays held if it was.
};

struct LeaseHolderOptions {
  // Whether each revocation gets its own call of the handler, and is acknowledged without waiting for the others.
  bool acknowledges_separately = false;
  // How long the next poll waits for the handler, so that it can carry the acknowledgement.
  Duration max_poll_delay{};
};

class LeaseHolder {
 public:
  using Sender = std::function<Task<Result<LeaseUpdate>>(LeaseSync, Duration timeout)>;
  // Called when the revoked keys have been dropped. They are acknowledged when its task completes, which must not use
  // the span.
  using RevocationHandler = std::function<Task<>(std::span<const LeaseRevocation>)>;

  LeaseHolder(Runtime& runtime, Sender sender, RevocationHandler on_revocation = nullptr,
              LeaseHolderOptions options = {});

  // LeaseHolderId() before the first renewal.
  LeaseHolderId id() const { return id_; }
  // The ticket of an offer, or of a grant that a revocation of its keys may have crossed, is not held.
  std::optional<LeaseTicket> Accept(const std::optional<LeaseGrant>& grant);
  // True if no revocation has arrived. Only the client knows whether the lease has expired.
  bool Holds(const LeaseTicket& ticket) const;
  bool Holds(LeaseKey key) const { return serials_.contains(key); }

  // Stops using `key`, and refuses its grants until the grantor has received the next return.
  void Drop(LeaseKey key);
  // For the handler of a notice. As Drop, but the acknowledgement takes the return along.
  void DropWatch(LeaseKey key);
  // The same, but the watch stays held for `session`.
  void RestrictWatch(LeaseKey key, SessionId session);
  // The keys that were dropped since the last call. Any but the last `max_key_count` are left to be revoked.
  LeaseReturn TakeReturn(size_t max_key_count = SIZE_MAX);

  // One at a time. On success, the holder has every revocation that preceded the renewal.
  Task<Status> Renew();
  // Gives every lease back, so that no writer has to wait until they expire.
  Task<> Close();
  // Destroys the tasks of the RevocationHandler.
  void CancelAcknowledgements();

 private:
  struct Returns {
    bool HasUnsent() const { return !unsent_keys.empty() || !unsent_watchers.empty(); }

    uint64_t count = 0;
    std::vector<LeaseKey> unsent_keys;
    std::vector<SoleWatcher> unsent_watchers;
    bool has_unsent_watch = false;
    // A grant needs a return_count of at least its keys' numbers, and at least `min_number`.
    absl::flat_hash_map<LeaseKey, uint64_t> numbers;
    uint64_t min_number = 0;
    uint64_t count_at_last_renewal = 0;  // Including the unsent one.
  };
  struct Revocations {
    uint64_t received_count = 0;
    std::deque<LeaseKey> last_keys;             // Of the last revocations, for the grants that they have crossed.
    absl::btree_set<uint64_t> running_numbers;  // The first number of each call of the handler that is running.
    // The first and last numbers of the calls that have completed since the last acknowledgement.
    std::vector<std::pair<uint64_t, uint64_t>> unsent_ranges;
    bool accepts_acknowledging_polls = false;
  };

  bool PrecedesRevocation(const LeaseGrant& grant) const;
  bool PrecedesReturn(const LeaseGrant& grant) const;
  // Gives up on the returns that began before the previous renewal, and returns their count.
  uint64_t ExpireReturns();
  void ApplyUpdate(const LeaseUpdate& update);
  void StartHandler(uint64_t first_number, uint64_t last_number, std::span<const LeaseRevocation> revocations);
  Task<> RunHandler(LeaseHolderId id, uint64_t first_number, uint64_t last_number, std::optional<Task<>> handler);
  // Acknowledges whatever has completed.
  LeaseSync MakeSync(LeaseSyncKind kind);
  void StartAcknowledgement();
  Task<> SendAcknowledgement();
  void Reset(LeaseHolderId id);
  Task<> Watch();

  Runtime& runtime_;
  Sender sender_;
  RevocationHandler on_revocation_;
  const LeaseHolderOptions options_;
  LeaseHolderId id_;
  absl::flat_hash_map<LeaseKey, uint64_t> serials_;
  Revocations revocations_;
  Returns returns_;
  bool is_acknowledgement_scheduled_ = false;
  bool is_poll_delayed_ = false;
  WaitQueue handler_completed_;
  TaskGroup handlers_;
  TaskGroup acknowledgements_;
  TaskGroup watch_;
};

}  // namespace rowan
