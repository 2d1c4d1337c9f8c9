// Writes formatted log lines to standard error.
#pragma once

#include <string_view>

namespace rowan {

void WriteLogLine(std::string_view line);

// For a process whose standard error is a file on a disk that it must outlast. From now on another thread writes the
// lines, also in forked children. A caller waits for its line, so that a crash loses none, but for at most a second per
// stall of the disk. During a stall lines are queued, and dropped beyond 1 MiB. Call it before starting threads.
void EnableLogWriteTimeout();

}  // namespace rowan
