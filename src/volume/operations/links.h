// The steps of which the operations on directory entries consist. They are in namespace_operations.cc.
#pragma once

#include "volume/operations/operations.h"

namespace rowan::volume {

// A name in a directory, whether or not it exists.
struct Link {
  std::string_view name;
  Cached<Inode>* directory = nullptr;
  Cached<Entry>* entry = nullptr;
  Cached<Inode>* target = nullptr;                                          // Null if the name is absent.
  Version directory_version = directory->value.attributes.content_version;  // Before the operation.

  bool IsDirectory() const { return target != nullptr && target->value.IsDirectory(); }
};

Result<Link> ResolveLink(LiveVolume& volume, InodeId directory_id, std::string_view name);
Status CheckExists(const Link& link);
Status CheckCreatable(const Link& link);
// Points `link` at `target`, or removes it if `target` is null. Link counts change only for "..".
void SetLinkTarget(const OperationContext& context, const Link& link, Cached<Inode>* target);
// Call it after SetLinkTarget has removed a name of `inode`. Each last link needs a version of its own.
void DropLink(const OperationContext& context, Cached<Inode>& inode);
// The inode `id` must not exist. The caller saves it.
Cached<Inode>& InitializeInode(const OperationContext& context, InodeId id, uint32_t mode, uint32_t user_id,
                               uint32_t group_id);

}  // namespace rowan::volume
