#pragma once

#include "base/units.h"
#include "runtime/key_value_store.h"

namespace rowan {

struct RaftOptions {
  Duration heartbeat_interval = 100ms;
  // A follower campaigns after a silence of between 1 and 1.5 times this value. A leader steps down after twice this
  // value without a quorum.
  Duration election_timeout = 500ms;
  KeyValueStoreOptions store;

  // How long the preferred leader must be caught up before leadership returns to it, and the first recovery duration
  // of a member that was unfit.
  Duration leadership_return_delay = 5s;
  // How long a restarted member waits for its peers before it relies on witnesses.
  static constexpr Duration kPeerRecoveryTimeout = 1s;
  static constexpr Duration kObserverTimeout = 300ms;
  // How long a commit that a majority has waits for the other voters, before the leader also calls the witnesses.
  static constexpr Duration kMinUnanimityTimeout = 2ms;
  static constexpr Duration kMaxUnanimityTimeout = 20ms;
  // Lets a majority of the voters commit and elect without the witnesses. It is off because an old disk can then lose
  // acknowledged writes. Turn it on only to repair a group that has lost a voter and most of its witnesses for good
  // (docs/runbooks.md, journal/old-disks.md).
  bool ignores_witnesses = false;

  // Of one append message and one log write. A single larger entry is sent and written alone.
  uint64_t max_batch_bytes = 1 * kMiB;
  // Sent to one follower and not yet durable there.
  uint64_t max_in_flight_bytes = 4 * kMiB;
  uint64_t max_uncommitted_bytes = 16 * kMiB;
  // Bounds the entries in memory and on disk, and so the restart time. Up to half of it is kept for a follower that is
  // catching up. At least 4 times max_uncommitted_bytes.
  uint64_t max_log_bytes = 256 * kMiB;
  // Checkpointed entries that are kept in memory for a member that does not respond. Earlier ones go to a LogArchive.
  uint64_t retained_log_bytes = 16 * kMiB;
  uint64_t segment_bytes = 4 * kMiB;

  Duration checkpoint_interval = 5s;
  // Applied log bytes or dirty store bytes that start a checkpoint before the interval ends.
  uint64_t checkpoint_bytes = 8 * kMiB;
  uint64_t snapshot_chunk_bytes = 1 * kMiB;
  // A smaller store is sent as records, which leaves its garbage behind and takes less than a second.
  uint64_t min_file_snapshot_bytes = 4 * kMiB;
  Duration snapshot_chunk_timeout = 10s;
  // Pause between two verifications of all checksums of the store and the log.
  Duration scrub_interval = 1h;

  // Disk space that one host holds back until its disk is full.
  uint64_t reserve_bytes = 16 * kMiB;
};

// The resolution of all Raft timeouts.
inline Duration GetTickInterval(const RaftOptions& options) { return options.heartbeat_interval / 2; }

}  // namespace rowan
