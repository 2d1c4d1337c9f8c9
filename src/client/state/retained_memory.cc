#include "client/state/retained_memory.h"

#include <atomic>
#include <bit>

#include "base/units.h"

namespace rowan {
namespace {

constexpr size_t kChunkBytes = 16 * kMiB;
constexpr size_t kMinBlockBytes = 64;
// An empty chunk keeps this much, so that a record that is stored repeatedly causes no page faults.
constexpr size_t kMaxIdleChunkBytes = 256 * kKiB;

// Wastes at most a fifth of a large block.
size_t RoundUpToBlockSize(size_t byte_count) {
  const size_t step = std::max(kMinBlockBytes, std::bit_floor(byte_count) / 4);
  return (byte_count + step - 1) / step * step;
}

// The successor reads the memory only after this process has ended, so only the compiler could reorder stores.
void OrderStores() { std::atomic_signal_fence(std::memory_order_seq_cst); }

}  // namespace

// The value follows it.
struct RetainedMemory::Block {
  // 0 for a free block. It is written last, and grows with each store.
  uint64_t sequence;
  // The sequence of the block that this one replaces, which is freed only afterwards.
  uint64_t replaced_sequence;
  RecordKind kind;
  uint32_t value_bytes;
  uint32_t chunk_index;
  uint32_t scope;
};

// The blocks of all scopes.
class RetainedMemory::Storage {
 public:
  explicit Storage(int file);

  std::map<RecordKind, std::vector<Block*>>& GetInheritedBlocks(uint32_t scope) { return inherited_blocks_[scope]; }
  void EnableErasure();
  Block* WriteBlock(uint32_t scope, RecordKind kind, std::string_view bytes, Block* old_block);
  void EraseBlock(Block* block);

 private:
  struct ChunkHeader;
  // Its blocks have one size.
  struct Chunk {
    ChunkHeader* header = nullptr;
    std::vector<Block*> free_blocks;
  };

  Block* AllocateBlock(size_t byte_count);
  void FreeBlock(Block* block);
  static bool IsFull(const Chunk& chunk);

  SharedMemory memory_;
  std::deque<Chunk> chunks_;
  // By block size, the indexes of the chunks that are not full.
  std::map<size_t, std::vector<uint32_t>> available_chunks_;
  std::map<uint32_t, std::map<RecordKind, std::vector<Block*>>> inherited_blocks_;  // By scope.
  uint64_t last_sequence_ = 0;
  bool is_erasure_enabled_ = false;
  std::vector<Block*> deferred_erasures_;
};

struct alignas(kMinBlockBytes) RetainedMemory::Storage::ChunkHeader {
  Block* GetBlock(size_t index) {
    return reinterpret_cast<Block*>(reinterpret_cast<char*>(this + 1) + index * block_bytes);
  }

