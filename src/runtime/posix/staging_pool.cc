#include "runtime/posix/staging_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>
#include <functional>
#include <mutex>
#include <vector>

#include "base/check.h"
#include "base/units.h"
#include "runtime/disk.h"

namespace rowan {
namespace {

constexpr size_t kHugePageBytes = 2 * kMiB;
// A node that writes only less than this at a time never allocates a huge page.
constexpr size_t kMinHugeWriteBytes = 64 * kKiB;
constexpr size_t kMaxFreeHugePageCount = 6;

// Maps twice the size, and unmaps what is outside the aligned part.
char* MapHugePage() {
  void* mapping = mmap(nullptr, 2 * kHugePageBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ROWAN_CHECK(mapping != MAP_FAILED);
  const size_t head_size = -reinterpret_cast<uintptr_t>(mapping) % kHugePageBytes;
  char* page = static_cast<char*>(mapping) + head_size;
  if (head_size > 0) munmap(mapping, head_size);
  munmap(page + kHugePageBytes, kHugePageBytes - head_size);
  // Without transparent huge pages the memory has ordinary pages, which only cost speed.
  madvise(page, kHugePageBytes, MADV_HUGEPAGE);
  return page;
}

Buffer AllocatePages(size_t size) {
  auto* pages = static_cast<char*>(std::aligned_alloc(kPageBytes, RoundUpToPage(size)));
  ROWAN_CHECK(pages != nullptr);
  return {std::shared_ptr<char>(pages, std::free), size};
}

}  // namespace

class StagingPool::HugePages : public std::enable_shared_from_this<HugePages> {
 public:
  ~HugePages() {
    for (char* page : free_pages_) munmap(page, kHugePageBytes);
  }

  // Requires size <= kHugePageBytes.
  Buffer Allocate(size_t size) {
    const std::lock_guard lock(mutex_);
    if (free_pages_.empty()) free_pages_.push_back(MapHugePage());
    std::shared_ptr<char> page(free_pages_.back(), std::bind_front(&HugePages::Release, shared_from_this()));
    free_pages_.pop_back();
    return {std::move(page), size};
  }

 private:
  void Release(char* page) {
    const std::lock_guard lock(mutex_);
    if (free_pages_.size() < kMaxFreeHugePageCount) return free_pages_.push_back(page);
    munmap(page, kHugePageBytes);
  }

  std::mutex mutex_;
  std::vector<char*> free_pages_;
};

StagingPool::StagingPool() {
  // All loops of a process share the free pages, so that each idle loop does not keep one.
  static const auto* const shared_pages = new std::shared_ptr(std::make_shared<HugePages>());
  huge_pages_ = *shared_pages;
}

BufferList StagingPool::Stage(const BufferList& data) {
  BufferList staged;
  while (staged.size() < data.size()) {
    const size_t size = std::min(data.size() - staged.size(), kHugePageBytes);
    Buffer buffer = size < kMinHugeWriteBytes ? AllocatePages(size) : huge_pages_->Allocate(size);
    data.Slice(staged.size(), size).CopyTo(buffer.mutable_span());
    staged.Append(std::move(buffer));
  }
  return staged;
}

}  // namespace rowan
