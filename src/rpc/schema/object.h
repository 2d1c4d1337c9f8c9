// Names of immutable payload objects, and the extents that map file ranges onto them.
#pragma once

#include <utility>

#include "base/ids.h"
#include "base/units.h"
#include "rpc/schema/placement.h"

namespace rowan {

inline constexpr size_t kChecksumBlockBytes = 4 * kKiB;
inline constexpr size_t kMaxObjectBytes = 4 * kMiB;

// Written once (I1). `sequence` counts the objects of one attachment, across its volumes, from 1.
struct ObjectId {
  using Format = FrozenValueFormat;
  VolumeId volume;
  Generation generation;
  uint64_t sequence = 0;
  Placement placement;

  auto operator<=>(const ObjectId&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const ObjectId& id) {
    return Hash::combine(std::move(hash), id.generation, id.sequence);
  }
};

struct ObjectRange {
  using Format = FrozenValueFormat;
  ObjectId object;
  uint32_t offset = 0;
  uint32_t length = 0;

  bool operator==(const ObjectRange&) const = default;
};

struct Extent {
  using Format = FrozenValueFormat;
  uint64_t file_offset = 0;
  ObjectRange source;

  uint64_t GetEndOffset() const { return file_offset + source.length; }
  bool operator==(const Extent&) const = default;
};

// Bytes that are durable on the stores but not yet named by any commit.
struct StoredRange {
  using Format = FrozenValueFormat;
  ObjectRange range;
  uint32_t object_size = 0;
};

}  // namespace rowan
