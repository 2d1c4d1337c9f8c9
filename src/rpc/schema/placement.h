// The part of an object id that says where the object is and how it is cut into fragments. A reader knows only the id
// and a range, so the id must suffice to find the store that has that range.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/codec.h"
#include "base/ids.h"

namespace rowan {

// From the lowest bit: the placement group (18 bits), the data fragment count (4), the blocks per fragment (10), and
// the fragment index plus 1 (4). All but the first are 0 for a copied object. Only stores and their clients name a
// fragment, so the placement of an object in a map has 32 bits.
class Placement {
 public:
  static constexpr uint64_t kMaxGroupCount = (1 << 18) - 1;

  constexpr Placement() = default;
  // Of a copied object.
  constexpr Placement(PlacementGroupId group) : value_(group.value()) {}
  // Of a coded object.
  constexpr Placement(PlacementGroupId group, uint64_t data_fragment_count, uint64_t fragment_block_count)
      : value_(group.value() | data_fragment_count << kFragmentCountShift | fragment_block_count << kBlockCountShift) {}
  constexpr explicit Placement(uint64_t value) : value_(value) {}

  constexpr uint64_t value() const { return value_; }
  constexpr PlacementGroupId group() const { return PlacementGroupId(value_ & kMaxGroupCount); }
  constexpr bool is_coded() const { return data_fragment_count() != 0; }
  constexpr uint32_t data_fragment_count() const { return value_ >> kFragmentCountShift & 0xf; }
  constexpr uint32_t fragment_block_count() const { return value_ >> kBlockCountShift & 0x3ff; }
  constexpr bool is_fragment() const { return (value_ & kIndexMask) != 0; }
  // Requires is_fragment().
  constexpr uint32_t fragment_index() const { return (value_ >> kIndexShift & 0xf) - 1; }

  constexpr Placement GetFragment(uint64_t index) const {
    return Placement((value_ & ~kIndexMask) | (index + 1) << kIndexShift);
  }
  constexpr Placement GetWhole() const { return Placement(value_ & ~kIndexMask); }
  // The group and the fragment index alone. A *partition* is what one member holds of a group: all its copies, or all
  // its fragments with one index.
  constexpr Placement GetPartition() const { return Placement(value_ & (kIndexMask | kMaxGroupCount)); }

  constexpr auto operator<=>(const Placement&) const = default;

 private:
  static constexpr int kFragmentCountShift = 18;
  static constexpr int kBlockCountShift = 22;
  static constexpr int kIndexShift = 32;
  static constexpr uint64_t kIndexMask = uint64_t{0xf} << kIndexShift;

  uint64_t value_ = 0;
};

template <>
struct Codec<Placement> {
  static void Encode(Encoder& encoder, Placement placement) { encoder.WriteVarint(placement.value()); }
  static void Decode(Decoder& decoder, Placement& placement) { placement = Placement(decoder.ReadVarint()); }
};

}  // namespace rowan
