#include "payload/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "payload/placement.h"

namespace rowan {
namespace {

constexpr size_t kTableBytesPerCoefficient = 32;

// One row of k coefficients per fragment. The first k rows are the identity, and any k rows are invertible.
using Matrix = std::array<uint8_t, kMaxMemberCount * kMaxDataFragmentCount>;

Matrix MakeGeneratorMatrix(uint32_t data_count) {
  Matrix matrix{};
  gf_gen_cauchy1_matrix(matrix.data(), static_cast<int>(data_count + kParityFragmentCount),
                        static_cast<int>(data_count));
  return matrix;
}

// ISA-L does not declare its inputs const.
uint8_t* GetBytePointer(const Buffer& buffer, size_t offset) {
  return reinterpret_cast<uint8_t*>(const_cast<char*>(buffer.data())) + offset;
}

// Computes linear combinations of k inputs over GF(256), one for each k of `coefficients`.
class LinearCombiner {
 public:
  LinearCombiner(std::span<const Buffer> inputs, std::span<uint8_t> coefficients) : inputs_(inputs) {
    ec_init_tables(static_cast<int>(inputs.size()), static_cast<int>(coefficients.size() / inputs.size()),
                   coefficients.data(), tables_.data());
  }

  void CombineRange(size_t input_offset, size_t length, std::span<const Buffer> outputs, size_t output_offset) {
    std::array<uint8_t*, kMaxDataFragmentCount> sources{};
    std::array<uint8_t*, kParityFragmentCount> targets{};
    for (size_t index = 0; index < inputs_.size(); ++index) {
      sources[index] = GetBytePointer(inputs_[index], input_offset);
    }
    for (size_t index = 0; index < outputs.size(); ++index) {
      targets[index] = GetBytePointer(outputs[index], output_offset);
    }
    ec_encode_data(static_cast<int>(length), static_cast<int>(inputs_.size()), static_cast<int>(outputs.size()),
                   tables_.data(), sources.data(), targets.data());
  }

 private:
  std::span<const Buffer> inputs_;
  std::array<uint8_t, kTableBytesPerCoefficient * kMaxDataFragmentCount * kParityFragmentCount> tables_{};
};

// Parity goes straight into its stored layout, one block at a time, which saves a copy.
std::array<Buffer, kParityFragmentCount> EncodeParity(const ObjectId& object, std::span<const Buffer> data_fragments) {
  const size_t data_count = data_fragments.size();
  const size_t size = data_fragments.front().size();
  Matrix matrix = MakeGeneratorMatrix(data_count);
  LinearCombiner combiner(data_fragments,
                          std::span(matrix).subspan(data_count * data_count, data_count * kParityFragmentCount));
  std::array<Buffer, kParityFragmentCount> parity;
  for (Buffer& fragment : parity) fragment = Buffer::Allocate(GetEncodedSize(size));
  for (size_t offset = 0; offset < size; offset += kChecksumBlockBytes) {
    combiner.CombineRange(offset, std::min(kChecksumBlockBytes, size - offset), parity,
                          GetEncodedSize(offset) + sizeof(uint64_t));
  }
  for (size_t index = 0; index < parity.size(); ++index) {
    WriteChecksums(GetStoredId(object, data_count + index), parity[index].mutable_span());
  }
  return parity;
}

bool IsParity(const ObjectId& fragment) {
  return fragment.placement.fragment_index() >= fragment.placement.data_fragment_count();
}

// The linear combination of `digests` over GF(256), for each byte position.
uint64_t CombineDigests(const uint8_t* coefficients, std::span<const uint64_t> digests) {
  uint64_t sum = 0;
  for (size_t index = 0; index < digests.size(); ++index) {
    for (int shift = 0; shift < 64; shift += 8) {
      sum ^= uint64_t{gf_mul(coefficients[index], static_cast<uint8_t>(digests[index] >> shift))} << shift;
    }
  }
  return sum;
}

}  // namespace

Placement MakeCodedPlacement(PlacementGroupId group, uint32_t data_fragment_count, size_t object_bytes) {
  return {group, data_fragment_count, (CountBlocks(object_bytes) + data_fragment_count - 1) / data_fragment_count};
}

Result<std::vector<Buffer>> EncodeForMembers(const ObjectId& object, BufferList data) {
  if (data.empty() || data.size() > kMaxObjectBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "object {} has {} bytes; expected 1 to {}", object, data.size(),
                     kMaxObjectBytes);
  }
  const Placement placement = object.placement;
  if (!placement.is_coded()) return std::vector<Buffer>(kCopyCount, EncodeBlocks(object, data));
  if (placement.data_fragment_count() > kMaxDataFragmentCount ||
      placement != MakeCodedPlacement(placement.group(), placement.data_fragment_count(), data.size())) {
    return MakeError(ErrorCode::kInvalidArgument, "object {} of {} bytes cannot have {} fragments of {} blocks", object,
                     data.size(), placement.data_fragment_count(), placement.fragment_block_count());
  }
  const size_t block_count = size_t{placement.data_fragment_count()} * placement.fragment_block_count();
  if (const size_t padding_size = block_count * kChecksumBlockBytes - data.size(); padding_size > 0) {
    data.Append(Buffer::AllocateZeroed(padding_size));
  }
  const Buffer blocks = EncodeBlocks(object, data);
  const size_t fragment_size = placement.fragment_block_count() * kEncodedBlockBytes;
  std::vector<Buffer> fragments;
  for (size_t offset = 0; offset < blocks.size(); offset += fragment_size) {
    fragments.push_back(blocks.Slice(offset, fragment_size));
  }
  for (Buffer& parity : EncodeParity(object, fragments)) fragments.push_back(std::move(parity));
  return fragments;
}

