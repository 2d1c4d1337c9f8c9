#include "admin/mirror/round_copier.h"

namespace rowan {
namespace {

constexpr uint64_t kMaxPieceBytes = kMiB;
// A shorter piece takes this much of the window, which bounds the number of requests.
constexpr uint64_t kMinPieceCostBytes = 64 * kKiB;
constexpr Duration kMinCheckpointInterval = 200ms;

class RoundCopier {
 public:
  RoundCopier(MirrorLink& link, const RoundPlan& plan, VolumeClient& writer, MirrorProgress& progress)
      : link_(link),
        source_view_{plan.first_page.volume, plan.first_page.target_snapshot},
        data_view_{plan.first_page.volume, plan.data_version},
        writer_(writer),
        epoch_(plan.epoch),
        progress_(progress) {}

  Task<RoundOutcome> Run(ReadMirrorPageRequest first_page) {
    const Status status = co_await RunUntilFirstCompletes(CopyPages(std::move(first_page)), failure_.Get());
    co_return RoundOutcome{status, unreadable_range_};
  }

 private:
  Task<Status> CopyPages(ReadMirrorPageRequest request) {
    TaskGroup checkpoints;
    uint64_t page_number = 0;
    do {
      ROWAN_CO_ASSIGN_OR_RETURN(MirrorPage page, co_await link_.CallSource(request));
      if (const size_t change_count = page.changes.CountChanges(); change_count > 0) {
        co_await link_.rate_limiter.Acquire(EncodeToString(page.changes).size());
        ROWAN_CO_RETURN_IF_ERROR(co_await SendStep(ApplyMirrorChanges{++page_number, std::move(page.changes)}));
        progress_.metadata_change_count += change_count;
      }
      auto copies = std::make_unique<TaskGroup>();
      for (const auto& [inode, range] : page.data_ranges) {
        co_await StartCopies(*copies, inode, range);
      }
      for (const auto& [inode, range] : page.sparse_ranges) {
        ROWAN_CO_RETURN_IF_ERROR(co_await StartSparseCopies(*copies, inode, range));
      }
      checkpoints.Spawn(SaveCursorAfter(std::move(copies), page.next_cursor));
      request.cursor = std::move(page.next_cursor);
    } while (!request.cursor.empty());
    co_await checkpoints.Join();
    failure_.Set(Status());
    co_return co_await failure_.Get();
  }

  Task<Status> StartSparseCopies(TaskGroup& copies, InodeId inode, ByteRange range) {
    const uint64_t end_offset = range.offset + range.length;
    for (uint64_t offset = range.offset; offset < end_offset;) {
      ROWAN_CO_ASSIGN_OR_RETURN(
          const DataRanges found,
          co_await link_.QuerySource(source_view_, FindDataQuery{inode, {offset, end_offset - offset}}));
      for (const ByteRange& data : found.ranges) {
        co_await StartCopies(copies, inode, data);
      }
      offset = found.end_offset;
    }
    co_return Status();
  }

  Task<> StartCopies(TaskGroup& copies, InodeId inode, ByteRange range) {
    while (range.length > 0) {
      const uint64_t length = std::min(range.length, kMaxPieceBytes - range.offset % kMaxPieceBytes);
      Semaphore::Permit permit = co_await link_.window.Acquire(std::max(length, kMinPieceCostBytes));
      co_await link_.rate_limiter.Acquire(length);
      copies.Spawn(RunCopy(inode, {range.offset, length}, std::move(permit)));
      range = {range.offset + length, range.length - length};
    }
  }

  Task<> RunCopy(InodeId inode, ByteRange range, [[maybe_unused]] Semaphore::Permit permit) {
    if (const Status status = co_await CopyPiece(inode, range); !status.ok()) {
      failure_.Set(status);
    }
  }

  Task<Status> CopyPiece(InodeId inode, ByteRange range) {
    // What a later version lacks, the pages up to that version remove.
    const bool reads_later_version = data_view_.snapshot != source_view_.snapshot;
    Result<BufferList> data = co_await (reads_later_version ? link_.ReadSourceIfLinked(data_view_, inode, range)
                                                            : link_.ReadSource(data_view_, inode, range));
    if (!data.ok()) {
      unreadable_range_ = {inode, range};
      co_return data.status();
    }
    const uint64_t length = data->size();
    if (length != range.length && !reads_later_version) {
      co_return MakeError(ErrorCode::kCorrupt, "the source returned {} of {} bytes at offset {} of inode {}", length,
                          range.length, range.offset, inode);
    }
    if (length > 0) ROWAN_CO_RETURN_IF_ERROR(co_await writer_.Write({inode, range.offset}, *std::move(data)));
    progress_.copied_bytes += length;
    co_return Status();
  }

  Task<> SaveCursorAfter(std::unique_ptr<TaskGroup> copies, std::string cursor) {
    const Semaphore::Permit lock = co_await checkpoint_mutex_.Acquire();
    co_await copies->Join();
    if (failure_.is_set() || cursor.empty() || link_.runtime().Now() < next_checkpoint_time_) {
      co_return;
    }
    if (const Status status = co_await SendStep(SaveMirrorCursor{std::move(cursor)}); !status.ok()) {
      failure_.Set(status);
    }
    next_checkpoint_time_ = link_.runtime().Now() + kMinCheckpointInterval;
  }

  Task<Status> SendStep(MirrorStep step) {
    UpdateMirrorRequest request{writer_.volume().group, writer_.volume().id, epoch_, std::move(step)};
    co_return (co_await link_.CallTarget(std::move(request))).status();
  }

  MirrorLink& link_;
  const View source_view_;
  const View data_view_;
  VolumeClient& writer_;
  const uint64_t epoch_;
  MirrorProgress& progress_;
  const Future<Status> failure_;   // The first error of any piece.
  Semaphore checkpoint_mutex_{1};  // Pages acquire it in their order.
  TimePoint next_checkpoint_time_;
  std::optional<FileRange> unreadable_range_;
};

}  // namespace

Task<RoundOutcome> CopyRound(MirrorLink& link, RoundPlan plan, VolumeClient& writer, MirrorProgress& progress) {
  RoundCopier copier(link, plan, writer, progress);
  co_return co_await copier.Run(std::move(plan.first_page));
}

}  // namespace rowan
