#include "rpc/schema/extents_checksum.h"

#include <string>

#include "base/checksum.h"

namespace rowan {
namespace {

// LEB128. It does not use Encoder, so that a change there cannot change the checksum.
void AppendVarints(std::string& bytes, std::initializer_list<uint64_t> values) {
  for (uint64_t value : values) {
    for (; value >= 0x80; value >>= 7) bytes.push_back(static_cast<char>(value | 0x80));
    bytes.push_back(static_cast<char>(value));
  }
}

}  // namespace

uint64_t ComputeExtentsChecksum(const std::vector<Extent>& extents) {
  std::string bytes;
  AppendVarints(bytes, {extents.size()});
  for (const Extent& extent : extents) {
    const ObjectId& object = extent.source.object;
    // Log entries of format 1 hold checksums of this sequence, including its three constants.
    AppendVarints(bytes, {2, extent.file_offset, 3, 4, object.volume.value(), object.generation.value(),
                          object.sequence, object.placement.value(), extent.source.offset, extent.source.length});
  }
  return ComputeChecksum(bytes);
}

}  // namespace rowan
