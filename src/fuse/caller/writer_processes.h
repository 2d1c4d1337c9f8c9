// The processes that have changed one open file, to tell whether a signal has killed one of them (I17).
//
// The kernel closes a killed process's files with the same requests as `close` does. But the process waits for those
// requests, and by then /proc shows the signal. A process that has only inherited a descriptor does not count.
#pragma once

#include <map>

#include "fuse/caller/caller_inspector.h"

namespace rowan {

struct SambaWriters {
  // By process, the inode numbers of its TCP sockets at its first change or its last close of the file.
  std::map<pid_t, std::set<uint64_t>> connections;

  bool operator==(const SambaWriters&) const = default;
};

struct WriterProcesses {
  static constexpr size_t kBaseFieldCount = 3;

  void AddWriter(CallerInspector& inspector, pid_t thread_id);
  // For a thread that may have the file mapped for writing. Its process need not have a descriptor any more.
  void AddMapper(CallerInspector& inspector, pid_t thread_id);

  // Returns whether `thread_id`, which is closing a descriptor, belongs to a writer that a signal is ending, or to an
  // smbd whose client has left.
  bool RecordClose(CallerInspector& inspector, pid_t thread_id);
  // Whether a signal is ending a process that has the file mapped. The kernel names no process when it writes pages.
  bool HasKilledMapper(CallerInspector& inspector) const;

  std::set<pid_t> process_ids;
  std::set<pid_t> mapper_thread_ids;  // The first thread of each process.
  pid_t last_thread_id = 0;           // Spares consecutive writes of one thread a read of /proc.
  SambaWriters samba;
};

}  // namespace rowan
