// Reference-counted immutable bytes. Copying or slicing a Buffer shares its allocation, so a cache that keeps a small
// slice of a network frame must Copy() it.
#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

namespace rowan {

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

  Buffer Slice(size_t offset, size_t length) const;
  bool operator==(const Buffer& other) const { return view() == other.view(); }

 private:
  std::shared_ptr<char> data_;
  size_t size_ = 0;
};

// A byte sequence made of several Buffers, for gathering without a copy.
class BufferList {
 public:
  BufferList() = default;
  BufferList(Buffer buffer) { Append(std::move(buffer)); }

  void Append(Buffer buffer);
  void Append(const BufferList& other);

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::span<const Buffer> buffers() const { return buffers_; }

  BufferList Slice(size_t offset, size_t length) const;
  // Requires destination.size() >= size().
  void CopyTo(std::span<char> destination) const;
  // Copies only if there is more than one Buffer.
  Buffer Flatten() const;
  bool operator==(const BufferList& other) const { return Flatten() == other.Flatten(); }

 private:
  std::vector<Buffer> buffers_;
  size_t size_ = 0;
};

}  // namespace rowan
