// The keys of the store; docs/formats.md lists them. Integers are big-endian, so that byte order is numeric order.
#pragma once

#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <limits>
#include <optional>
#include <string_view>

#include "base/check.h"
#include "base/formats.h"
#include "rpc/schema/object.h"

namespace rowan::volume {

inline constexpr uint64_t kMaxInteger = std::numeric_limits<uint64_t>::max();

// The first byte of a key.
enum class Table : char {
  kArrivals = 'a',         // Volume.
  kStagingBalances = 'b',  // Volume. Only in a replica.
  kReplicasCompared = 'c',
  kDeadObjects = 'd',  // Queue index.
  kFormat = 'f',
  kVolumeList = 'l',    // Volume.
  kMovedVolumes = 'm',  // Volume.
  kShard = 's',
  kDeletedVolumes = 't',       // Volume.
  kUnreferencedObjects = 'u',  // Volume, object. Only in a replica.
  kVolumeData = 'v',           // Volume, VolumeTable, ...
};

enum class VolumeTable : char {
  kBranchAuditRecords = 'A',   // Base of the branch, record index.
  kBranchRecords = 'B',        // Base of the branch, RecordKey.
  kCommittedInodes = 'C',      // Version.
  kDirectoryAccounts = 'D',    // Directory.
  kSubdirectories = 'E',       // DirectoryAccount::parent, directory.
  kChangeEvents = 'F',         // Event index.
  kReplacedInherited = 'I',    // RecordKey. Only in a clone.
  kTreeJobRows = 'J',          // Job, TreeJobRow, ...
  kTransactionOutcomes = 'O',  // Index modulo kMaxTransactionOutcomes.
  kOverrides = 'P',            // Composite snapshot, RecordKey.
  kTransactions = 'T',         // Transaction id.
  kAbsent = 'X',               // RecordKind. Only in RecordCache: the records of branches that have ended.
  kAllowances = 'a',           // User id of the owner, inode.
  kUserAccounts = 'b',         // User id.
  kCreations = 'c',            // Creation stamp, RecordKey.
  kReplacements = 'd',         // End stamp, RecordKey.
  kAuditRecords = 'e',         // Record index.
  kForwards = 'f',             // As kObjects.
  kRequests = 'g',             // No further parts.
  kHistory = 'h',              // RecordKey, end stamp.
  kRecoveryCommands = 'j',     // No further parts.
  kLocks = 'k',                // Inode, session.
  kLocksBySession = 'l',       // Session, inode.
  kHeader = 'm',
  kSnapshotNames = 'n',     // Name.
  kObjects = 'o',           // Generation, sequence, placement.
  kImports = 'p',           // Path.
  kRemovalQueue = 'q',      // Queue index.
  kLive = 'r',              // RecordKey.
  kSessions = 's',          // Session.
  kDeletedSnapshots = 't',  // Name.
  kUnfinishedFiles = 'u',   // Inode, session.
  kVersionGaps = 'v',       // First version after the gap. Those that have left VersionHistory.
  kQueuedChanges = 'w',     // Inode, index of a BufferedChange.
  kRecentVersions = 'x',    // RecordKey. Only in RecordCache.
  kSnapshotReads = 'y',     // RecordKey, snapshot. Only in RecordCache.
  kUnlinkedInodes = 'z',    // Version of the unlink.
};

enum class RecordKind : char {
  kChunk = 'c',
  kEntry = 'e',
  kInode = 'i',
  kUsage = 'u',
  kUnfinishedList = 'w',
  kXattrs = 'x'
};

// Names a versioned record within its volume.
struct RecordKey {
  using Format = StoredRecordFormat;
  static constexpr size_t kEncodedSize = 17;

  RecordKind kind{};
  InodeId inode;
  uint64_t index = 0;

  auto operator<=>(const RecordKey&) const = default;
};

inline constexpr RecordKey kEndRecordKey{static_cast<RecordKind>('z')};

// A short key that needs no allocation.
class Key {
 public:
  Key() = default;
  template <typename... Parts>
  explicit Key(const Parts&... parts) {
    (Append(parts), ...);
  }

  std::string_view view() const { return {bytes_, size_}; }
  operator std::string_view() const { return view(); }

  // A key above every key that starts with this one, and below every other greater key.
  Key GetPrefixEnd() const {
    Key end = *this;
    while (end.size_ > 0 && ++reinterpret_cast<uint8_t&>(end.bytes_[end.size_ - 1]) == 0) --end.size_;
    return end;
  }

 private:
  template <typename Tag>
    requires std::is_enum_v<Tag>
  void Append(Tag tag) {
    ROWAN_CHECK(size_ < sizeof(bytes_));
    bytes_[size_++] = static_cast<char>(tag);
  }
  void Append(uint64_t value) {
    ROWAN_CHECK(size_ + sizeof(value) <= sizeof(bytes_));
    boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(bytes_ + size_), value);
    size_ += sizeof(value);
  }
  template <typename Tag>
  void Append(Id<Tag> id) {
    Append(id.value());
  }
  void Append(const RecordKey& key) { Append(key.kind), Append(key.inode), Append(key.index); }
  void Append(const ObjectId& id) { Append(id.generation), Append(id.sequence), Append(id.placement.value()); }

  char bytes_[39];
  uint8_t size_ = 0;
};

template <typename... Parts>
Key MakeVolumeKey(VolumeId volume, VolumeTable table, const Parts&... parts) {
  return Key(Table::kVolumeData, volume, table, parts...);
}

// Reads the parts of a key in order. Parts past its end are zero.
class KeyReader {
 public:
  explicit KeyReader(std::string_view key) : remaining_(key) {}
  // Starts after the volume and table of a key from MakeVolumeKey.
  static KeyReader SkipVolumePrefix(std::string_view key) {
    KeyReader reader(key);
    reader.ReadByte(), reader.ReadInteger(), reader.ReadByte();
    return reader;
  }

  char ReadByte() {
    if (remaining_.empty()) return 0;
    const char byte = remaining_.front();
    remaining_.remove_prefix(1);
    return byte;
  }
  uint64_t ReadInteger() {
    if (remaining_.size() < sizeof(uint64_t)) return 0;
    const uint64_t value = boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(remaining_.data()));
    remaining_.remove_prefix(sizeof(value));
    return value;
  }
  RecordKey ReadRecordKey() { return {static_cast<RecordKind>(ReadByte()), InodeId(ReadInteger()), ReadInteger()}; }
  ObjectId ReadObjectId(VolumeId volume) {
    return {volume, Generation(ReadInteger()), ReadInteger(), Placement(ReadInteger())};
  }
  std::string_view remaining() const { return remaining_; }

 private:
  std::string_view remaining_;
};

// For a key of a table whose last part is a RecordKey.
inline RecordKey ReadTrailingRecordKey(std::string_view key) {
  return KeyReader(key.substr(key.size() - RecordKey::kEncodedSize)).ReadRecordKey();
}

}  // namespace rowan::volume