Status VerifyParity(const ObjectId& object, std::span<const Buffer> fragments) {
  const IndexRange rows{0, object.placement.fragment_block_count()};
  std::vector<FragmentRows> sources;
  for (uint32_t index = kParityFragmentCount; index < fragments.size(); ++index) {
    const ObjectId fragment = GetStoredId(object, index);
    ROWAN_ASSIGN_OR_RETURN(Buffer bytes,
                           IsParity(fragment) ? ExtractRows(fragment, rows, fragments[index]) : fragments[index]);
    sources.push_back({index, std::move(bytes)});
  }
  return DecodeRows(object, {0, rows}, sources).status();
}

uint64_t ComputeFragmentDigest(const ObjectId& fragment, std::string_view stored_blocks) {
  // Parity does not cover its own checksums.
  const size_t skipped_bytes = IsParity(fragment) ? sizeof(uint64_t) : 0;
  uint64_t digest = 0;
  for (size_t start = 0; start < stored_blocks.size(); start += kEncodedBlockBytes) {
    const std::string_view block = stored_blocks.substr(start, kEncodedBlockBytes);
    for (size_t offset = skipped_bytes; offset + sizeof(uint64_t) <= block.size(); offset += sizeof(uint64_t)) {
      uint64_t word = 0;
      std::memcpy(&word, block.data() + offset, sizeof(word));
      digest ^= word;
    }
  }
  return digest;
}

bool AreFragmentDigestsConsistent(std::span<const std::optional<uint64_t>> digests) {
  const size_t data_count = digests.size() - kParityFragmentCount;
  const Matrix generator = MakeGeneratorMatrix(data_count);
  Matrix source_matrix{};
  std::vector<uint64_t> sources;
  for (size_t index = 0; index < digests.size() && sources.size() < data_count; ++index) {
    const std::optional<uint64_t>& digest = digests[index];
    if (!digest) continue;
    std::copy_n(&generator[index * data_count], data_count, &source_matrix[sources.size() * data_count]);
    sources.push_back(*digest);
  }
  if (sources.size() < data_count) return true;
  Matrix inverse{};
  ROWAN_CHECK(gf_invert_matrix(source_matrix.data(), inverse.data(), static_cast<int>(data_count)) == 0);
  std::vector<uint64_t> data_digests(data_count);
  for (size_t index = 0; index < data_count; ++index) {
    data_digests[index] = CombineDigests(&inverse[index * data_count], sources);
  }
  for (size_t index = 0; index < digests.size(); ++index) {
    if (digests[index] && digests[index] != CombineDigests(&generator[index * data_count], data_digests)) return false;
  }
  return true;
}

