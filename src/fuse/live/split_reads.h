// Keeps reads of up to 1 MiB fresh (I5) and of one version (I6) on a kernel that splits them into several requests.
//
// If /proc shows the whole call, its first request reads all of it, and only its proven continuations get the rest.
// Otherwise a request that may continue the thread's previous ones is read afresh, and is answered only if those are
// still unchanged. If not, it fails with EINTR, which ends a true continuation as a short read
// (journal/old-kernels.md). io_uring then requests the rest once more within the same call, so that is refused too.
#pragma once

#include <set>
#include <tuple>

#include "base/lru_cache.h"
#include "client/read/view_reader.h"
#include "fuse/caller/caller_inspector.h"

namespace rowan {

class SplitReads {
 public:
  // Returns one fresh version.
  using RangeReader = std::function<Task<Result<BufferList>>(InodeId, ByteRange)>;

  SplitReads(Runtime& runtime, CallerInspector& inspector, ViewReader& reader, size_t request_page_count,
             RangeReader read_range);

  Task<Result<BufferList>> Read(CallPart part);
  // Call it if a previous process of this mount may have answered the first parts of calls.
  void ExpectUnknownFirstParts() { has_unknown_first_parts_ = true; }

 private:
  using Key = std::pair<pid_t, uint64_t>;  // A thread and a handle.
  struct AnsweredPart {
    size_t length = 0;
    uint64_t checksum = 0;
  };
  // Consecutive reads that may be the beginning of one call.
  struct Sequence {
    uint64_t end_offset = 0;
    std::vector<AnsweredPart> parts;
    // If set, `parts` are exactly the beginning of this call.
    std::optional<SystemCall> call;
    // While the file has exactly this version and no buffered writes, it has the data of `parts`. No comparison with
    // a floor proves that: a large commit assigns its versions before they become visible.
    std::optional<Version> content_version;
  };
  // The refusals at one offset of a handle that io_uring may yet repeat.
  struct Refusals {
    std::multiset<pid_t> pending_threads;
    // Some kernels leave the repetition to a worker thread, so each other thread is refused once.
    std::set<pid_t> refused_other_threads;
  };
  using RefusalKey = std::pair<uint64_t, uint64_t>;  // A handle and an offset.
  enum class Position : uint8_t { kFirst, kContinuation, kUnknown };

  static Position FindPosition(const CallLayout& layout, const CallPart& part, const Sequence& sequence);
  // Fails with kInterrupted unless the result is of one version with the parts of `sequence` that may belong to its
  // call. It removes the others.
  Task<Result<BufferList>> ReadAndVerify(CallPart part, Sequence& sequence);
  // `data` includes the remainder of a known call.
  void RecordPart(const CallPart& part, Sequence sequence, const BufferList& data);
  void RecordRefusal(const CallPart& part);
  // Whether `part`, which continues no sequence, may be the repetition of a refused request and must be refused too.
  bool TakeRefusal(const CallPart& part);

  CallerInspector& inspector_;
  ViewReader& reader_;
  size_t request_page_count_;
  RangeReader read_range_;
  bool has_unknown_first_parts_ = false;
  LruCache<Key, Sequence> sequences_;
  LruCache<Key, BufferList> remainders_;
  LruCache<RefusalKey, Refusals> refusals_;
  uint64_t& refusal_count_;
};

}  // namespace rowan
