// What /proc says about another thread, which may exit at any time.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "runtime/file_descriptor.h"

namespace rowan {

struct ProcessStatus {
  pid_t process_id = 0;
  pid_t parent_id = 0;
  // Signals that are pending and not blocked. Bit N - 1 is signal N.
  uint64_t deliverable_signals = 0;
};

FileDescriptor OpenProcessFile(pid_t thread_id, std::string_view name);
// The text of /proc/THREAD_ID/NAME; empty if it cannot be read.
std::string ReadProcessFile(pid_t thread_id, std::string_view name);
// The target of a symbolic link; empty if it cannot be read.
std::string ReadLink(const std::string& path);
// The st_dev of `path`, without a request to its file system.
std::optional<dev_t> FindDeviceNumber(const std::string& path);
// The numeric entries of a directory below /proc, which may vanish at any time.
std::vector<int> ListNumericEntries(const std::string& path);
// The leading numbers of `text`, which whitespace separates.
std::vector<uint64_t> ParseNumbers(std::string_view text, int base);
// The numbers in the line `name` of the text of /proc/PID/status.
std::vector<uint64_t> ParseStatusField(std::string_view text, std::string_view name, int base);
// Parses the text of /proc/PID/status.
std::optional<ProcessStatus> ParseProcessStatus(std::string_view text);
// Empty if the thread has exited or is not visible. Unlike /proc/PID/stat, this takes no lock that a thread can hold
// while it waits for a FUSE reply.
std::optional<ProcessStatus> ReadProcessStatus(pid_t thread_id);
// Field `number` of /proc/THREAD_ID/stat, as proc_pid_stat(5) counts them, from 3 on. Empty if it cannot be read.
std::string ReadStatField(pid_t thread_id, size_t number);
// The signal that is ending a thread which has begun to exit, or 0. It reads that file too.
int ReadExitSignal(pid_t thread_id);
bool HasThreadExited(pid_t thread_id);

}  // namespace rowan
