// The files and imports that no release may contain (I17).
//
// A session's first change of a file marks it. The mark ends when that session closes the file in good order, and
// otherwise only when the file is truncated to zero, removed or accepted.
#pragma once

#include <string>
#include <vector>

#include "base/formats.h"
#include "base/ids.h"
#include "rpc/schema/query_properties.h"

namespace rowan {

// Of several causes, the last in this order is reported.
enum class UnfinishedCause : uint8_t {
  kOpen,          // A live session is writing. Every other cause lasts until someone acts.
  kSessionEnded,  // The host was lost, or its mount ended while the file was open.
  kWriteFailed,
  kWriterKilled,
  // Writes that a mount with --write-back had acknowledged. The writer may not know, so the file also gets no new name.
  kWriteBackFailed,
};

// The path of an import mark that stands for the marks that a full list has omitted. It concerns every path, and no
// import ends it. Its host name says what was omitted.
inline constexpr char kPlaceholderMarkPath[] = "*";
inline constexpr char kOmittedImportsHost[] = "(snapshot)";  // Only an AcceptUnfinishedRequest ends it.
inline constexpr char kOmittedFilesHost[] = "(clone)";       // It ends once the clone has found its marked files.

struct UnfinishedFile {
  using Format = FrozenValueFormat;
  bool IsPlaceholder() const { return !inode && path == kPlaceholderMarkPath; }

  InodeId inode;     // InodeId() for an import, of the tree at `path`.
  std::string path;  // Of a file with several links, the newest.
  std::string host_name;
  UnfinishedCause cause = UnfinishedCause::kOpen;

  bool operator==(const UnfinishedFile&) const = default;
};

inline UnfinishedFile MakePlaceholderMark(std::string host_name) {
  return {InodeId(), kPlaceholderMarkPath, std::move(host_name), UnfinishedCause::kSessionEnded};
}

struct UnfinishedPage {
  std::vector<UnfinishedFile> files;  // A file appears once for each of its marks.
  std::string next_cursor;            // Empty after the last page. An earlier page may have no files.
};

// Lists the imports, and then the files. A snapshot keeps only the first page of its volume's list, and adds a
// placeholder if that may omit an import.
struct ListUnfinishedQuery {
  using Answer = UnfinishedPage;
  bool omits_open_files = false;
  std::string cursor;

  static constexpr size_t kBaseFieldCount = 2;
  // For a snapshot, from feature version 4 on: the answer has only the number of this file, if it is unfinished.
  InodeId inode;

  QueryProperties GetProperties() const {
    return {InodeId(), RequiredAccess::kNone, AnswerLease::kNone, BufferedWrites::kIrrelevant, kLargeAnswerCost};
  }
};

// Such as: host "a" is still writing "/wood.tx".
std::string DescribeUnfinishedFile(const UnfinishedFile& file);

}  // namespace rowan
