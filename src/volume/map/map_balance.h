// The double entry of a map. An inode counts its mapped bytes, entries, links and xattrs, and Usage counts the inodes.
// Each counted record adds a term to the inode's balance, and the inode subtracts its counts. So every balance is 0
// modulo 2^64 in a whole map, and almost certainly is not if a record is missing. The terms are linear, so they can be
// added in any order, and those of a difference between two whole maps also add up to 0.
#pragma once

#include <absl/functional/function_ref.h>

#include "rpc/schema/tree_job.h"
#include "volume/map/map_records.h"

namespace rowan::volume {

// Receives one term of the balance of `inode`. The count of inodes belongs to InodeId().
using TermVisitor = absl::FunctionRef<void(InodeId inode, uint64_t term)>;

// An odd number that looks random.
inline uint64_t ComputeWeight(const Key& key) { return ComputeChecksum(key.view()) | 1; }

inline uint64_t ComputeTerm(RecordKind counted_kind, InodeId inode, uint64_t count) {
  return ComputeWeight(Key(counted_kind, inode)) * count;
}

// `id` is the inode in the record's key.
inline void VisitTerms(InodeId id, const Chunk& chunk, TermVisitor visit) {
  uint64_t mapped_bytes = 0;
  for (const ChunkExtent& extent : chunk.extents) mapped_bytes += extent.length;
  visit(id, ComputeTerm(RecordKind::kChunk, id, mapped_bytes));
}

inline void VisitTerms(InodeId id, const Entry& entry, TermVisitor visit) {
  visit(id, ComputeTerm(RecordKind::kEntry, id, 1));
  visit(entry.inode, ComputeTerm(RecordKind::kInode, entry.inode, 1));
}

inline void VisitTerms(InodeId id, const Xattrs& /*xattrs*/, TermVisitor visit) {
  visit(id, ComputeTerm(RecordKind::kXattrs, id, 1));
}

inline void VisitTerms(InodeId id, const Inode& inode, TermVisitor visit) {
  uint64_t name_count = id == kRootInode || id == kHiddenDirectory ? 0 : inode.attributes.link_count;
  if (inode.IsDirectory()) name_count = std::min<uint64_t>(name_count, 1);
  visit(id, -(ComputeTerm(RecordKind::kChunk, id, inode.mapped_bytes) +
              ComputeTerm(RecordKind::kEntry, id, inode.entry_count) + ComputeTerm(RecordKind::kInode, id, name_count) +
              ComputeTerm(RecordKind::kXattrs, id, inode.attributes.has_xattrs ? 1 : 0)));
  visit(InodeId(), ComputeTerm(RecordKind::kUsage, InodeId(), inode.is_freed ? 0 : 1));
}

inline void VisitTerms(InodeId /*id*/, const Usage& usage, TermVisitor visit) {
  visit(InodeId(), -ComputeTerm(RecordKind::kUsage, InodeId(), usage.inode_count));
}

inline void VisitTerms(InodeId /*id*/, const UnfinishedList& /*list*/, TermVisitor /*visit*/) {}

template <typename Record>
uint64_t SumTerms(InodeId id, const Record& record) {
  uint64_t sum = 0;
  VisitTerms(id, record, [&](InodeId, uint64_t term) { sum += term; });
  return sum;
}

// The term of one record in a digest, which is the sum of these.
inline uint64_t ComputeRecordDigest(std::string_view key, std::string_view value) {
  return ComputeChecksum(value, ComputeChecksum(key));
}

}  // namespace rowan::volume
