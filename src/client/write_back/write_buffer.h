// The changes that a host has made to one file under one write lease (rpc/schema/write_lease.h).
//
// Consecutive writes that touch are merged into pieces of 1 to 4 MiB, but no write is split. Pieces are sent
// concurrently and become visible in order, so the committed file always reflects a prefix of the host's calls. After a
// failure nothing more is sent. Committed pieces are kept for a while, so that reading them back needs no server.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "base/buffer.h"
#include "client/state/retained_memory.h"
#include "client/write_back/buffer_allowance.h"
#include "rpc/schema/mutation.h"
#include "runtime/task.h"

namespace rowan {

// The memory of all buffers of one client.
struct WriteMemory {
  void RemoveDirtyPayload(uint32_t user_id, size_t byte_count);

  size_t dirty_bytes = 0;
  std::map<uint32_t, size_t> dirty_payload_bytes;  // The part of `dirty_bytes` that holds data, by user id.
  size_t committed_bytes = 0;
  WaitQueue freed;
};

// What a successor of this process needs to know about the changes of a buffer that have not been seen to commit.
struct UnsavedChanges {
  InodeId inode;
  Version epoch;

  static constexpr size_t kBaseFieldCount = 2;
  uint64_t end_index = 0;  // One past the index of the last change. 0 if the changes count as lost.
  // Whether one of them sets the mode, the owner or the access time, which a truncation does not replace.
  bool has_attributes = false;

  bool operator==(const UnsavedChanges&) const = default;
};

class WriteBuffer {
 public:
  // Commits a WriteData with its data, or a CommitAttributes.
  using Committer = std::function<Task<Result<MutationResult>>(Operation, BufferList)>;

  // `attributes` are those with which the lease `epoch` began. `memory` must outlive the buffer.
  WriteBuffer(const Attributes& attributes, Version epoch, WriteMemory& memory, RetainedMemory* retained_memory,
              Committer commit);
  WriteBuffer(const WriteBuffer&) = delete;
  WriteBuffer& operator=(const WriteBuffer&) = delete;
  ~WriteBuffer();

  // These record a change that a program made at `time`. AddWrite returns the range that `data` occupies. They
  // send nothing, so that the caller can journal the change before it may commit.
  // `upload_capacity` is the number of bytes that the host can send to the stores in a second, or 0.
  ByteRange AddWrite(const WriteData& write, Buffer data, WallTime time, size_t upload_capacity);
  void AddAttributes(const SetAttributes& change, WallTime time);
  // Whether AddAttributes would merge `change` with another such that the audit trail misses one, or its caller.
  bool WouldHideAuditedChange(const SetAttributes& change) const;
  // Whether so much is uncommitted that a writer should wait for WriteMemory::freed.
  bool IsFull() const;
  bool HasUncommittedData() const { return dirty_bytes_ > 0; }
  bool HasUncommittedChanges() const { return committed_index_ < GetEndIndex(); }

  // Starts to commit the pieces that are complete. Call it after AddWrite.
  void SendPieces();
  // Starts to commit everything that has been added.
  void StartFlush();
  // As StartFlush, and completes when those changes have committed, or when none is in flight after an error.
  Task<> Flush();

  // Whether ReadRange needs no committed data for `range`.
  bool CoversRange(ByteRange range) const;
  // Returns the file's bytes in `range`. `committed_data` is the answer to a read of `range`, during which
  // change_count() has not changed.
  Buffer ReadRange(ByteRange range, const BufferList& committed_data) const;

  // Adopts the result of a mutation that has bypassed the buffer. Requires that everything has committed.
  void ResetContent(const Attributes& attributes);
  // Adopts the link count and the change time of committed `attributes`.
  void UpdateLinks(const Attributes& attributes);

  // With all changes that have been added. Their content_version is that of the last commit.
  const Attributes& attributes() const { return attributes_; }
  BufferAllowance& allowance() { return allowance_; }
  Version epoch() const { return epoch_; }
  uint64_t change_count() const { return change_count_; }
  const Status& error() const { return error_; }
  // Requires HasUncommittedChanges.
  const UnsavedChanges& unsaved_changes() const { return unsaved_changes_; }

 private:
  struct Piece {
    uint64_t GetEndOffset() const { return offset + size; }
    size_t GetCapacity() const { return head.size() + tail.size(); }
    BufferList GetData() const;
    bool CanAppendWithoutCopy(ByteRange range) const;

    uint64_t offset = 0;
    size_t size = 0;  // 0 if it changes only attributes.
    BufferList head;  // The buffers of large sequential writes, which are not copied.
    Buffer tail;      // The remaining bytes, and space for more.
    bool clears_privilege_bits = false;
    BufferedChange change;
    bool is_answered = false;
    // Its commit counts towards this user's load and rate limit, also if a timer or a recall starts it.
    uint32_t user_id = current_task_user_id;
  };

  Piece& GetPiece(uint64_t index) { return pieces_[index - first_index_]; }
  uint64_t GetEndIndex() const { return first_index_ + pieces_.size(); }
  // The last piece, if it may still change.
  Piece* FindOpenPiece() { return GetEndIndex() > flush_index_ ? &pieces_.back() : nullptr; }
  Piece& AddPiece();
  void StoreBytes(Piece& piece, uint64_t offset, Buffer data);
  WallTime RecordChange(Piece& piece, WallTime time);
  // Makes every piece final, and due to be sent.
  void SealPieces();
  void RetainUnsavedChanges();
  Task<> CommitPiece(uint64_t index);
  void DropCommittedPieces(bool drops_all);

  Attributes attributes_;
  // From the newest commit. It replaces the upper bound in `attributes_` once every change has committed.
  std::optional<uint64_t> saved_allocated_bytes_;
  const Version epoch_;
  WriteMemory& memory_;
  Committer commit_;
  BufferAllowance allowance_;
  // At and above this offset, the file has no data but that of `pieces_`.
  uint64_t unbuffered_size_;
  uint64_t change_count_ = 0;
  Status error_;
  UnsavedChanges unsaved_changes_;
  RetainedRecord record_;  // Has `unsaved_changes_` exactly while HasUncommittedChanges.

  // The pieces have the consecutive indexes from `first_index_`. Those below `committed_index_` are visible, those
  // below `send_index_` have been sent, and those below `flush_index_` are to be sent.
  std::deque<Piece> pieces_;
  uint64_t first_index_ = 0;
  uint64_t committed_index_ = 0;
  uint64_t send_index_ = 0;
  uint64_t flush_index_ = 0;
  uint64_t attributes_end_index_ = 0;  // One past the last piece with UnsavedChanges::has_attributes.
  size_t committed_bytes_ = 0;
  size_t dirty_bytes_ = 0;
  size_t held_back_bytes_ = 0;  // Written since `flush_index_` last advanced.
  size_t in_flight_bytes_ = 0;
  size_t in_flight_count_ = 0;
  WaitQueue piece_answered_;
  TaskGroup commits_;
};

}  // namespace rowan
