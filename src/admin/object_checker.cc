#include "admin/object_checker.h"

#include "payload/erasure_code.h"
#include "payload/storage_classes.h"
#include "rpc/schema/node_check.h"
#include "rpc/schema/store.h"

namespace rowan {
namespace {

constexpr size_t kMaxSuspectCount = 16 * kMaxStoreListSize;
constexpr Duration kSilenceTimeout = 5s;
// The third copy of a write, and the repair of a damaged copy, complete in the background.
constexpr size_t kConfirmationCount = 3;
constexpr Duration kConfirmationInterval = 1s;

}  // namespace

ObjectChecker::ObjectChecker(AdminClient& admin, bool verifies_checksums)
    : admin_(admin), inspector_(*admin.connection().rpc_client, verifies_checksums, kSilenceTimeout) {}

Result<VolumeCheckReport> ObjectChecker::CheckVolume(const VolumeInfo& volume,
                                                     const std::function<void(const VolumeCheckReport&)>& on_progress) {
  VolumeCheckReport report;
  std::vector<Inspection> suspects;
  for (ListVolumeObjectsRequest request{volume.group, volume.id};;) {
    ROWAN_ASSIGN_OR_RETURN(const std::vector<ObjectUsage> page, admin_.CallShard(request));
    if (page.empty() || suspects.size() >= kMaxSuspectCount) {
      ROWAN_RETURN_IF_ERROR(ConfirmSuspects(volume, std::exchange(suspects, {}), report));
    }
    if (page.empty()) break;
    request.after = page.back().object;
    std::vector<Inspection> inspections;
    for (const ObjectUsage& usage : page) {
      if (usage.forward) continue;
      inspections.push_back({usage});
      ++report.object_count;
      report.object_bytes += usage.size;
      const PlacementGroupId group = usage.object.placement.group();
      if (group.value() > admin_.topology().placement_groups.size()) ROWAN_RETURN_IF_ERROR(admin_.RefreshTopology());
      report.class_bytes[std::string(GetClassDisplayName(GetStorageClass(admin_.topology(), group)))] += usage.size;
    }
    InspectObjects(inspections);
    for (const Inspection& inspection : inspections) {
      report.damaged_copy_count += inspection.damaged_count;
      report.stored_count += inspection.expected_count;
      for (size_t index = 0; index < inspection.expected_count; ++index) {
        report.stored_bytes += GetStoredSize(GetStoredId(inspection.usage.object, index), inspection.usage.size);
      }
    }
    CountConclusive(inspections, report);
    suspects.insert(suspects.end(), inspections.begin(), inspections.end());
    on_progress(report);
  }
  if (!report.lost_objects.empty()) ROWAN_RETURN_IF_ERROR(AddForwardedObjects(volume, report.lost_objects));
  return report;
}

Status ObjectChecker::AddForwardedObjects(const VolumeInfo& volume, LostObjects& objects) {
  for (ListVolumeObjectsRequest request{volume.group, volume.id}; objects.size() < kMaxListedObjects;) {
    ROWAN_ASSIGN_OR_RETURN(const std::vector<ObjectUsage> page, admin_.CallShard(request));
    if (page.empty()) break;
    request.after = page.back().object;
    for (const ObjectUsage& usage : page) {
      if (!usage.forward) continue;
      std::vector<ByteRange> ranges = FindLostParts(objects, *usage.forward);
      if (!ranges.empty()) objects[usage.object] = std::move(ranges);
    }
  }
  return {};
}

void ObjectChecker::CountConclusive(std::vector<Inspection>& inspections, VolumeCheckReport& report) {
  std::erase_if(inspections, [&](const Inspection& inspection) {
    if (inspection.IsSuspect()) return false;
    report.under_replicated_object_count += inspection.IsComplete() ? 0 : 1;
    return true;
  });
}

void ObjectChecker::InspectObjects(std::vector<Inspection>& inspections) {
  admin_.runtime().Run(inspector_.InspectObjects(admin_.topology(), inspections));
  admin_.runtime().Run(inspector_.InspectBucketObjects(admin_.topology(), inspections));
}

Status ObjectChecker::ConfirmSuspects(const VolumeInfo& volume, std::vector<Inspection> suspects,
                                      VolumeCheckReport& report) {
  std::vector<PlacementGroup> inspected_groups;
  for (size_t count = 0; count < kConfirmationCount && !suspects.empty(); ++count) {
    if (count > 0) admin_.runtime().Run(admin_.runtime().Sleep(kConfirmationInterval));
    ROWAN_RETURN_IF_ERROR(admin_.RefreshTopology());
    inspected_groups = admin_.topology().placement_groups;
    InspectObjects(suspects);
    ROWAN_RETURN_IF_ERROR(RemoveUnreferenced(volume.group, suspects));
    // A shard that the volume has left refers to none of its objects either, and fails this request.
    ROWAN_RETURN_IF_ERROR(admin_.CallShard(ListVolumeObjectsRequest{volume.group, volume.id}));
    CountConclusive(suspects, report);
  }
  if (suspects.empty()) return {};
  ROWAN_RETURN_IF_ERROR(admin_.RefreshTopology());
  AuditObjectsRequest audit{volume.group};
  for (const Inspection& suspect : suspects) {
    const PlacementGroupId id = suspect.usage.object.placement.group();
    const PlacementGroup* group = FindPlacementGroup(admin_.topology(), id);
    const bool has_moved = group != nullptr && (id.value() > inspected_groups.size() ||
                                                ListHolders(*group) != ListHolders(inspected_groups[id.value() - 1]));
    if (suspect.IsReadable()) {
      ++report.under_replicated_object_count;
    } else if (suspect.MayBeReadable() || has_moved) {
      ++report.unreachable_object_count;
    } else if (++report.lost_object_count <= kMaxListedObjects) {
      report.lost_objects[suspect.usage.object] =
          suspect.damaged_ranges.empty() ? std::vector<ByteRange>{{0, suspect.usage.size}} : suspect.damaged_ranges;
      audit.objects.push_back(suspect.usage);
    }
  }
  // If it fails, `rowan status` learns of these objects only from the shard's own samples.
  if (!audit.objects.empty()) std::ignore = admin_.CallShard(audit);
  return {};
}

Status ObjectChecker::RemoveUnreferenced(GroupId shard, std::vector<Inspection>& suspects) {
  std::vector<Inspection> referenced;
  for (size_t begin = 0; begin < suspects.size(); begin += kMaxStoreListSize) {
    const auto batch = std::span(suspects).subspan(begin, std::min(kMaxStoreListSize, suspects.size() - begin));
    CheckObjectsRequest request{shard};
    for (const Inspection& suspect : batch) request.objects.push_back(suspect.usage.object);
    ROWAN_ASSIGN_OR_RETURN(const std::vector<ObjectState> states, admin_.CallShard(request));
    if (states.size() != batch.size()) {
      return MakeError(ErrorCode::kCorrupt, "{} states for {} objects", states.size(), batch.size());
    }
    for (size_t index = 0; index < batch.size(); ++index) {
      if (states[index] == ObjectState::kReferenced) referenced.push_back(batch[index]);
    }
  }
  suspects = std::move(referenced);
  return {};
}

}  // namespace rowan
