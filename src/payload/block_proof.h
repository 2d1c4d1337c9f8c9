// The signatures with which a site lets hosts verify the blocks that they get from each other (I20).
//
// A block's digest covers its id and the digests of its pages, so any of its pages can be verified alone. A site signs
// the digests of several blocks at once, with ECDSA P-256, because verifying a signature costs as much as hashing a
// block. Keys and nonces come from OpenSSL and not from Runtime. Their encodings have fixed sizes, so they change no
// event of a simulation.
#pragma once

#include <memory>

#include "base/lru_cache.h"
#include "rpc/schema/cache_group.h"

struct evp_pkey_ctx_st;
struct evp_pkey_st;

namespace rowan {

// `data` consists of whole pages, except at the end of a file.
std::string ComputePageDigests(const BufferList& data);
std::string ComputeBlockDigest(const SharedBlockId& block, std::string_view page_digests);
// Its top bit is set, so that the ids of all keys are varints of one size.
uint64_t ComputeKeyId(std::string_view public_key);

// Has a new key, which exists only in memory. Any thread may use it.
class ProofSigner {
 public:
  ProofSigner();

  const std::string& public_key() const { return public_key_; }
  std::string SignDigests(std::string_view block_digests) const;

 private:
  std::shared_ptr<evp_pkey_st> key_;
  std::string public_key_;
};

class ProofVerifier {
 public:
  // If `public_key` is malformed, no proof is valid.
  explicit ProofVerifier(std::string_view public_key);

  // Whether `response`, which may be anything, proves that its data is `pages` of `block`.
  bool VerifyPages(const SharedBlockId& block, PageMask pages, const ProvenPages& response);

 private:
  bool VerifySignature(const BlockProof& proof);

  // Null if the key is malformed. It is reused, because creating one searches OpenSSL's providers.
  std::shared_ptr<evp_pkey_ctx_st> context_;
  // The digests of the BlockProof::block_digests that have had a valid signature.
  LruCache<std::string, Empty> signed_digests_;
};

}  // namespace rowan
