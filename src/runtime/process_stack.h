// Finds the functions of a shared library that a blocked process may be executing. It needs the ptrace permission.
//
// The stack is scanned, not unwound. So every active call is found, but an uninitialized slot of a frame may also hold
// the return address of a call that has ended.
#pragma once

#include <sys/types.h>

#include <span>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace rowan {

// Returns the elements of `function_names` that have a return address on the stack of the main thread of `process_id`,
// innermost first. That thread must be in a system call that waits for the caller. Fails unless the process has mapped
// a library whose path contains `library_name`, and which exports all of `function_names`.
Result<std::vector<std::string_view>> FindFunctionsOnStack(pid_t process_id, std::string_view library_name,
                                                           std::span<const std::string_view> function_names);

}  // namespace rowan
