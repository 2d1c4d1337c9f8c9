#include "admin/mirror/round_copier.h"

#include <cstring>

#include "base/checksum.h"

namespace rowan {
namespace {

constexpr uint64_t kMaxPieceBytes = kMiB;
// A shorter piece takes this much of the window, which bounds the number of requests.
constexpr uint64_t kMinPieceCostBytes = 64 * kKiB;
constexpr Duration kMinCheckpointInterval = 200ms;
constexpr uint64_t kSparseCheckpointBytes = 16 * kMiB;
// As many as fit into the window. A read of lost data takes the whole I/O timeout.
constexpr size_t kProbedRangeCount = MirrorLink::kWindowBytes / kMaxPieceBytes;
// A catalog creates its groups of copies first, and never closes them.
constexpr PlacementGroupId kCopyPlacementGroup{1};

// The page's changes and `data_ranges` are complete, and its `sparse_ranges` up to `offset` in `range_index`.
struct PagePosition {
  uint64_t page_fingerprint = 0;
  uint64_t range_index = 0;
  uint64_t offset = 0;
};

// A checkpoint, which may lie within a page, because the `sparse_ranges` of one page can have any size.
struct Checkpoint {
  // No cursor of a page starts with it.
  static constexpr char kMarker = '\xff';

  // Covers the end of the page too. A page that the source now divides differently is copied from its start.
  static uint64_t ComputeFingerprint(const MirrorPage& page) {
    return ComputeChecksum(EncodeToString(page.sparse_ranges) + page.next_cursor);
  }

  static Checkpoint Decode(std::string cursor) {
    Checkpoint checkpoint;
    if (!cursor.starts_with(kMarker) || cursor.size() <= sizeof(PagePosition)) return {std::move(cursor)};
    std::memcpy(&checkpoint.position.emplace(), &cursor[1], sizeof(PagePosition));
    checkpoint.page_cursor = cursor.substr(1 + sizeof(PagePosition));
    return checkpoint;
  }
  std::string Encode() const {
    if (!position) return page_cursor;
    return kMarker + std::string(reinterpret_cast<const char*>(&*position), sizeof(PagePosition)) + page_cursor;
  }

  std::string page_cursor;
  std::optional<PagePosition> position;
};

class RoundCopier {
 public:
  RoundCopier(MirrorLink& link, const RoundPlan& plan, VolumeClient& writer, MirrorProgress& progress)
      : link_(link),
        source_view_{plan.first_page.volume, plan.first_page.target_snapshot},
        data_view_{plan.first_page.volume, plan.data_version},
        writer_(writer),
        epoch_(plan.epoch),
        resends_extended_inodes_(plan.resends_extended_inodes),
        progress_(progress),
        lost_offsets_(plan.lost_offsets),
        lost_ranges_(plan.lost_ranges) {}

  Task<RoundOutcome> Run(ReadMirrorPageRequest first_page) {
    const Status status = co_await RunUntilFirstCompletes(CopyPages(std::move(first_page)), failure_.Get());
    co_return RoundOutcome{status, unreadable_range_, lost_offsets_, recovered_files_, lost_ranges_, recovered_ranges_};
  }

