#include "fuse/supervisor/supervisor_link.h"

#include <poll.h>

#include "base/log.h"
#include "runtime/synchronization.h"

namespace rowan {

using enum ControlMessage::Type;

SupervisorLink::SupervisorLink(ControlChannel channel, ControlChannel predecessor, MountResources resources,
                               bool fails_inherited_requests, bool is_restart)
    : channel_(std::move(channel)),
      predecessor_(std::move(predecessor)),
      resources_(std::move(resources)),
      memory_(resources_.record_file.get()),
      is_resuming_(resources_.mount.device.is_valid()),
      fails_inherited_requests_(fails_inherited_requests),
      is_restart_(is_restart) {}

void SupervisorLink::ReportMount(KernelMount mount) {
  SendMessage(channel_, {kMounted, {.device_number = mount.device_number}},
              mount.backing_connection.AppendDescriptors({mount.device.get()}));
  resources_.mount = std::move(mount);
}

void SupervisorLink::ReportReady() {
  is_resuming_ = false;
  SendMessage(channel_, {kReady});
}

void SupervisorLink::ReportUnmount() {
  resources_.mount = {};
  SendMessage(channel_, {kUnmounted});
}

void SupervisorLink::ReportResult(const Status& status) {
  SendMessage(channel_, {kFinished, {}, status.code, status.message});
}

Task<> SupervisorLink::WaitForHandover(PosixRuntime& runtime) {
  while (true) {
    for (pollfd input{.fd = channel_.descriptor(), .events = POLLIN}; poll(&input, 1, 0) <= 0;) {
      co_await runtime.Watch(channel_.descriptor())->WaitUntilReadable();
    }
    const std::optional<ControlMessage> message = ReceiveMessage(channel_);
    if (!message) break;
    if (message->type != kCommit) co_return;
    // The supervisor may have died before it could send this itself.
    SendMessage(std::exchange(predecessor_, {}), {kCommit});
  }
  if (predecessor_.is_open()) co_return;
  LogWarning("the supervisor has ended, so the mount will end with this process");
  co_await Future<Empty>().Get();
}

}  // namespace rowan
