// A user namespace in which a process keeps its ids, and gains the right to create mounts.
#pragma once

#include "base/status.h"

namespace rowan {

// Moves the calling process, which has one thread, to a new user namespace. After an error it is unchanged. Without
// CAP_SETUID and CAP_SETGID, the namespace maps only the process's own ids: other owners then show as nobody, and
// set-user-ID programs gain nothing. A program that the process starts gains no capability that it would have lacked.
// It fails if such a namespace would end one of the capabilities in the mask `kept_capabilities`.
Status EnterUserNamespace(uint64_t kept_capabilities = UINT64_MAX);

}  // namespace rowan
