#include "fuse/live/tree_call_handler.h"

#include <linux/capability.h>

#include <algorithm>
#include <array>

namespace rowan {
namespace {

constexpr std::array kRootCapabilities{CAP_CHOWN, CAP_DAC_OVERRIDE, CAP_FOWNER};

}  // namespace

Task<Status> AnswerTreeCall(fuse_req_t request, CallerInspector& inspector, VolumeClient& client,
                            InodeId mounted_directory, InodeId directory, TreeCall call) {
  Caller caller(*fuse_req_ctx(request), inspector, client.volume().is_root_squashed);
  TreeCaller tree_caller{caller.user_id(), caller.group_id(), caller.ListSupplementaryGroups(), caller.is_squashed(),
                         mounted_directory};
  Result<TreeReply> reply =
      MakeError(ErrorCode::kNotPermitted, "root needs CAP_CHOWN, CAP_DAC_OVERRIDE and CAP_FOWNER");
  // The shard checks no permission for root.
  const auto has_capability = [&](int capability) { return caller.HasCapability(capability, Attributes()); };
  if (!ChangesVolume(call) || caller.user_id() != 0 || std::ranges::all_of(kRootCapabilities, has_capability)) {
    reply = co_await ExecuteTreeCall(client, std::move(tree_caller), directory, std::move(call));
  }
  const TransactionBuffer buffer =
      EncodeBuffer(reply.ok() ? TreeOutcome{.reply = *std::move(reply)}
                              : TreeOutcome{reply.code(), reply.status().message.substr(0, kMaxTreeReplyBytes)});
  fuse_reply_ioctl(request, 0, &buffer, sizeof(buffer));
  co_return Status{};
}

}  // namespace rowan
