#include "lease/answer_cache.h"

#include <sys/stat.h>

namespace rowan {
namespace {

constexpr size_t kEntryOverheadBytes = 384;

}  // namespace

std::string AnswerCache::MakeKey(VolumeId volume, const Query& query) {
  Encoder encoder;
  EncodeValue(encoder, volume);
  EncodeValue(encoder, query);
  return encoder.TakeString();
}

void AnswerCache::Insert(VolumeId volume, const Query& query, Entry entry) {
  const auto* lookup = std::get_if<LookupQuery>(&query);
  if (const auto* attributes = lookup ? GetAttributes(entry.answer) : nullptr) {
    const LeaseTicket inode_ticket{{entry.ticket.keys.subject}, entry.ticket.subject_serial};
    const bool is_partial = lookup->is_for_traversal && S_ISDIR(attributes->mode);
    Insert(volume, GetAttributesQuery{attributes->inode, is_partial}, {entry.answer, entry.version, inode_ticket});
  }
  const std::string key = MakeKey(volume, query);
  const size_t cost = kEntryOverheadBytes + 2 * key.size() + EncodeToString(entry.answer).size();
  entries_.Insert(key, std::move(entry), cost);
}

}  // namespace rowan
