#include "base/buffer.h"

#include <algorithm>

#include "base/check.h"

namespace rowan {
namespace {

// A message with payload has three buffers.
constexpr size_t kInitialBufferCapacity = 4;

}  // namespace

Buffer Buffer::Allocate(size_t size) {
  if (size == 0) return {};
  auto allocation = std::make_shared_for_overwrite<char[]>(size);
  char* first_byte = allocation.get();
  return {std::shared_ptr<char>(std::move(allocation), first_byte), size};
}

Buffer Buffer::AllocateZeroed(size_t size) {
  Buffer buffer = Allocate(size);
  std::fill_n(buffer.data_.get(), size, '\0');
  return buffer;
}

Buffer Buffer::Copy(std::string_view bytes) {
  Buffer buffer = Allocate(bytes.size());
  bytes.copy(buffer.data_.get(), bytes.size());
  return buffer;
}

bool Buffer::IsShared() const {
  // Unlike use_count alone, releasing a copy is ordered after the reads of threads that have released theirs.
  std::shared_ptr<char>(data_).reset();
  return data_.use_count() > 1;
}

Buffer Buffer::Slice(size_t offset, size_t length) const {
  ROWAN_CHECK(offset <= size_ && length <= size_ - offset);
  return {std::shared_ptr<char>(data_, data_.get() + offset), length};
}

void BufferList::Append(Buffer buffer) {
  if (buffer.empty()) return;
  if (std::exchange(size_.value, size_ + buffer.size()) == 0) {
    only_buffer_ = std::move(buffer);
    return;
  }
  if (several_buffers_.empty()) {
    several_buffers_.reserve(kInitialBufferCapacity);
    several_buffers_.push_back(std::exchange(only_buffer_, {}));
  }
  several_buffers_.push_back(std::move(buffer));
}

void BufferList::Append(const BufferList& other) {
  for (const Buffer& buffer : other.buffers()) Append(buffer);
}

BufferList BufferList::Slice(size_t offset, size_t length) const {
  ROWAN_CHECK(offset <= size_ && length <= size_ - offset);
  BufferList slice;
  for (const Buffer& buffer : buffers()) {
    if (slice.size() == length) break;
    if (offset < buffer.size()) {
      slice.Append(buffer.Slice(offset, std::min(length - slice.size(), buffer.size() - offset)));
    }
    offset -= std::min(offset, buffer.size());
  }
  return slice;
}

void BufferList::CopyTo(std::span<char> destination) const {
  ROWAN_CHECK(destination.size() >= size_);
  char* cursor = destination.data();
  for (const Buffer& buffer : buffers()) cursor += buffer.view().copy(cursor, buffer.size());
}

Buffer BufferList::Flatten() const {
  if (several_buffers_.empty()) return only_buffer_;
  Buffer flat = Buffer::Allocate(size_);
  CopyTo(flat.mutable_span());
  return flat;
}

}  // namespace rowan
