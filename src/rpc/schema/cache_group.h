// How the hosts of a channel share its content (I20). A site assigns its hosts to cache groups. Each block has an owner
// in the group, which fetches it from that site with a proof, and passes both to the members that ask.
#pragma once

#include <algorithm>
#include <bit>
#include <string>
#include <vector>

#include "rpc/method.h"
#include "rpc/schema/file_types.h"

namespace rowan {

inline constexpr uint64_t kSharedBlockBytes = 128 * kKiB;
// The unit of verification, and so of transfers.
inline constexpr uint64_t kSharedPageBytes = 4 * kKiB;

// Bit N selects page N of a block.
using PageMask = uint32_t;

// The pages that overlap `range`, which is not empty and is relative to the block that contains it.
inline PageMask GetPageMask(ByteRange range) {
  const uint64_t last_page = (range.offset + range.length - 1) / kSharedPageBytes;
  return static_cast<PageMask>((uint64_t{2} << last_page) - (uint64_t{1} << range.offset / kSharedPageBytes));
}

// Names one block of immutable content, whichever releases have it.
struct SharedBlockId {
  VolumeId volume;
  // These four are the file's Attributes.
  InodeId inode;
  Version content_version;
  WallTime change_time{};
  uint64_t file_size = 0;
  uint64_t index = 0;

  bool operator==(const SharedBlockId&) const = default;

  // Fails unless the file has this block, and `pages` is a nonempty set of its pages. The other functions require that.
  Status CheckPages(PageMask pages) const {
    const bool exists = file_size > 0 && index <= (file_size - 1) / kSharedBlockBytes;
    if (exists && pages != 0 && (pages & ~GetAllPages()) == 0) return {};
    return MakeError(ErrorCode::kInvalidArgument, "block {} of a file of {} bytes does not have the pages {:#x}", index,
                     file_size, pages);
  }
  uint64_t GetOffset() const { return index * kSharedBlockBytes; }
  uint64_t GetLength() const { return std::min(kSharedBlockBytes, file_size - GetOffset()); }
  PageMask GetAllPages() const { return GetPageMask({0, GetLength()}); }
  // The file's last page may be short.
  uint64_t CountBytes(PageMask pages) const {
    const uint64_t end_offset = std::bit_width(pages) * kSharedPageBytes;
    return std::popcount(pages) * kSharedPageBytes - (end_offset - std::min(end_offset, GetLength()));
  }

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const SharedBlockId& block) {
    return Hash::combine(std::move(hash), block.volume, block.inode, block.content_version, block.index);
  }
};

// A site's statement of a block's content (payload/block_proof.h). Digests are SHA-256, and are concatenated.
struct BlockProof {
  std::string page_digests;
  // Of this block, and of the others that the site has signed together with it.
  std::string block_digests;
  std::string signature;  // Of `block_digests`.
};

struct CacheGroupMember {
  Address address;  // Unique in its group.
  // Equal for the hosts of one network namespace.
  uint64_t namespace_id = 0;
  // Of the certificate that the site has seen.
  std::string name;
  Role role = Role::kClient;

  bool operator==(const CacheGroupMember&) const = default;
};

struct CacheGroupAssignment {
  // With the caller. The site has just checked the grant and the certificate of each.
  std::vector<CacheGroupMember> members;
  // Verifies the site's proofs. It changes when the site restarts.
  std::string public_key;
  // In all groups of the site.
  uint64_t site_member_count = 0;
  // The size of Topology::revoked_certificate_serials.
  uint64_t revocation_count = 0;
};

// Joins a group, or renews the membership. kUnavailable while the site cannot reach the catalog.
struct JoinCacheGroupRequest {
  static constexpr Method kMethod{620, "JoinCacheGroup", Role::kClient};
  using Response = CacheGroupAssignment;
  static constexpr Duration kMaxRenewalInterval = 4s;

  std::string channel;
  Address address;
  uint64_t namespace_id = 0;
};

struct ProvenPages {
  BufferList data;  // The requested pages, concatenated.
  BlockProof proof;
};

// From an owner to its site. It fails unless a release of `channel` has the view, and the view has `block`.
struct ReadProvenPagesRequest {
  static constexpr Method kMethod{621, "ReadProvenPages", Role::kClient, MethodKind::kHostIo};
  using Response = ProvenPages;

  std::string channel;
  Version snapshot;  // With `block.volume`, the view.
  SharedBlockId block;
  PageMask pages = 0;
  bool needs_proof = false;
  // As in CacheGroupCaller. kUnavailable if the site has another key, with which no member could verify the proof.
  uint64_t key_id = 0;

  size_t GetMaxReplySize() const { return std::popcount(pages) * kSharedPageBytes; }
};

// Who asks another member.
struct CacheGroupCaller {
  uint64_t member_id = 0;  // The checksum of CacheGroupMember::address.
  uint64_t key_id = 0;     // ComputeKeyId of CacheGroupAssignment::public_key.
};

// Succeeds if the member would serve `caller`.
struct ProbeMemberRequest {
  static constexpr Method kMethod{622, "ProbeMember", Role::kClient};
  using Response = Empty;

  CacheGroupCaller caller;
};

struct SharedPages {
  // Has no data if the owner lacks the pages, and has declined or failed to fetch them in time.
  ProvenPages pages;
  // What the site has sent because of this request.
  uint64_t fetched_bytes = 0;
  // The owner has waited for the site, which explains a late response.
  bool has_waited = false;
  // There is no data because of the site's queue, which asking the site would only lengthen.
  bool is_site_busy = false;
};

// From a member to the owner of `block`.
struct ReadSharedPagesRequest {
  static constexpr Method kMethod{623, "ReadSharedPages", Role::kClient};
  using Response = SharedPages;
  // The owner answers after this long at the latest.
  static constexpr Duration kMaxWait = 600ms;

  CacheGroupCaller caller;
  Version snapshot;
  SharedBlockId block;
  PageMask pages = 0;
  bool is_guess = false;  // No reader waits for it.
  // The caller has another source, and does not want to wait for a site that queues.
  bool accepts_redirect = false;

  size_t GetMaxReplySize() const { return std::popcount(pages) * kSharedPageBytes; }
};

}  // namespace rowan
