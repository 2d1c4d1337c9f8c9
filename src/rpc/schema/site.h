// What hosts and peer sites ask of a site, besides QueryRequest and ReadRequest. All of it is
// safe to retry. kUnavailable means that another site may be able to answer.
#pragma once

#include <bit>
#include <string>

#include "rpc/schema/release_site.h"
#include "rpc/schema/shard_admin.h"

namespace rowan {

// A read of the catalog that begins after the request arrives (I11). It may lease the current release.
struct ReadChannelRequest {
  static constexpr Method kMethod{600, "ReadChannel", Role::kClient};
  using Response = ChannelState;

  std::string channel;
  ReleaseNumber floor;  // kUnavailable if the current release is below it.
  // Set by a resolution of `current`: kUnavailable unless this site has staged the current release.
  bool requires_staged_release = false;
  LeaseClaim claim;
};

struct GetReleaseResponse {
  ChannelState state;
  Release release;
};

// kNotFound if a fresh read shows the release as not active, and kUnavailable if this site has not staged it.
struct GetReleaseRequest {
  static constexpr Method kMethod{601, "GetRelease", Role::kClient};
  using Response = GetReleaseResponse;

  ReleaseKey release;
};

// Passes `report` to the catalog (I14).
struct ReportHostRequest {
  static constexpr Method kMethod{602, "ReportHost", Role::kClient};
  using Response = ChannelState;

  HostReport report;
};

enum class MapState : uint8_t {
  kMissing,
  kStaging,  // The site is pulling the map, or waiting for a source that is, and its last attempt has not failed.
  kComplete,
  kStreaming,  // As kStaging, and the difference from the empty volume can be read while it arrives.
  kRelaying,   // As kStaging, and the site answers RelayDifferenceRequest.
};

struct WaitForMapResponse {
  MapState state = MapState::kMissing;
  // Changes whenever the site opens its maps: a crash may have made it stage them again, which invalidates cursors.
  uint64_t replica_id = 0;
};

// Returns as soon as the site has the complete map of `view`, and otherwise after `max_wait` (at most 10 s).
struct WaitForMapRequest {
  static constexpr Method kMethod{610, "WaitForMap", Role::kServer};
  using Response = WaitForMapResponse;

  View view;
  Duration max_wait{};
  bool accepts_streaming = false;  // Also returns at kStreaming.

  static constexpr size_t kBaseFieldCount = 3;
  bool accepts_relay = false;  // Returns kRelaying instead of waiting in kStaging or kStreaming.
};

// kStale unless the site's maps still have `replica_id`, at which alone the cursor is valid. In kStreaming, it waits up
// to 10 s for the next records.
struct ReadPeerDifferenceRequest {
  static constexpr Method kMethod{612, "ReadPeerDifference", Role::kServer};
  using Response = DifferencePage;

  uint64_t replica_id = 0;
  ReadDifferenceRequest difference;
};

// Returns the shard's page, whose cursors are valid at the shard and at every site. The site passes the request on to
// its own source, unless it has lately had that page.
struct RelayDifferenceRequest {
  static constexpr Method kMethod{613, "RelayDifference", Role::kServer};
  using Response = DifferencePage;

  ReadDifferenceRequest difference;
};

// Returns the encoded blocks of `object` whose bits are set in `block_bitmap`, concatenated, or kNotFound. If the site
// has yet to stage the object, it waits, and returns kUnavailable once it has staged nothing for `max_wait`, or after
// 10 s.
struct FetchObjectRequest {
  static constexpr Method kMethod{611, "FetchObject", Role::kServer};
  using Response = Buffer;

  ObjectId object;
  std::string block_bitmap;
  Duration max_wait{};

  size_t GetMaxReplySize() const {
    size_t block_count = 0;
    for (const char byte : block_bitmap) block_count += std::popcount(static_cast<uint8_t>(byte));
    return block_count * kChecksumBlockBytes;
  }
};

}  // namespace rowan
