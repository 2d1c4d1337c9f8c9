// Objects whose content follows from their id, so that a test can check any byte without keeping it.
#pragma once

#include <cstring>
#include <random>

#include "payload/block_checksums.h"

namespace rowan {

inline ObjectId MakeObjectId(uint64_t sequence, uint64_t placement = 1) {
  return {VolumeId(7), Generation(3), sequence, Placement(placement)};
}

inline Buffer MakeObjectData(const ObjectId& object, size_t size) {
  std::mt19937_64 random(HashObjectId(object));
  Buffer data = Buffer::Allocate(size + sizeof(uint64_t));
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t word = random();
    std::memcpy(data.mutable_span().data() + offset, &word, sizeof(word));
  }
  return data.Slice(0, size);
}

}  // namespace rowan
