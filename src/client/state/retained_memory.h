// What a mount's process must pass on to its successor: records in shared memory that its supervisor keeps.
//
// The process may be killed at any instruction, and each record then has either its old or its new value. So store a
// change before anything that depends on it leaves the process, as a reply to the kernel or as a mutation. A store
// costs about as much as encoding the value. A process that hands over exits without running destructors.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "base/codec.h"
#include "runtime/shared_memory.h"

namespace rowan {

// A process takes a mount over only from one with the same number. Raise it when an older build could not decode a
// record, or would misunderstand it.
inline constexpr uint32_t kRetainedFormatVersion = 1;

// Each has one type of value.
enum class RecordKind : uint32_t {
  kFuseConnection,
  kServerPool,
  kVolumeClient,
  kLockedInode,
  kSession,
  kMutation,
  kImmutableNode,
  kRelease,
  kReleaseClient,
  kOpenFile,
  kPageBaseline,  // Only version 0.4 writes it.
  kSplitWrite,
  kBufferedFile,
  kLockDelegation,
  kMountOptions,
  kReleaseFloor,
  kPins,
  kDirectoryCookie,
  kPageLimit,
  kMountedVolume,
  kPendingTruncation,
  kKernelSize,
  kSnapshotPin,
  kRemovedDirectory,
  kWriteLease,
  kRepeatedCall,
  kVerifiedCaches,
  kMappableName,
  kCachedFile,
  kTransactionView,
  kNameTimeout,
  kNfsExport,
  kFailoverExport,
};

class RetainedRecord;

class RetainedMemory {
 public:
  // `file` is as for SharedMemory.
  explicit RetainedMemory(int file);

  // A part of the same memory that has its own records, such as those of one volume among many. This object is scope 0.
  RetainedMemory GetScope(uint32_t scope) const { return {storage_, scope}; }

  // The predecessor's records of `kind`, in no particular order. Later calls return none.
  std::vector<RetainedRecord> TakeInheritedRecords(RecordKind kind);
  // Erases the predecessor's records of every kind.
  void DiscardInheritedRecords();
  // Until this call, erased records stay in the memory, so that a process that fails to start destroys nothing.
  void EnableErasure();

 private:
  friend class RetainedRecord;
  struct Block;
  class Storage;

  RetainedMemory(std::shared_ptr<Storage> storage, uint32_t scope) : storage_(std::move(storage)), scope_(scope) {}

  // Returns the block that replaces `old_block`, which may be null.
  Block* WriteBlock(RecordKind kind, std::string_view bytes, Block* old_block);
  void EraseBlock(Block* block);

  std::shared_ptr<Storage> storage_;
  uint32_t scope_ = 0;
};

// One value in a RetainedMemory, which it erases when it is destroyed.
class RetainedRecord {
 public:
  RetainedRecord() = default;
  // With a null `memory`, as in a process without a supervisor, it stores nothing.
  RetainedRecord(RetainedMemory* memory, RecordKind kind) : memory_(memory), kind_(kind) {}
  RetainedRecord(RetainedRecord&& other) noexcept
      : memory_(other.memory_), block_(std::exchange(other.block_, nullptr)), kind_(other.kind_) {}
  RetainedRecord& operator=(RetainedRecord other) noexcept {
    std::swap(memory_, other.memory_);
    std::swap(block_, other.block_);
    kind_ = other.kind_;
    return *this;
  }
  ~RetainedRecord() { Erase(); }

  template <typename T>
  void Store(const T& value) {
    if (memory_ != nullptr) block_ = memory_->WriteBlock(kind_, EncodeToString(value), block_);
  }
  // The record must have a value.
  template <typename T>
  T Load() const {
    Result<T> value = DecodeAnyFormat<T>(GetBytes());
    ROWAN_CHECK(value.ok());
    return *std::move(value);
  }
  // For a kind that has at most one record: takes the predecessor's over, and returns its value.
  template <typename T>
  std::optional<T> Inherit() {
    if (memory_ == nullptr) return std::nullopt;
    std::vector<RetainedRecord> records = memory_->TakeInheritedRecords(kind_);
    if (records.empty()) return std::nullopt;
    *this = std::move(records.front());
    return Load<T>();
  }
  void Erase() {
    if (block_ != nullptr) memory_->EraseBlock(std::exchange(block_, nullptr));
  }

 private:
  friend class RetainedMemory;

  std::string_view GetBytes() const;

  RetainedMemory* memory_ = nullptr;
  RetainedMemory::Block* block_ = nullptr;
  RecordKind kind_{};
};

// As RetainedMemory::TakeInheritedRecords, for a `memory` that may be null.
inline std::vector<RetainedRecord> TakeInheritedRecords(RetainedMemory* memory, RecordKind kind) {
  return memory != nullptr ? memory->TakeInheritedRecords(kind) : std::vector<RetainedRecord>();
}

}  // namespace rowan
