#include "client/release/job_tracer.h"

#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include <ranges>

namespace rowan {
namespace {

constexpr Duration kReportDelay = 1s;
constexpr Duration kCallTimeout = 3s;
constexpr size_t kMaxReplayedJobCount = 1024;
constexpr size_t kMaxConcurrentReplayCount = 16;
constexpr size_t kMaxConcurrentResolutionCount = 256;

}  // namespace

JobTracer::JobTracer(ServerPool& sites, std::string channel, ReleaseContent& content, DirectoryCache& directories)
    : sites_(sites),
      channel_(std::move(channel)),
      content_(content),
      directories_(directories),
      replayed_jobs_(kMaxReplayedJobCount) {}

Task<Result<JobTrace>> JobTracer::CallSite(TraceJobRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckFeatureVersion(sites_.feature_version(), kFeatureVersion5, "a job's trace"));
  co_return co_await sites_.rpc_client().Call(sites_.current_address(), request, kCallTimeout);
}

void JobTracer::RecordRead(const std::string& job, const std::string& path, ByteRange range) {
  if (path.size() > kMaxTracedPathBytes) return;
  auto& [trace, path_indexes, block_positions] = unreported_reads_[job];
  for (uint64_t offset = range.offset, end_offset = offset + range.length;
       offset < end_offset && trace.blocks.size() < kMaxTracedBlockCount;) {
    const auto [path_index, is_new_path] = path_indexes.try_emplace(path, trace.paths.size());
    if (is_new_path) trace.paths.push_back(path);
    const uint64_t index = offset / kMaskedBlockBytes;
    const auto [position, is_new_block] = block_positions.try_emplace({path_index->second, index}, trace.blocks.size());
    if (is_new_block) trace.blocks.push_back({path_index->second, index});
    const ByteRange part = ClipToBlock(offset, end_offset);
    trace.blocks[position->second].pages |= GetOverlappedPages(part);
    offset += part.length;
  }
  if (reporter_.size() == 0) reporter_.Spawn(RunReports());
}

Task<> JobTracer::RunReports() {
  while (!unreported_reads_.empty()) {
    co_await sites_.runtime().Sleep(kReportDelay);
    for (auto& [job, reads] : std::exchange(unreported_reads_, {})) {
      std::ignore = co_await CallSite({channel_, job, std::move(reads.trace)});
    }
  }
}

void JobTracer::StartReplay(const std::string& job, const Release& release) {
  if (replays_.size() >= kMaxConcurrentReplayCount || replayed_jobs_.Find({job, release.number}) != nullptr) return;
  replayed_jobs_.Insert({job, release.number}, {});
  replays_.Spawn(ReplayTrace(job, release));
}

Task<> JobTracer::ReplayTrace(std::string job, Release release) {
  const Result<JobTrace> trace = co_await CallSite({.channel = channel_, .job = job, .requests_trace = true});
  // The job's next task asks again, because other hosts may have reported by then.
  if (!trace.ok() || trace->blocks.empty()) co_return replayed_jobs_.Erase({job, release.number});
  // They are readers of its own, because the mount takes a release for used while a reader of its tree exists.
  Readers readers;
  for (const ReleasedVolume& volume : release.volumes) {
    readers[volume.name] = std::make_shared<ViewReader>(sites_, volume.view);
  }
  std::vector<std::optional<ReleasedFile>> files;
  while (files.size() < trace->paths.size()) {
    std::vector<Task<std::optional<ReleasedFile>>> resolutions;
    for (const std::string& path :
         trace->paths | std::views::drop(files.size()) | std::views::take(kMaxConcurrentResolutionCount)) {
      resolutions.push_back(ResolvePath(readers, path));
    }
    std::ranges::move(co_await RunAll(std::move(resolutions)), std::back_inserter(files));
  }

  std::vector<std::pair<uint32_t, ByteRange>> ranges;  // With the index of the file.
  for (auto [path_index, index, pages] : trace->blocks) {
    if (path_index >= files.size() || !files[path_index] || index > files[path_index]->size / kMaskedBlockBytes) {
      continue;
    }
    while (pages != 0 && ranges.size() < ReleaseContent::kMaxQueuedRangeCount) {
      const ByteRange run = GetFirstRun(index * kMaskedBlockBytes, pages);
      pages &= ~GetOverlappedPages(run);
      if (!ranges.empty() && ranges.back().first == path_index &&
          ranges.back().second.offset + ranges.back().second.length == run.offset) {
        ranges.back().second.length += run.length;
      } else {
        ranges.emplace_back(path_index, run);
      }
    }
  }
  content_.RestoreInitialCredit();
  for (const auto& [file_index, range] : ranges | std::views::reverse) {
    content_.Prefetch(*files[file_index], range, PrefetchKind::kReplay);
  }
}

Task<std::optional<ReleasedFile>> JobTracer::ResolvePath(const Readers& readers, std::string path) {
  const std::vector<std::string> names = absl::StrSplit(path, '/');
  const auto reader = readers.find(names.front());
  if (reader == readers.end()) co_return std::nullopt;
  // The root of a block volume is its file.
  Result<Attributes> attributes = Attributes{.inode = kRootInode, .mode = S_IFDIR};
  if (names.size() == 1) attributes = co_await reader->second->RunQuery(GetAttributesQuery{kRootInode});
  for (const std::string& name : std::span(names).subspan(1)) {
    if (!attributes.ok() || !S_ISDIR(attributes->mode)) co_return std::nullopt;
    attributes = co_await directories_.Lookup(reader->second, attributes->inode, name);
  }
  if (!attributes.ok() || !S_ISREG(attributes->mode)) co_return std::nullopt;
  co_return ReleasedFile(reader->second, *attributes);
}

}  // namespace rowan
