#include "fuse/immutable/current_links.h"

namespace rowan {

void CurrentLinks::AddLink(ReleaseNumber release, const fuse_entry_param& entry) {
  // This is libfuse's only way to encode an entry without sending it.
  fuse_direntplus encoded{};
  fuse_add_direntry_plus(nullptr, reinterpret_cast<char*>(&encoded), sizeof(encoded), "", &entry, 0);
  const std::lock_guard lock(mutex_);
  links_[release].reply = encoded.entry_out;
}

std::optional<fuse_entry_out> CurrentLinks::LookUpLink(ReleaseNumber release) {
  const std::lock_guard lock(mutex_);
  const auto found = links_.find(release);
  if (found == links_.end()) return std::nullopt;
  ++found->second.lookup_count;
  return found->second.reply;
}

uint64_t CurrentLinks::RemoveLink(ReleaseNumber release) {
  const std::lock_guard lock(mutex_);
  const auto link = links_.extract(release);
  return link.empty() ? 0 : link.mapped().lookup_count;
}

}  // namespace rowan
