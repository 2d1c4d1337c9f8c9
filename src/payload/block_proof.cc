#include "payload/block_proof.h"

#include <openssl/ec.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/sha.h>
#include <openssl/x509.h>

#include "base/checksum.h"
#include "runtime/posix/openssl_support.h"

namespace rowan {
namespace {

constexpr size_t kDigestBytes = SHA256_DIGEST_LENGTH;
// The longest DER encoding. A shorter one is padded with zeros.
constexpr size_t kSignatureBytes = 72;
// A tag, and the length of the rest.
constexpr size_t kDerHeaderBytes = 2;
constexpr size_t kMaxSignedDigestCount = 16 * 1024;

using KeyContext = OpenSslPointer<EVP_PKEY_CTX, EVP_PKEY_CTX_free>;

const unsigned char* GetBytes(std::string_view text) { return reinterpret_cast<const unsigned char*>(text.data()); }
unsigned char* GetMutableBytes(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

std::string ComputeDigest(std::string_view bytes) {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  std::string digest(kDigestBytes, '\0');
  ROWAN_CHECK(EVP_Digest(bytes.data(), bytes.size(), GetMutableBytes(digest), nullptr, algorithm, nullptr) == 1);
  return digest;
}

// Empty if `digests` has fewer.
std::string_view GetDigest(std::string_view digests, size_t index) {
  return index < digests.size() / kDigestBytes ? digests.substr(index * kDigestBytes, kDigestBytes) : "";
}

bool ContainsDigest(std::string_view digests, std::string_view digest) {
  for (size_t index = 0; index < digests.size() / kDigestBytes; ++index) {
    if (GetDigest(digests, index) == digest) return true;
  }
  return false;
}

}  // namespace

std::string ComputePageDigests(const BufferList& data) {
  std::string digests;
  for (size_t offset = 0; offset < data.size(); offset += kSharedPageBytes) {
    digests += ComputeDigest(data.Slice(offset, std::min(kSharedPageBytes, data.size() - offset)).Flatten().view());
  }
  return digests;
}

std::string ComputeBlockDigest(const SharedBlockId& block, std::string_view page_digests) {
  return ComputeDigest(EncodeToString(block).append(page_digests));
}

uint64_t ComputeKeyId(std::string_view public_key) { return ComputeChecksum(public_key) | uint64_t{1} << 63; }

ProofSigner::ProofSigner() : key_(EVP_EC_gen("P-256"), EVP_PKEY_free) {
  ROWAN_CHECK(key_ != nullptr);
  public_key_.resize(i2d_PUBKEY(key_.get(), nullptr));
  unsigned char* output = GetMutableBytes(public_key_);
  ROWAN_CHECK(i2d_PUBKEY(key_.get(), &output) > 0);
}

std::string ProofSigner::SignDigests(std::string_view block_digests) const {
  const std::string digest = ComputeDigest(block_digests);
  const KeyContext context(EVP_PKEY_CTX_new(key_.get(), nullptr));
  std::string signature(kSignatureBytes, '\0');
  size_t size = signature.size();
  ROWAN_CHECK(context && EVP_PKEY_sign_init(context.get()) == 1 &&
              EVP_PKEY_sign(context.get(), GetMutableBytes(signature), &size, GetBytes(digest), digest.size()) == 1);
  return signature;
}

ProofVerifier::ProofVerifier(std::string_view public_key) : signed_digests_(kMaxSignedDigestCount) {
  const unsigned char* input = GetBytes(public_key);
  const OpenSslPointer<EVP_PKEY, EVP_PKEY_free> key(d2i_PUBKEY(nullptr, &input, std::ssize(public_key)));
  if (key) context_.reset(EVP_PKEY_CTX_new(key.get(), nullptr), EVP_PKEY_CTX_free);
  if (context_ && EVP_PKEY_verify_init(context_.get()) != 1) context_.reset();
  ERR_clear_error();
}

bool ProofVerifier::VerifyPages(const SharedBlockId& block, PageMask pages, const ProvenPages& response) {
  const BlockProof& proof = response.proof;
  std::string expected_digests;
  for (PageMask remaining = pages; remaining != 0; remaining &= remaining - 1) {
    expected_digests += GetDigest(proof.page_digests, std::countr_zero(remaining));
  }
  return response.data.size() == block.CountBytes(pages) && ComputePageDigests(response.data) == expected_digests &&
         ContainsDigest(proof.block_digests, ComputeBlockDigest(block, proof.page_digests)) && VerifySignature(proof);
}

bool ProofVerifier::VerifySignature(const BlockProof& proof) {
  const std::string digest = ComputeDigest(proof.block_digests);
  if (signed_digests_.Find(digest) != nullptr) return true;
  if (context_ == nullptr || proof.signature.size() != kSignatureBytes) return false;
  const unsigned char* signature = GetBytes(proof.signature);
  const size_t size = std::min(kDerHeaderBytes + signature[1], kSignatureBytes);
  if (EVP_PKEY_verify(context_.get(), signature, size, GetBytes(digest), digest.size()) != 1) {
    ERR_clear_error();  // The TLS connections of this thread use the same queue.
    return false;
  }
  signed_digests_.Insert(digest, {});
  return true;
}

}  // namespace rowan
