// Finds damage in a site's maps, and then has them staged again.
//
// Rowan 0.2 and 0.3 could stage a map without some of its records. So a site compares each map that it has with the
// shard's, once, and serves nobody until then. It also scrubs the store.
//
// A map cannot be staged again while the shard's is damaged too. Its damaged inodes then give an error, as do those of
// the later maps that rest on it.
#pragma once

#include <map>
#include <set>

#include "site/volume_transfer.h"

namespace rowan {

class MapVerifier {
 public:
  explicit MapVerifier(StagingContext& context);

  // kUnavailable while neither hosts nor peers may read these maps.
  Status CheckIsVerified() const;
  // kIoError if `answer` may lack a record.
  Status CheckAnswer(const ViewQuery& query, const Result<Answer>& answer) const;

 private:
  Task<> CompareAllMaps();
  // Sets the error of the maps if `view` differs from the shard's.
  Task<Status> CompareMap(View view);
  Task<Status> FindDamagedInodes(View view);
  // Checks the new maps of each volume that has damaged inodes, until no map has any.
  Task<> TrackDamagedInodes();
  Task<> RunScrubs();

  StagingContext& context_;
  bool is_verified_;
  std::map<VolumeId, std::map<Version, std::set<InodeId>>> damaged_inodes_;  // By the snapshots that are checked.
  TaskGroup tasks_;
};

}  // namespace rowan
