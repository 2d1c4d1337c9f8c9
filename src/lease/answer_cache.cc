#include "lease/answer_cache.h"

#include <sys/stat.h>

#include "lease/lease_keys.h"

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
  auto* const attributes = entry.answer.ok() ? std::get_if<Attributes>(&*entry.answer) : nullptr;
  if (attributes != nullptr && !std::holds_alternative<WatchInodeQuery>(query)) {
    const bool is_partial = entry.ticket.keys.subject != GetContentKey(volume, attributes->inode);
    if (is_partial && !S_ISDIR(attributes->mode)) attributes->content_version = {};  // See IsPartial.
    if (std::holds_alternative<LookupQuery>(query)) {
      const LeaseTicket inode_ticket{{entry.ticket.keys.subject}, entry.ticket.subject_serial};
      Insert(volume, GetAttributesQuery{attributes->inode, is_partial},
             {entry.answer, entry.version, inode_ticket, entry.change_version});
    }
  }
  const std::string key = MakeKey(volume, query);
  const size_t cost = kEntryOverheadBytes + 2 * key.size() + EncodeToString(entry.answer).size();
  entries_.Insert(key, std::move(entry), cost);
}

}  // namespace rowan
