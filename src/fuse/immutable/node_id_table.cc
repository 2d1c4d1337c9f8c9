#include "fuse/immutable/node_id_table.h"

namespace rowan {
namespace {

constexpr uint32_t kMinId = 2;

}  // namespace

uint64_t NodeIdTable::AssignId(uint64_t key_hash) {
  if (const auto found = displaced_ids_.find(key_hash); found != displaced_ids_.end()) return found->second;
  const auto high_half = static_cast<uint32_t>(key_hash >> 32);
  for (auto id = static_cast<uint32_t>(key_hash);; ++id) {
    if (id < kMinId) continue;
    // The top bit is clear for programs that treat inode numbers as signed.
    if (high_halves_.size() >= capacity_ && !high_halves_.contains(id)) return (key_hash >> 2) | kLongIdBit;
    if (high_halves_.try_emplace(id, high_half).first->second == high_half) return id;
  }
}

void NodeIdTable::InheritId(uint64_t key_hash, uint64_t id) {
  if (id <= UINT32_MAX) high_halves_[static_cast<uint32_t>(id)] = key_hash >> 32;
  if (id != static_cast<uint32_t>(key_hash)) displaced_ids_[key_hash] = id;
}

}  // namespace rowan
