#include "volume/shard/object_lifecycle.h"

#include <absl/container/flat_hash_set.h>

namespace rowan::volume {
namespace {

// Only this much of the queue's front is listed, so ForgetObjects finds its objects there without an index.
constexpr size_t kMaxListedDeadObjects = 65536;

}  // namespace

Result<Generation> ObjectLifecycle::Attach(NodeId node) {
  if (state_.fenced_nodes.contains(node)) {
    return MakeError(ErrorCode::kFenced, "an administrator has fenced node {}", node);
  }
  Detach(node);
  state_.last_generation = std::max(state_.last_generation, Generation(group_.value() << kShardCounterBits)) + 1;
  state_.attachments.try_emplace(state_.last_generation);
  return state_.generations[node] = state_.last_generation;
}

void ObjectLifecycle::Detach(NodeId node) {
  const auto found = state_.generations.find(node);
  if (found == state_.generations.end()) return;
  for (const auto& [key, size] : state_.attachments[found->second].unreferenced_objects) {
    AddDeadObject(key.second, size);
  }
  state_.attachments.erase(found->second);
  state_.generations.erase(found);
}

void ObjectLifecycle::SetFence(NodeId node, bool is_fenced) {
  if (is_fenced) {
    state_.fenced_nodes.insert(node);
    Detach(node);
  } else {
    state_.fenced_nodes.erase(node);
  }
}

Status ObjectLifecycle::CheckGeneration(NodeId node, Generation generation) const {
  const auto found = state_.generations.find(node);
  if (found != state_.generations.end() && found->second == generation) return {};
  return MakeError(ErrorCode::kFenced, "generation {} of node {} is fenced", generation, node);
}

Status ObjectLifecycle::CheckCommittable(Generation generation, const ObjectId& object) const {
  if (object.generation == generation && !IsSealed(object)) return {};
  return MakeError(ErrorCode::kUnavailable, "object {} of generation {} is below the watermark or not of generation {}",
                   object.sequence, object.generation, generation);
}

void ObjectLifecycle::AdvanceWatermark(Generation generation, uint64_t watermark) {
  Attachment& attachment = state_.attachments[generation];
  attachment.object_watermark = std::max(attachment.object_watermark, watermark);
  auto& objects = attachment.unreferenced_objects;
  for (; !objects.empty() && objects.begin()->first.first < watermark; objects.erase(objects.begin())) {
    AddDeadObject(objects.begin()->first.second, objects.begin()->second);
  }
}

bool ObjectLifecycle::IsIssued(const ObjectId& object) const {
  return IsOwnGeneration(object.generation) && object.generation <= state_.last_generation;
}

bool ObjectLifecycle::IsSealed(const ObjectId& object) const {
  const auto found = state_.attachments.find(object.generation);
  return found != state_.attachments.end() ? object.sequence < found->second.object_watermark : IsIssued(object);
}

void ObjectLifecycle::HandleFirstReference(const ObjectId& object) {
  if (const auto found = state_.attachments.find(object.generation); found != state_.attachments.end()) {
    found->second.unreferenced_objects.erase({object.sequence, object});
  }
}

void ObjectLifecycle::HandleUnreferenced(const ObjectId& object, uint32_t size) {
  const auto found = state_.attachments.find(object.generation);
  if (found == state_.attachments.end() || object.sequence < found->second.object_watermark) {
    return AddDeadObject(object, size);
  }
  found->second.unreferenced_objects[{object.sequence, object}] = size;
}

void ObjectLifecycle::AddDeadObject(const ObjectId& object, uint32_t size) {
  store_.Put(Key(Table::kDeadObjects, state_.dead_queue_end++), EncodeToString(DeadObject{object, size, time_}));
}

std::vector<DeadObject> ObjectLifecycle::ListDeadObjects(size_t max_count) {
  std::vector<DeadObject> objects;
  ScanDeadObjects([&](uint64_t, const DeadObject& dead) {
    if (objects.size() < max_count) objects.push_back(dead);
    return objects.size() < max_count;
  });
  return objects;
}

void ObjectLifecycle::ForgetObjects(const std::vector<ObjectId>& objects) {
  absl::flat_hash_set<ObjectId> remaining_objects(objects.begin(), objects.end());
  std::vector<uint64_t> forgotten_indexes;
  std::optional<uint64_t> first_kept_index;
  ScanDeadObjects([&](uint64_t queue_index, const DeadObject& dead) {
    if (remaining_objects.erase(dead.object) > 0) {
      forgotten_indexes.push_back(queue_index);
    } else if (!first_kept_index) {
      first_kept_index = queue_index;
    }
    return !remaining_objects.empty();
  });
  if (forgotten_indexes.empty()) return;
  for (const uint64_t queue_index : forgotten_indexes) store_.Delete(Key(Table::kDeadObjects, queue_index));
  state_.dead_queue_begin = first_kept_index.value_or(forgotten_indexes.back() + 1);
}

void ObjectLifecycle::ScanDeadObjects(absl::FunctionRef<bool(uint64_t queue_index, const DeadObject&)> visit) {
  size_t count = 0;
  store_.Scan(Key(Table::kDeadObjects, state_.dead_queue_begin), Key(Table::kDeadObjects, state_.dead_queue_end),
              [&](std::string_view key, std::string_view value) {
                return visit(KeyReader(key.substr(1)).ReadInteger(), DecodeStored<DeadObject>(store_, value)) &&
                       ++count < kMaxListedDeadObjects;
              });
}

}  // namespace rowan::volume