  uint64_t block_bytes;
  // The memory after this many blocks is untouched.
  uint64_t block_count;
};

RetainedMemory::Storage::Storage(int file) : memory_(file, kChunkBytes) {
  std::vector<Block*> used_blocks;
  uint64_t replaced_sequence = 0;
  for (char* address : memory_.chunks()) {
    Chunk& chunk = chunks_.emplace_back(reinterpret_cast<ChunkHeader*>(address));
    for (size_t index = 0; index < chunk.header->block_count; ++index) {
      Block* block = chunk.header->GetBlock(index);
      (block->sequence == 0 ? chunk.free_blocks : used_blocks).push_back(block);
      if (block->sequence <= last_sequence_) continue;
      last_sequence_ = block->sequence;
      replaced_sequence = block->replaced_sequence;
    }
    if (!IsFull(chunk)) available_chunks_[chunk.header->block_bytes].push_back(chunks_.size() - 1);
  }
  // Only the last store can have been interrupted.
  for (Block* block : used_blocks) {
    block->sequence == replaced_sequence ? FreeBlock(block)
                                         : inherited_blocks_[block->scope][block->kind].push_back(block);
  }
}

void RetainedMemory::Storage::EnableErasure() {
  is_erasure_enabled_ = true;
  for (Block* block : std::exchange(deferred_erasures_, {})) FreeBlock(block);
}

RetainedMemory::Block* RetainedMemory::Storage::WriteBlock(uint32_t scope, RecordKind kind, std::string_view bytes,
                                                           Block* old_block) {
  Block* block = AllocateBlock(sizeof(Block) + bytes.size());
  block->replaced_sequence = old_block != nullptr ? old_block->sequence : 0;
  block->scope = scope;
  block->kind = kind;
  block->value_bytes = bytes.size();
  bytes.copy(reinterpret_cast<char*>(block + 1), bytes.size());
  OrderStores();
  block->sequence = ++last_sequence_;
  OrderStores();
  if (old_block != nullptr) FreeBlock(old_block);
  return block;
}

void RetainedMemory::Storage::EraseBlock(Block* block) {
  is_erasure_enabled_ ? FreeBlock(block) : deferred_erasures_.push_back(block);
}

bool RetainedMemory::Storage::IsFull(const Chunk& chunk) {
  return chunk.free_blocks.empty() &&
         sizeof(ChunkHeader) + (chunk.header->block_count + 1) * chunk.header->block_bytes > kChunkBytes;
}

RetainedMemory::Block* RetainedMemory::Storage::AllocateBlock(size_t byte_count) {
  const size_t block_bytes = RoundUpToBlockSize(byte_count);
  ROWAN_CHECK(block_bytes < kChunkBytes);
  std::vector<uint32_t>& available = available_chunks_[block_bytes];
  if (available.empty()) {
    available.push_back(chunks_.size());
    chunks_.emplace_back(reinterpret_cast<ChunkHeader*>(memory_.AddChunk())).header->block_bytes = block_bytes;
    OrderStores();
  }
  Chunk& chunk = chunks_[available.back()];
  if (chunk.free_blocks.empty()) chunk.free_blocks.push_back(chunk.header->GetBlock(chunk.header->block_count++));
  Block* block = chunk.free_blocks.back();
  chunk.free_blocks.pop_back();
  block->chunk_index = available.back();
  if (IsFull(chunk)) available.pop_back();
  return block;
}

void RetainedMemory::Storage::FreeBlock(Block* block) {
  block->sequence = 0;
  OrderStores();
  Chunk& chunk = chunks_[block->chunk_index];
  ChunkHeader& header = *chunk.header;
  if (IsFull(chunk)) available_chunks_[header.block_bytes].push_back(block->chunk_index);
  chunk.free_blocks.push_back(block);
  const size_t touched_bytes = header.block_count * header.block_bytes;
  if (chunk.free_blocks.size() < header.block_count || touched_bytes <= kMaxIdleChunkBytes) return;
  header.block_count = 0;
  chunk.free_blocks = std::vector<Block*>();
  SharedMemory::DiscardPages({reinterpret_cast<char*>(header.GetBlock(0)), touched_bytes});
}

RetainedMemory::RetainedMemory(int file) : storage_(std::make_shared<Storage>(file)) {}

std::vector<RetainedRecord> RetainedMemory::TakeInheritedRecords(RecordKind kind) {
  std::vector<RetainedRecord> records;
  if (const auto blocks = storage_->GetInheritedBlocks(scope_).extract(kind)) {
    for (Block* block : blocks.mapped()) {
      records.emplace_back(this, kind).block_ = block;
    }
  }
  return records;
}

void RetainedMemory::DiscardInheritedRecords() {
  for (const auto& blocks = storage_->GetInheritedBlocks(scope_); !blocks.empty();) {
    TakeInheritedRecords(blocks.begin()->first);
  }
}

void RetainedMemory::EnableErasure() { storage_->EnableErasure(); }

RetainedMemory::Block* RetainedMemory::WriteBlock(RecordKind kind, std::string_view bytes, Block* old_block) {
  return storage_->WriteBlock(scope_, kind, bytes, old_block);
}

void RetainedMemory::EraseBlock(Block* block) { storage_->EraseBlock(block); }

std::string_view RetainedRecord::GetBytes() const {
  return {reinterpret_cast<const char*>(block_ + 1), block_->value_bytes};
}

}  // namespace rowan
