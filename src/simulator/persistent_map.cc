#include "simulator/persistent_map.h"

#include <utility>

#include "base/checksum.h"

namespace rowan::simulator {

struct PersistentMap::Node {
  std::shared_ptr<const Entry> entry;
  // Not below the priority of either child.
  uint64_t priority = 0;
  std::shared_ptr<Node> left;
  std::shared_ptr<Node> right;
};

PersistentMap::Cursor::Cursor(const PersistentMap& map, std::string_view begin) : root_(map.root_) {
  Descend(root_.get(), begin);
}

const PersistentMap::Entry* PersistentMap::Cursor::GetEntry() const {
  return path_.empty() ? nullptr : path_.back()->entry.get();
}

void PersistentMap::Cursor::Advance() {
  const Node* current = path_.back();
  path_.pop_back();
  Descend(current->right.get(), {});
}

void PersistentMap::Cursor::Descend(const Node* node, std::string_view begin) {
  while (node != nullptr) {
    const bool is_in_range = node->entry->key >= begin;
    if (is_in_range) path_.push_back(node);
    node = (is_in_range ? node->left : node->right).get();
  }
}

const PersistentMap::Entry* PersistentMap::Find(std::string_view key) const {
  for (const Node* node = root_.get(); node != nullptr;) {
    const int order = key.compare(node->entry->key);
    if (order == 0) return node->entry.get();
    node = (order < 0 ? node->left : node->right).get();
  }
  return nullptr;
}

void PersistentMap::Put(Entry entry) {
  SubtractFromTotals(entry.key);
  ++entry_count_;
  total_bytes_ += entry.key.size() + entry.value.size();
  Insert(root_, entry);
}

void PersistentMap::Erase(std::string_view key) {
  if (!SubtractFromTotals(key)) return;
  std::shared_ptr<Node>* link = &root_;
  while (Unshare(*link).entry->key != key) link = key < (*link)->entry->key ? &(*link)->left : &(*link)->right;
  *link = Merge(std::move((*link)->left), std::move((*link)->right));
}

bool PersistentMap::SubtractFromTotals(std::string_view key) {
  const Entry* entry = Find(key);
  if (entry == nullptr) return false;
  --entry_count_;
  total_bytes_ -= entry->key.size() + entry->value.size();
  return true;
}

PersistentMap::Node& PersistentMap::Unshare(std::shared_ptr<Node>& node) {
  if (node.use_count() > 1) node = std::make_shared<Node>(*node);
  return *node;
}

void PersistentMap::Insert(std::shared_ptr<Node>& subtree, Entry& entry) {
  if (!subtree) {
    const uint64_t priority = ComputeChecksum(entry.key);
    subtree = std::make_shared<Node>(Node{std::make_shared<const Entry>(std::move(entry)), priority});
    return;
  }
  Node& node = Unshare(subtree);
  const int order = entry.key.compare(node.entry->key);
  if (order == 0) {
    node.entry = std::make_shared<const Entry>(std::move(entry));
    return;
  }
  std::shared_ptr<Node>& link = order < 0 ? node.left : node.right;
  Insert(link, entry);
  if (link->priority <= node.priority) return;
  std::shared_ptr<Node> child = std::move(link);
  link = std::exchange(order < 0 ? child->right : child->left, std::move(subtree));
  subtree = std::move(child);
}

std::shared_ptr<PersistentMap::Node> PersistentMap::Merge(std::shared_ptr<Node> left, std::shared_ptr<Node> right) {
  if (!left) return right;
  if (!right) return left;
  if (left->priority > right->priority) {
    Node& node = Unshare(left);
    node.right = Merge(std::move(node.right), std::move(right));
    return left;
  }
  Node& node = Unshare(right);
  node.left = Merge(std::move(left), std::move(node.left));
  return right;
}

}  // namespace rowan::simulator