 private:
  Task<Status> CopyPages(ReadMirrorPageRequest request) {
    TaskGroup checkpoints;
    Checkpoint saved = Checkpoint::Decode(request.cursor);
    request.cursor = saved.page_cursor;
    do {
      ROWAN_CO_ASSIGN_OR_RETURN(MirrorPage page, co_await link_.CallSource(request));
      PagePosition position{Checkpoint::ComputeFingerprint(page)};
      if (const auto resumed = std::exchange(saved.position, std::nullopt);
          resumed && resumed->page_fingerprint == position.page_fingerprint) {
        // The page's holes would remove the data that has arrived.
        page.changes = {};
        page.data_ranges.clear();
        position = *resumed;
      } else if (resumed) {
        // The saved position must not outlast the data that the page's holes remove.
        ROWAN_CO_RETURN_IF_ERROR(co_await SendStep(SaveMirrorCursor{request.cursor}));
      }
      // A server of Rowan 0.4 would take it for damage, and continue its inode numbers after that one.
      if (std::ranges::count(page.changes.entries, kHiddenDirectory, &MirroredEntry::directory) > 0 ||
          std::ranges::any_of(page.changes.inodes,
                              [](const auto& inode) { return inode.attributes.inode == kHiddenDirectory; })) {
        ROWAN_CO_RETURN_IF_ERROR(CheckFeatureVersion(writer_.feature_version(), kFeatureVersion5,
                                                     "a mirror of a volume during `tree remove` or `tree copy`"));
      }
      // A server of Rowan 0.4 would skip the mark, and serve the lost ranges as zeros.
      if (std::ranges::any_of(page.changes.inodes, &MirroredInode::lacks_records)) {
        ROWAN_CO_RETURN_IF_ERROR(
            CheckFeatureVersion(writer_.feature_version(), kFeatureVersion5, "a mirror of a map that lacks records"));
      }
      ROWAN_CO_RETURN_IF_ERROR(co_await SendChanges(std::move(page.changes)));
      auto copies = std::make_unique<TaskGroup>();
      for (const auto& [inode, range] : page.data_ranges) {
        co_await StartCopies(*copies, inode, range);
      }
      ROWAN_CO_RETURN_IF_ERROR(co_await StartSparseCopies(page, request.cursor, position, copies, &checkpoints));
      checkpoints.Spawn(SaveCursorAfter(std::move(copies), page.next_cursor));
      request.cursor = std::move(page.next_cursor);
    } while (!request.cursor.empty());
    co_await checkpoints.Join();
    if (!failure_.is_set() && resends_extended_inodes_) {
      ROWAN_CO_RETURN_IF_ERROR(co_await ResendExtendedInodes(request.group));
    }
    if (!failure_.is_set() && !ReadsLaterVersion()) ROWAN_CO_RETURN_IF_ERROR(co_await RecoverLostFiles());
    if (!failure_.is_set() && !ReadsLaterVersion()) ROWAN_CO_RETURN_IF_ERROR(co_await RecoverLostRanges());
    failure_.Set(Status());
    co_return co_await failure_.Get();
  }

  Task<Status> SendChanges(MirrorChanges changes) {
    // ResendExtendedInodes adds these fields once the target can store them.
    for (MirroredInode& inode : changes.inodes) {
      if (writer_.feature_version() < kFeatureVersion5) inode.quota_bytes = 0;
      if (writer_.feature_version() < kFeatureVersion6) inode.earlier_links.clear();
    }
    const size_t change_count = changes.CountChanges();
    if (change_count == 0) co_return Status();
    co_await link_.rate_limiter.Acquire(EncodeToString(changes).size());
    ROWAN_CO_RETURN_IF_ERROR(co_await SendStep(ApplyMirrorChanges{++page_number_, std::move(changes)}));
    progress_.metadata_change_count += change_count;
    co_return Status();
  }

  Task<Status> ResendExtendedInodes(GroupId group) {
    ReadMirrorPageRequest request{.group = group,
                                  .volume = source_view_.volume,
                                  .target_snapshot = source_view_.snapshot,
                                  .lists_extended_inodes = true};
    do {
      ROWAN_CO_ASSIGN_OR_RETURN(MirrorPage page, co_await link_.CallSource(request));
      ROWAN_CO_RETURN_IF_ERROR(co_await SendChanges(std::move(page.changes)));
      request.cursor = std::move(page.next_cursor);
    } while (!request.cursor.empty());
    co_return Status();
  }

  bool ReadsLaterVersion() const { return data_view_.snapshot != source_view_.snapshot; }

  // Copies in full each file that an earlier round or run has omitted, if the source can read it now.
  Task<Status> RecoverLostFiles() {
    std::vector<InodeId> files;
    std::vector<Task<Result<BufferList>>> probes;
    for (const auto& [inode, offset] : lost_offsets_) {
      if (newly_lost_files_.contains(inode)) continue;
      files.push_back(inode);
      probes.push_back(link_.ReadSourceIfLinked(source_view_, inode, {offset, kMaxPieceBytes}));
    }
    const std::vector<Result<BufferList>> results = co_await RunAll(std::move(probes));
    for (size_t index = 0; index < files.size(); ++index) {
      if (IsDataLost(results[index].status())) continue;
      ROWAN_CO_RETURN_IF_ERROR(results[index]);
      const InodeId inode = files[index];
      lost_offsets_.erase(inode);
      ROWAN_CO_RETURN_IF_ERROR(co_await CopyWholeFile(inode));
      if (!lost_offsets_.contains(inode)) recovered_files_.push_back(inode);
    }
    co_return Status();
  }

