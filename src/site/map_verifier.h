// Finds damage in a site's maps, and then has them staged again.
//
// Releases 0.2 and 0.3 could stage a map without some of its records. So from feature version 4 on, a site compares
// each map that it has with the shard's, once, and is no source for its peers until then. It also scrubs the store.
#pragma once

#include "site/volume_transfer.h"

namespace rowan {

class MapVerifier {
 public:
  explicit MapVerifier(StagingContext& context);

  // kUnavailable while peers must not copy these maps.
  Status CheckIsVerified() const;
  bool is_verified() const { return is_verified_; }

 private:
  Task<> CompareAllMaps();
  // Sets the error of the maps if `view` differs from the shard's.
  Task<Status> CompareMap(View view);
  Task<> RunScrubs();

  StagingContext& context_;
  bool is_verified_;
  TaskGroup tasks_;
};

}  // namespace rowan