size_t GetStoredSize(const ObjectId& stored, size_t object_bytes) {
  if (!stored.placement.is_coded()) return object_bytes;
  return stored.placement.fragment_block_count() * (IsParity(stored) ? kEncodedBlockBytes : kChecksumBlockBytes);
}

FragmentRange LocateBlocks(Placement placement, IndexRange blocks) {
  const uint32_t row_count = placement.fragment_block_count();
  const uint32_t first_row = blocks.first % row_count;
  return {blocks.first / row_count, {first_row, std::min(blocks.count, row_count - first_row)}};
}

IndexRange GetStoredBlocks(const ObjectId& fragment, IndexRange rows) {
  if (!IsParity(fragment)) return rows;
  const auto first_block = static_cast<uint32_t>(rows.first * kEncodedBlockBytes / kChecksumBlockBytes);
  return {first_block, static_cast<uint32_t>(CountBlocks(rows.GetEnd() * kEncodedBlockBytes)) - first_block};
}

Result<Buffer> ExtractRows(const ObjectId& fragment, IndexRange rows, const Buffer& stored_blocks) {
  ROWAN_RETURN_IF_ERROR(VerifyBlocks(fragment, GetStoredBlocks(fragment, rows).first, stored_blocks.view()));
  const Buffer bytes = IsParity(fragment) ? StripChecksums(stored_blocks.view()) : stored_blocks;
  const size_t offset = IsParity(fragment) ? rows.first * kEncodedBlockBytes % kChecksumBlockBytes : 0;
  const size_t length = rows.count * kEncodedBlockBytes;
  if (offset + length <= bytes.size()) return bytes.Slice(offset, length);
  return MakeError(ErrorCode::kCorrupt, "object {} ends before row {}", fragment, rows.GetEnd() - 1);
}

Result<Buffer> DecodeRows(const ObjectId& object, FragmentRange range, std::span<const FragmentRows> sources) {
  const size_t data_count = object.placement.data_fragment_count();
  const Buffer blocks = Buffer::Allocate(range.rows.count * kEncodedBlockBytes);
  ROWAN_CHECK(sources.size() == data_count);
  const Matrix generator = MakeGeneratorMatrix(data_count);
  Matrix source_matrix{};
  std::vector<Buffer> inputs;
  for (const FragmentRows& source : sources) {
    ROWAN_CHECK(source.bytes.size() == blocks.size());
    std::copy_n(&generator[source.fragment_index * data_count], data_count, &source_matrix[inputs.size() * data_count]);
    inputs.push_back(source.bytes);
  }
  Matrix inverse{};
  ROWAN_CHECK(gf_invert_matrix(source_matrix.data(), inverse.data(), static_cast<int>(data_count)) == 0);
  LinearCombiner(inputs, std::span(inverse).subspan(range.fragment_index * data_count, data_count))
      .CombineRange(0, blocks.size(), {&blocks, 1}, 0);
  ROWAN_RETURN_IF_ERROR(VerifyBlocks(GetStoredId(object, range.fragment_index), range.rows.first, blocks.view()));
  return blocks;
}

Result<Buffer> RebuildFragment(const ObjectId& fragment, std::span<const FragmentRows> sources) {
  const uint32_t fragment_index = fragment.placement.fragment_index();
  const IndexRange rows{0, fragment.placement.fragment_block_count()};
  if (!IsParity(fragment)) return DecodeRows(fragment, {fragment_index, rows}, sources);
  // Parity gets new checksums, so it is computed only from data that has passed the writer's.
  std::vector<Buffer> data_fragments(sources.size());
  for (uint32_t index = 0; index < data_fragments.size(); ++index) {
    const auto source = std::ranges::find(sources, index, &FragmentRows::fragment_index);
    ROWAN_ASSIGN_OR_RETURN(data_fragments[index],
                           source != sources.end() ? source->bytes : DecodeRows(fragment, {index, rows}, sources));
  }
  return EncodeParity(fragment, data_fragments)[fragment_index - data_fragments.size()];
}

}  // namespace rowan