  // Tries the ranges that an earlier round or run has omitted, from a random one on, until a whole batch is still lost.
  Task<Status> RecoverLostRanges() {
    std::vector<FileRange> ranges = lost_ranges_;
    for (const FileRange& lost : newly_lost_ranges_) std::erase(ranges, lost);
    if (ranges.empty()) co_return Status();
    std::ranges::rotate(ranges, ranges.begin() + static_cast<ptrdiff_t>(link_.runtime().GetRandom() % ranges.size()));
    for (size_t begin = 0; begin < ranges.size(); begin += kProbedRangeCount) {
      const size_t recovered_count = recovered_ranges_.size();
      std::vector<Task<Status>> copies;
      for (size_t index = begin; index < std::min(begin + kProbedRangeCount, ranges.size()); ++index) {
        copies.push_back(RecoverRange(ranges[index]));
      }
      for (const Status& status : co_await RunAll(std::move(copies))) ROWAN_CO_RETURN_IF_ERROR(status);
      if (recovered_ranges_.size() == recovered_count) break;
    }
    // One at a time, because the mirror ignores a page that a later one has overtaken.
    for (const FileRange& range : std::exchange(rewritten_ranges_, {})) {
      ROWAN_CO_RETURN_IF_ERROR(co_await CopyHoles(range));
    }
    co_return Status();
  }

  // Requires that `copied` lies within a linked file of the source.
  Task<Status> CopyHoles(FileRange copied) {
    const uint64_t end_offset = copied.range.offset + copied.range.length;
    MirrorChanges changes;
    for (uint64_t offset = copied.range.offset; offset < end_offset;) {
      const FindDataQuery query{copied.inode, {offset, end_offset - offset}, /*is_exact=*/true};
      ROWAN_CO_ASSIGN_OR_RETURN(DataRanges found, co_await link_.QuerySource(source_view_, query));
      found.ranges.push_back({found.end_offset, 0});
      for (const ByteRange& data : found.ranges) {
        if (data.offset > offset) changes.holes.push_back({copied.inode, {offset, data.offset - offset}});
        offset = data.offset + data.length;
      }
    }
    if (changes.holes.empty()) co_return Status();
    co_return co_await SendStep(ApplyMirrorChanges{++page_number_, std::move(changes)});
  }

  Task<Status> RecoverRange(FileRange lost) {
    Result<BufferList> data = co_await link_.ReadSourceIfLinked(source_view_, lost.inode, lost.range);
    if (IsDataLost(data.status())) co_return Status();
    ROWAN_CO_RETURN_IF_ERROR(data);
    if (const uint64_t length = data->size(); length > 0) {
      co_await link_.rate_limiter.Acquire(length);
      ROWAN_CO_RETURN_IF_ERROR(co_await writer_.Write({lost.inode, lost.range.offset}, *std::move(data)));
      progress_.copied_bytes += length;
      rewritten_ranges_.push_back({lost.inode, {lost.range.offset, length}});
    }
    std::erase(lost_ranges_, lost);
    recovered_ranges_.push_back(lost);
    co_return Status();
  }

  Task<Status> CopyWholeFile(InodeId inode) {
    const Result<Attributes> attributes = co_await link_.QuerySource(source_view_, GetAttributesQuery{inode});
    if (attributes.ok() ? attributes->link_count == 0 : attributes.code() == ErrorCode::kStale) co_return Status();
    ROWAN_CO_RETURN_IF_ERROR(attributes);
    const FileRange whole_file{inode, {0, attributes->size}};
    ROWAN_CO_RETURN_IF_ERROR(co_await SendStep(ApplyMirrorChanges{++page_number_, {.holes = {whole_file}}}));
    const MirrorPage page{.sparse_ranges = {whole_file}};
    auto copies = std::make_unique<TaskGroup>();
    ROWAN_CO_RETURN_IF_ERROR(co_await StartSparseCopies(page, "", PagePosition(), copies, /*checkpoints=*/nullptr));
    co_await copies->Join();
    co_return Status();
  }

