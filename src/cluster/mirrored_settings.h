// Selects the settings that a mirror keeps (rpc/schema/mirrored_settings.h), and answers questions about them.
#pragma once

#include <set>

#include "rpc/schema/mirrored_settings.h"
#include "rpc/schema/release_admin.h"
#include "rpc/schema/user_quota.h"

namespace rowan {

// The name under which a mirror keeps the source's snapshot `version` of a release of `channel`.
std::string MakeMirroredReleaseName(std::string_view channel, Version version);

MirroredRelease MakeMirroredRelease(const Release& release, uint32_t retention_count);

// Sets only the entries.
MirroredSettings SelectMirroredSettings(const VolumeInfo& volume, const std::vector<Grant>& grants,
                                        const std::vector<ChannelOverview>& channels);
void AddUserQuotas(const UserQuotaPage& page, MirroredSettings& settings);

// Refuses a name that no catalog accepts. The settings may come from a client with a mirror grant, and their names go
// into the command lines that an administrator runs.
Status ValidateSettings(const MirroredSettings& settings);

// Whether both come from one cluster, and `settings` were read after `other`.
bool IsNewer(const MirroredSettings& settings, const MirroredSettings& other);
// Also true if the two clocks disagree, because the index decides only for a source that has not been restored.
bool MayBeNewer(const MirroredSettings& settings, const MirroredSettings& other);

template <typename Entry>
std::vector<Entry> ListEntries(const MirroredSettings& settings) {
  std::vector<Entry> entries;
  for (const MirroredSetting& setting : settings.entries) {
    if (const auto* entry = std::get_if<Entry>(&setting)) entries.push_back(*entry);
  }
  return entries;
}
std::set<std::string> ListReleasedChannels(const MirroredSettings& settings);
// The grant that has the client and target of `grant`, or null.
const Grant* FindGrantForTarget(const MirroredSettings& settings, const Grant& grant);

}  // namespace rowan
