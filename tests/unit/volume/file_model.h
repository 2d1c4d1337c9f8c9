// A file as an array with one element per unit of bytes, each naming where the unit's first byte is stored.
#pragma once

#include <algorithm>
#include <ostream>
#include <vector>

#include "rpc/schema/object.h"

namespace rowan {

struct UnitSource {
  uint64_t object_sequence = 0;  // 0 is a hole.
  uint64_t object_offset = 0;

  bool operator==(const UnitSource&) const = default;
  friend std::ostream& operator<<(std::ostream& stream, const UnitSource& source) {
    return stream << source.object_sequence << '+' << source.object_offset;
  }
};

// Indexes and counts are in units.
struct FileModel {
  void Map(uint64_t index, const ObjectRange& source) {
    units.resize(std::max<size_t>(units.size(), index + source.length / unit_bytes));
    for (uint64_t offset = 0; offset < source.length; offset += unit_bytes) {
      units[index++] = {source.object.sequence, source.offset + offset};
    }
  }
  void PunchHole(uint64_t index, uint64_t count) {
    for (; count > 0 && index < units.size(); --count) units[index++] = {};
  }
  void Copy(std::vector<UnitSource> source, uint64_t source_index, uint64_t index, uint64_t count) {
    if (count == 0) return;
    units.resize(std::max(units.size(), index + count));
    std::copy_n(source.begin() + source_index, count, units.begin() + index);
  }
  // Extents may be split within a unit. Each unit takes the source of its first byte.
  static FileModel FromExtents(uint64_t unit_bytes, uint64_t size, const std::vector<Extent>& extents) {
    FileModel model{unit_bytes, std::vector<UnitSource>(size / unit_bytes)};
    for (const Extent& extent : extents) {
      uint64_t index = (extent.file_offset + unit_bytes - 1) / unit_bytes;
      for (; index * unit_bytes < extent.GetEndOffset(); ++index) {
        model.units.at(index) = {extent.source.object.sequence,
                                 extent.source.offset + index * unit_bytes - extent.file_offset};
      }
    }
    return model;
  }
  uint64_t CountMappedBytes() const { return unit_bytes * (units.size() - std::ranges::count(units, UnitSource())); }

  uint64_t unit_bytes = 1;
  std::vector<UnitSource> units;
};

}  // namespace rowan
