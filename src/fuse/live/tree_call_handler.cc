#include "fuse/live/tree_call_handler.h"

#include <linux/capability.h>
#include <sys/random.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "client/jobs/submounts.h"
#include "client/read/granted_paths.h"
#include "fuse/live/node_map.h"
#include "rpc/schema/snapshot_names.h"

namespace rowan {
namespace {

constexpr std::array kRootCapabilities{CAP_CHOWN, CAP_DAC_OVERRIDE, CAP_FOWNER};
// A token must not outlast the caller's access to its directory by much.
constexpr Duration kTokenLifetime = 10s;

}  // namespace

Task<Status> TreeCallHandler::AnswerCall(fuse_req_t request, Target target, TreeCall call) {
  Result<TreeReply> reply = co_await ExecuteCall(request, target, std::move(call));
  const TransactionBuffer buffer =
      EncodeBuffer(reply.ok() ? TreeOutcome{.reply = *std::move(reply)}
                              : TreeOutcome{reply.code(), reply.status().message.substr(0, kMaxTreeReplyBytes)});
  fuse_reply_ioctl(request, 0, &buffer, sizeof(buffer));
  co_return Status{};
}

Task<Result<TreeReply>> TreeCallHandler::ExecuteCall(fuse_req_t request, Target target, TreeCall call) {
  VolumeClient& client = target.client;
  Caller caller(*fuse_req_ctx(request), inspector_, client.volume().is_root_squashed);
  // The shard checks no permission for root.
  const auto has_capability = [&](int capability) { return caller.HasCapability(capability, Attributes()); };
  if (ChangesVolume(call) && caller.user_id() == 0 && !std::ranges::all_of(kRootCapabilities, has_capability)) {
    co_return MakeError(ErrorCode::kNotPermitted, "root needs CAP_CHOWN, CAP_DAC_OVERRIDE and CAP_FOWNER");
  }
  TreeCaller tree_caller{caller.user_id(), caller.group_id(), caller.ListSupplementaryGroups(), caller.is_squashed(),
                         target.mounted_directory};
  const bool is_checked = client.mutation_journal().HasInheritedMutation();
  if (const auto* removal = std::get_if<RemoveCall>(&call); removal != nullptr && !is_checked) {
    target.opened.descriptor = removal->descriptor;
    ROWAN_CO_ASSIGN_OR_RETURN(const auto submounts, inspector_.FindSubmounts(caller.thread_id(), target.opened));
    ROWAN_CO_RETURN_IF_ERROR(CheckNoSubmount(submounts, removal->name));
  } else if (const auto* copy = std::get_if<CopyCall>(&call); copy != nullptr && !is_checked) {
    ROWAN_CO_ASSIGN_OR_RETURN(tree_caller.search_root, RedeemToken(*copy, client.volume().id));
  } else if (const auto* identify = std::get_if<IdentifyCall>(&call)) {
    target.opened.descriptor = identify->descriptor;
  }
  ROWAN_CO_ASSIGN_OR_RETURN(
      TreeReply reply, co_await ExecuteTreeCall(client, std::move(tree_caller), target.directory, std::move(call)));
  if (auto* identity = std::get_if<TreeDirectoryId>(&reply)) {
    ROWAN_CO_ASSIGN_OR_RETURN(identity->token,
                              IssueToken({identity->volume, identity->inode, runtime_.Now(),
                                          inspector_.FindSubmounts(caller.thread_id(), target.opened)}));
    if (target.mounted_directory == kRootInode && !GetBranchTag(target.directory)) {
      identity->root_node = NodeMap(NodeMap::GetVolumeIndex(target.opened.usual_node)).GetNode(kRootInode);
    }
  }
  co_return reply;
}

Result<uint64_t> TreeCallHandler::IssueToken(IdentifiedDirectory directory) {
  // The runtime's generator is predictable from its output.
  uint64_t token = 0;
  if (getrandom(&token, sizeof(token), 0) < 0) return MakeSystemError(errno, "cannot generate a token");
  directories_.Insert(token, std::move(directory));
  return token;
}

Result<InodeId> TreeCallHandler::RedeemToken(const CopyCall& copy, VolumeId volume) {
  const IdentifiedDirectory* const found = directories_.Find(copy.search_root_token);
  if (found == nullptr || found->volume != volume || runtime_.Now() >= found->time + kTokenLifetime) {
    return MakeError(ErrorCode::kStale,
                     "the source was not opened in the destination's mount, or the `rowan` command is older than it");
  }
  const IdentifiedDirectory directory = *found;
  directories_.Erase(copy.search_root_token);
  // `cp -a` would copy what is mounted there, and not what that hides.
  ROWAN_RETURN_IF_ERROR(directory.submounts);
  const std::vector<std::string> names = SplitPath(copy.source.path);
  const std::string first_name = copy.source.base.inode != directory.inode ? ""
                                 : !copy.source.snapshot_name.empty()      ? std::string(kSnapshotListName)
                                 : names.empty()                           ? ""
                                                                           : names.front();
  ROWAN_RETURN_IF_ERROR(CheckNoSubmount(*directory.submounts, first_name));
  return directory.inode;
}

}  // namespace rowan