  // Lets the round go on without `lost`, if `error` proves a loss and the mirror can record it.
  Task<bool> OmitLostData(FileRange lost, Status error) {
    if (!IsDataLost(error) || ReadsLaterVersion()) co_return false;
    const Status status = co_await SendStep(MarkLostData{lost.inode, lost.range.offset});
    if (status.ok()) {
      lost_offsets_[lost.inode] = lost.range.offset;
      newly_lost_files_.insert(lost.inode);
      co_return true;
    }
    // Such a file is listed by its first byte alone, so the rest of it would read as zeros.
    if (error.cause == ErrorCause::kDataLostAtSource) co_return false;
    if (status.code != ErrorCode::kNoSpace) co_return false;
    if (!(co_await SendStep(MarkLostRange{lost, kCopyPlacementGroup})).ok()) co_return false;
    if (std::ranges::count(lost_ranges_, lost) == 0) lost_ranges_.push_back(lost);
    newly_lost_ranges_.push_back(lost);
    co_return true;
  }

  // Copies the `sparse_ranges` of `page` from `position` on. Each checkpoint takes `copies`, and leaves a new group.
  Task<Status> StartSparseCopies(const MirrorPage& page, std::string page_cursor, PagePosition position,
                                 std::unique_ptr<TaskGroup>& copies, TaskGroup* checkpoints) {
    const bool saves_positions = checkpoints != nullptr;
    uint64_t unsaved_bytes = 0;
    for (; position.range_index < page.sparse_ranges.size(); ++position.range_index, position.offset = 0) {
      const auto [inode, range] = page.sparse_ranges[position.range_index];
      const uint64_t end_offset = range.offset + range.length;
      for (position.offset = std::max(position.offset, range.offset); position.offset < end_offset;) {
        const FindDataQuery query{inode, {position.offset, end_offset - position.offset}, /*is_exact=*/true};
        ROWAN_CO_ASSIGN_OR_RETURN(const DataRanges found, co_await link_.QuerySource(source_view_, query));
        for (ByteRange data : found.ranges) {
          while (data.length > 0) {
            const uint64_t length = std::min(data.length, kSparseCheckpointBytes);
            co_await StartCopies(*copies, inode, {data.offset, length});
            data = {data.offset + length, data.length - length};
            unsaved_bytes += length;
            if (!saves_positions || unsaved_bytes < kSparseCheckpointBytes) continue;
            unsaved_bytes = 0;
            position.offset = data.offset;
            checkpoints->Spawn(SaveCursorAfter(std::exchange(copies, std::make_unique<TaskGroup>()),
                                               Checkpoint{page_cursor, position}.Encode()));
          }
        }
        position.offset = found.end_offset;
      }
    }
    co_return Status();
  }

  Task<> StartCopies(TaskGroup& copies, InodeId inode, ByteRange range) {
    // RecoverLostFiles copies a file with lost data as a whole.
    while (range.length > 0 && !lost_offsets_.contains(inode)) {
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
    const bool reads_later_version = ReadsLaterVersion();
    Result<BufferList> data = co_await (reads_later_version ? link_.ReadSourceIfLinked(data_view_, inode, range)
                                                            : link_.ReadSource(data_view_, inode, range));
    if (!data.ok()) {
      if (co_await OmitLostData({inode, range}, data.status())) co_return Status();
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
  const bool resends_extended_inodes_;
  MirrorProgress& progress_;
  const Future<Status> failure_;   // The first error of any piece.
  Semaphore checkpoint_mutex_{1};  // Pages acquire it in their order.
  TimePoint next_checkpoint_time_;
  std::optional<FileRange> unreadable_range_;
  uint64_t page_number_ = 0;
  std::map<InodeId, uint64_t> lost_offsets_;  // The mirror has recorded each of them.
  std::set<InodeId> newly_lost_files_;
  std::vector<InodeId> recovered_files_;
  std::vector<FileRange> lost_ranges_;  // The mirror has recorded each of them.
  std::vector<FileRange> newly_lost_ranges_;
  std::vector<FileRange> recovered_ranges_;
  std::vector<FileRange> rewritten_ranges_;  // RecoverRange has written zeros for the source's holes in them.
};

}  // namespace

Task<RoundOutcome> CopyRound(MirrorLink& link, RoundPlan plan, VolumeClient& writer, MirrorProgress& progress) {
  RoundCopier copier(link, plan, writer, progress);
  co_return co_await copier.Run(std::move(plan.first_page));
}

}  // namespace rowan
