// Reference-counted immutable bytes. Copying or slicing a Buffer shares its allocation, so a cache that keeps a small
// slice of a network frame must Copy() it.
#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

namespace rowan {
namespace internal {

// A size that becomes zero when it is moved from, as the storage that it describes does.
struct MovableSize {
  MovableSize(size_t initial_value = 0) : value(initial_value) {}
  MovableSize(const MovableSize&) = default;
  MovableSize(MovableSize&& other) noexcept : value(std::exchange(other.value, 0)) {}
  MovableSize& operator=(MovableSize other) noexcept {
    value = other.value;
    return *this;
  }
  operator size_t() const { return value; }

  size_t value;
};

}  // namespace internal

class Buffer {
 public:
  Buffer() = default;
  // `data` points at the first byte and owns the allocation.
  Buffer(std::shared_ptr<char> data, size_t size) : data_(std::move(data)), size_(size) {}

  // Uninitialized. Fill it through mutable_span() before sharing it.
  static Buffer Allocate(size_t size);
  static Buffer AllocateZeroed(size_t size);
  static Buffer Copy(std::string_view bytes);

  const char* data() const { return data_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::string_view view() const { return {data(), size_}; }
  std::span<char> mutable_span() { return {data_.get(), size_}; }

  // Whether another Buffer refers to the same allocation. If not, its bytes may be overwritten.
  bool IsShared() const;

  Buffer Slice(size_t offset, size_t length) const;
  bool operator==(const Buffer& other) const { return view() == other.view(); }

 private:
  std::shared_ptr<char> data_;
  internal::MovableSize size_;
};

// A byte sequence made of several Buffers, for gathering without a copy. A move leaves the source empty.
class BufferList {
 public:
  BufferList() = default;
  BufferList(Buffer buffer) { Append(std::move(buffer)); }

  void Append(Buffer buffer);
  void Append(const BufferList& other);

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::span<const Buffer> buffers() const {
    return only_buffer_.empty() ? std::span(several_buffers_) : std::span(&only_buffer_, 1);
  }

  BufferList Slice(size_t offset, size_t length) const;
  // Requires destination.size() >= size().
  void CopyTo(std::span<char> destination) const;
  // Copies only if there is more than one Buffer.
  Buffer Flatten() const;
  bool operator==(const BufferList& other) const { return Flatten() == other.Flatten(); }

 private:
  // At least one of these two is empty. Most lists have one element, and a small vector is far slower to move.
  Buffer only_buffer_;
  std::vector<Buffer> several_buffers_;
  internal::MovableSize size_;
};

}  // namespace rowan
