// Compares the objects that a volume's maps reference with the copies on the stores.
//
// Writes, collection and repair continue meanwhile. So an object is reported only if repeated inspections agree, its
// placement group did not change during the last one, and its shard still references it afterwards.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "admin/admin_client.h"
#include "admin/affected_files.h"
#include "store_client/object_inspector.h"

namespace rowan {

struct VolumeCheckReport {
  uint64_t object_count = 0;
  uint64_t object_bytes = 0;
  std::map<std::string, uint64_t> class_bytes;  // The parts of `object_bytes`, by the name of their storage class.
  // The copies and fragments that these objects should have, and their size without checksums.
  uint64_t stored_count = 0;
  uint64_t stored_bytes = 0;
  // Can be read, but some store of its placement group lacks an intact copy or fragment.
  uint64_t under_replicated_object_count = 0;
  // Cannot be read from the stores that answered, but might be with the others.
  uint64_t unreachable_object_count = 0;
  // Cannot be read, whatever the stores that did not answer have.
  uint64_t lost_object_count = 0;
  // Copies that failed verification, which makes their store repair them.
  uint64_t damaged_copy_count = 0;
  LostObjects lost_objects;  // At most kMaxListedObjects.
};

class ObjectChecker {
 public:
  static constexpr size_t kMaxListedObjects = 100'000;

  ObjectChecker(AdminClient& admin, bool verifies_checksums);

  // Calls `on_progress` after each page of objects.
  Result<VolumeCheckReport> CheckVolume(const VolumeInfo& volume,
                                        const std::function<void(const VolumeCheckReport&)>& on_progress);

  // By store name. Such a store is not asked again.
  const std::map<std::string, Status>& store_failures() const { return inspector_.store_failures(); }

 private:
  // Counts the inspections that need no confirmation in `report`, and removes them.
  static void CountConclusive(std::vector<Inspection>& inspections, VolumeCheckReport& report);
  void InspectObjects(std::vector<Inspection>& inspections);
  Status ConfirmSuspects(const VolumeInfo& volume, std::vector<Inspection> suspects, VolumeCheckReport& report);
  // Adds the objects that are forwarded to one of `objects`, because files name those.
  Status AddForwardedObjects(const VolumeInfo& volume, LostObjects& objects);
  Status RemoveUnreferenced(GroupId shard, std::vector<Inspection>& suspects);

  AdminClient& admin_;
  ObjectInspector inspector_;
};

}  // namespace rowan
