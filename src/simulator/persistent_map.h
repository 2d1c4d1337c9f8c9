// An ordered map of strings whose copies share their nodes (a treap with path copying), so that an iterator, a
// recovery point or a disk image costs O(1).
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace rowan::simulator {

class PersistentMap {
  struct Node;

 public:
  struct Entry {
    std::string key;
    std::string value;
    bool is_corrupt = false;
  };

  // Ascends from the first key that is not below `begin`. Later changes to the map do not affect it.
  class Cursor {
   public:
    Cursor(const PersistentMap& map, std::string_view begin);
    // Null at the end.
    const Entry* GetEntry() const;
    void Advance();

   private:
    void Descend(const Node* node, std::string_view begin);

    std::shared_ptr<Node> root_;
    // The ancestors that remain to be visited, with the current node last.
    std::vector<const Node*> path_;
  };

  const Entry* Find(std::string_view key) const;
  void Put(Entry entry);
  void Erase(std::string_view key);

  size_t entry_count() const { return entry_count_; }
  // Of keys and values.
  uint64_t total_bytes() const { return total_bytes_; }

 private:
  static Node& Unshare(std::shared_ptr<Node>& node);
  static void Insert(std::shared_ptr<Node>& subtree, Entry& entry);
  static std::shared_ptr<Node> Merge(std::shared_ptr<Node> left, std::shared_ptr<Node> right);
  // Returns whether `key` is present.
  bool SubtractFromTotals(std::string_view key);

  std::shared_ptr<Node> root_;
  size_t entry_count_ = 0;
  uint64_t total_bytes_ = 0;
};

}  // namespace rowan::simulator
