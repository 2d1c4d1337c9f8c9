// Answers to queries about live volumes, each with the ticket of the lease that keeps it fresh.
#pragma once

#include <string>

#include "base/lru_cache.h"
#include "lease/lease_holder.h"
#include "rpc/schema/query.h"

namespace rowan {

class AnswerCache {
 public:
  struct Entry {
    Result<Answer> answer;
    Version version;
    LeaseTicket ticket;
    Version change_version;  // As in VersionedAnswer. Only a gateway sets it.
  };

  explicit AnswerCache(size_t capacity_bytes) : entries_(capacity_bytes) {}

  // The caller checks the ticket. The pointer is valid until the next Insert.
  const Entry* Find(VolumeId volume, const Query& query) { return entries_.Find(MakeKey(volume, query)); }
  // A lookup's answer is also kept as the attributes of the inode that it found.
  void Insert(VolumeId volume, const Query& query, Entry entry);
  void Erase(VolumeId volume, const Query& query) { entries_.Erase(MakeKey(volume, query)); }
  void Clear() { entries_.Clear(); }
  size_t size_bytes() const { return entries_.total_cost(); }

 private:
  static std::string MakeKey(VolumeId volume, const Query& query);

  LruCache<std::string, Entry> entries_;
};

}  // namespace rowan
