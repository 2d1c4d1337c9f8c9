#include "runtime/space_reserve.h"

#include <algorithm>
#include <random>

#include "base/log.h"

namespace rowan {
namespace {

constexpr Duration kRefreshInterval = 2s;
constexpr uint64_t kDiskBytesPerHeadroomByte = 5;
// Covers the largest compaction, of which a process runs one at a time, and the growth of the logs meanwhile.
constexpr uint64_t kMaxHeadroomBytes = 512 * kMiB;
constexpr uint64_t kWriteBytes = 1 * kMiB;
// Opening a key-value store creates several files.
constexpr size_t kReservedInodeCount = 64;
constexpr char kInodeDirectorySuffix[] = "-inodes";
constexpr char kStartupFileSuffix[] = "-startup";
// Opening a key-value store writes only its manifest and its options.
constexpr uint64_t kStartupReserveBytes = 1 * kMiB;
constexpr uint64_t kRestorationStepCount = 16;

}  // namespace

uint64_t ComputeHeadroomBytes(const DiskSpace& space) {
  return std::min(space.total_bytes / kDiskBytesPerHeadroomByte, kMaxHeadroomBytes);
}

Task<> SpaceReserve::Maintain() {
  while (true) {
    const Status status = co_await Refresh();
    if (!status.ok()) LogWarning("{}: {}", path_, status);
    co_await runtime_.Sleep(status.ok() && is_near_threshold_ ? kShortPollInterval : kRefreshInterval);
  }
}

Task<Status> SpaceReserve::Refresh() {
  ROWAN_CO_ASSIGN_OR_RETURN(const DiskSpace space, co_await runtime_.disk().GetSpace());
  const uint64_t headroom_bytes = keeps_headroom_ ? ComputeHeadroomBytes(space) : 0;
  const uint64_t threshold_bytes = std::max(headroom_bytes, reserve_bytes_) + (is_allocated_ ? 0 : reserve_bytes_);
  is_space_low_ = space.available_bytes < threshold_bytes;
  is_near_threshold_ = keeps_headroom_ && !is_space_low_ && space.available_bytes < threshold_bytes + kMaxHeadroomBytes;
  if (is_allocated_ || is_space_low_) co_return Status();
  is_allocated_ = true;  // Release may clear it meanwhile.
  const Status status = co_await Allocate();
  if (!status.ok()) is_allocated_ = false;
  co_return status;
}

Task<Status> SpaceReserve::Allocate() {
  if (keeps_headroom_ && reserve_bytes_ > kStartupReserveBytes) {
    ROWAN_CO_RETURN_IF_ERROR(co_await FillFile(path_ + kStartupFileSuffix, kStartupReserveBytes));
  }
  ROWAN_CO_RETURN_IF_ERROR(co_await FillFile(path_, reserve_bytes_));
  co_return co_await runtime_.disk().ReserveInodes(path_ + kInodeDirectorySuffix, kReservedInodeCount);
}

Task<Status> SpaceReserve::FillFile(std::string path, uint64_t size_bytes) {
  ROWAN_CO_ASSIGN_OR_RETURN(const std::unique_ptr<File> file,
                            co_await runtime_.disk().OpenFile(path, Disk::OpenMode::kCreateIfMissing));
  const uint64_t missing_bytes = size_bytes - std::min(size_bytes, file->GetSize());
  // Zeros would take no space on a file system that compresses, or after a sparse copy of the directory.
  Buffer filler = Buffer::Allocate(std::min(kWriteBytes, missing_bytes));
  std::ranges::generate(filler.mutable_span(),
                        [generator = std::minstd_rand()]() mutable { return static_cast<char>(generator()); });
  for (uint64_t offset = file->GetSize(); offset < size_bytes; offset += filler.size()) {
    ROWAN_CO_RETURN_IF_ERROR(co_await file->Write(offset, filler, Durability::kBuffered));
  }
  co_return co_await file->Sync();
}

Task<> SpaceReserve::Release() {
  ++release_count_;
  if (!std::exchange(is_space_low_, true) || is_allocated_) LogWarning("the disk is full; deleting {}", path_);
  is_allocated_ = false;
  for (const std::string& path : {path_, path_ + kInodeDirectorySuffix}) {
    if (const Status status = co_await runtime_.disk().Remove(path); !status.ok()) LogWarning("{}: {}", path, status);
  }
}

Task<> SpaceReserve::ReleaseForStartup() {
  co_await Release();
  const std::string path = path_ + kStartupFileSuffix;
  if (const Status status = co_await runtime_.disk().Remove(path); !status.ok()) LogWarning("{}: {}", path, status);
}

Task<Status> SpaceReserve::RestoreStartupReserve() {
  if (!keeps_headroom_) {
    // There is no separate startup reserve. Maintain completes the file once there is ample space.
    std::ignore = co_await runtime_.disk().ReserveInodes(path_ + kInodeDirectorySuffix, kReservedInodeCount);
    ROWAN_CO_ASSIGN_OR_RETURN(const DiskSpace space, co_await runtime_.disk().GetSpace());
    if (space.available_bytes > 0) co_return co_await FillFile(path_, std::min(reserve_bytes_, space.available_bytes));
    co_return co_await FillFileInSteps(path_, reserve_bytes_);
  }
  if (reserve_bytes_ <= kStartupReserveBytes) co_return Status();
  ROWAN_CO_ASSIGN_OR_RETURN(const DiskSpace space, co_await runtime_.disk().GetSpace());
  const std::string path = path_ + kStartupFileSuffix;
  // The last eighth of the space is for the records of an election.
  if (space.available_bytes > 0) {
    co_return co_await FillFile(path, std::min(kStartupReserveBytes, space.available_bytes / 8 * 7));
  }
  std::ignore = co_await FillFileInSteps(path, kStartupReserveBytes / 7 * 8);
  ROWAN_CO_ASSIGN_OR_RETURN(const auto file, co_await runtime_.disk().OpenFile(path, Disk::OpenMode::kExisting));
  co_return co_await file->Truncate(file->GetSize() / 8 * 7);
}

// Root may still write the reserved blocks of ext4. Only kNoSpace tells the limit, and it fails a whole write.
Task<Status> SpaceReserve::FillFileInSteps(std::string path, uint64_t size_bytes) {
  for (uint64_t step = 1; step <= kRestorationStepCount; ++step) {
    ROWAN_CO_RETURN_IF_ERROR(co_await FillFile(path, size_bytes * step / kRestorationStepCount));
  }
  co_return Status();
}

}  // namespace rowan
