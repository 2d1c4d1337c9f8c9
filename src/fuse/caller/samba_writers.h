// The smbd processes that have changed one open file, to tell whether they close it for an SMB client or because that
// client has left (I17). Both are a regular `close`. journal/unfinished-files.md derives the signs from Samba's source.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <set>

namespace rowan {

struct SambaWriters {
  // Ignores a process that is not smbd.
  void AddProcess(pid_t process_id);
  // Call it when `thread_id` closes a descriptor. Returns true if its SMB client may not have closed the file.
  bool RecordClose(pid_t thread_id);

  // By process, the inode numbers of its TCP sockets at its first change or its last close of the file.
  std::map<pid_t, std::set<uint64_t>> connections;

  bool operator==(const SambaWriters&) const = default;
};

}  // namespace rowan
