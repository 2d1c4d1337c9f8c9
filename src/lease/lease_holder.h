// The leases that a relay or a client holds from one grantor, and the messages that keep them.
//
// A cache keeps a LeaseTicket with each entry, so a revocation never has to search a cache. A ticket that has stopped
// being held is never held again.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>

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

class LeaseHolder {
 public:
  using Sender = std::function<Task<Result<LeaseUpdate>>(LeaseSync, Duration timeout)>;
  // Called when keys, or kAllLeaseKeys, have been dropped. They are acknowledged when its task completes.
  using RevocationHandler = std::function<Task<>(std::vector<LeaseKey>)>;

  explicit LeaseHolder(Sender sender, RevocationHandler on_revocation = nullptr);

  // LeaseHolderId() before the first renewal.
  LeaseHolderId id() const { return id_; }
  // The ticket of an offer, or of a grant that a revocation may have crossed, is not held.
  std::optional<LeaseTicket> Accept(const std::optional<LeaseGrant>& grant);
  // True if no revocation has arrived. Only the client knows whether the lease has expired.
  bool Holds(const LeaseTicket& ticket) const;
  bool Holds(LeaseKey key) const { return serials_.contains(key); }

  // Stops using `key`, and refuses its grants until the grantor has received the next return.
  void Drop(LeaseKey key);
  // The keys that were dropped since the last call.
  LeaseReturn TakeReturn();

  // One at a time. On success, the holder has every revocation that preceded the renewal.
  Task<Status> Renew();
  // Gives every lease back, so that no writer has to wait until they expire.
  Task<> Close();
  // Destroys the tasks of the RevocationHandler.
  void CancelAcknowledgements() { acknowledgements_.Cancel(); }

 private:
  struct Returns {
    uint64_t count = 0;
    std::vector<LeaseKey> unsent_keys;
    // A grant needs a return_count of at least its keys' numbers, and at least `min_number`.
    absl::flat_hash_map<LeaseKey, uint64_t> numbers;
    uint64_t min_number = 0;
    uint64_t count_at_last_renewal = 0;  // Including the unsent one.
  };

  bool PrecedesReturn(const LeaseGrant& grant) const;
  // Gives up on the returns that began before the previous renewal, and returns their count.
  uint64_t ExpireReturns();
  void ApplyUpdate(const LeaseUpdate& update);
  void Reset(LeaseHolderId id);
  Task<> Watch();
  Task<> Acknowledge(LeaseSync acknowledgement, std::optional<Task<>> revocation);

  Sender sender_;
  RevocationHandler on_revocation_;
  LeaseHolderId id_;
  uint64_t received_count_ = 0;
  absl::flat_hash_map<LeaseKey, uint64_t> serials_;
  Returns returns_;
  // An acknowledgement covers all earlier revocations, so they complete in order.
  Semaphore acknowledgement_order_{1};
  TaskGroup acknowledgements_;
  TaskGroup watch_;
};

}  // namespace rowan
