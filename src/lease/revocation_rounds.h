// The revocations and notices that a grantor has sent, until they are complete.
//
// A *round* is one key's revocation or notice, with one slot for each holder. A slot ends when its holder acknowledges,
// or at the expiry time that the holder had when the round began: every later renewal delivers the round first.
// A holder that is slow but running postpones that deadline, because its kernel's pages have no expiry time.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <span>
#include <vector>

#include "rpc/schema/lease.h"
#include "runtime/synchronization.h"

namespace rowan {

// The numbers of the rounds that one change has started.
struct RoundRange {
  uint64_t begin = 0;
  uint64_t end = UINT64_MAX;
};

class RevocationRounds {
 public:
  struct Round {
    bool IsComplete(TimePoint now) const;

    LeaseKey key;
    LeaseKey scope;
    bool is_notice = false;
    uint64_t number = 0;
    TimePoint max_deadline;
    size_t open_slot_count = 0;
    bool has_expired_slot = false;
    absl::InlinedVector<TimePoint, 1> deadlines;  // By slot. TimePoint::min() once it is acknowledged.
    WaitQueue acknowledged;
  };
  using SharedRound = std::shared_ptr<Round>;
  struct Slot {
    SharedRound round;
    size_t index = 0;
  };

  explicit RevocationRounds(Runtime& runtime) : runtime_(runtime) {}

  uint64_t next_number() const { return next_number_; }
  bool empty() const { return rounds_.empty(); }

  SharedRound StartRound(LeaseKey key, LeaseKey scope, bool is_notice);
  // Call EndSlot exactly once for the result, also if `deadline` has passed.
  Slot AddSlot(const SharedRound& round, TimePoint deadline);
  void EndSlot(const Slot& slot);
  // Has no effect on a slot whose deadline has passed, or beyond kMaxAcknowledgementDelay after the round's start.
  void ExtendSlot(const Slot& slot, TimePoint deadline);

  // Whether a revocation of `key` is incomplete. kAllLeaseKeys matches every key, as an argument and in a round.
  bool IsRevoking(LeaseKey key) const { return !ListRounds({&key, 1}, {.begin = UINT64_MAX}).empty(); }
  // The incomplete rounds for which a change of `keys` must wait: those of `range`, and the earlier revocations. An
  // earlier notice does not count, because its holders have been sent the change's own.
  std::vector<SharedRound> ListRounds(std::span<const LeaseKey> keys, RoundRange range = {}) const;
  std::vector<SharedRound> ListRoundsOfScope(LeaseKey scope) const;
  // It takes until the leases of silent holders expire, and at most kMaxAcknowledgementDelay.
  Task<> WaitForRounds(std::vector<SharedRound> rounds);

 private:
  Runtime& runtime_;
  uint64_t next_number_ = 1;
  absl::btree_map<std::pair<LeaseKey, uint64_t>, SharedRound> rounds_;  // Those with an open slot, by key and number.
};

}  // namespace rowan
