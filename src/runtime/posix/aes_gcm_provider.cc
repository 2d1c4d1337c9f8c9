#include "runtime/posix/aes_gcm_provider.h"

#ifdef ROWAN_HAS_IPSEC_MB

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <string_view>

namespace rowan {
namespace {

constexpr size_t kKeyBytes = 16;
constexpr size_t kNonceBytes = 12;
constexpr size_t kTagBytes = 16;

// Only its table of stateless functions is used, so all threads share it.
IMB_MGR* manager = nullptr;

struct CipherContext {
  // A nonce serves one message: only kHasNonce leads to kInMessage.
  enum class State : uint8_t { kNeedsNonce, kHasNonce, kInMessage };

  gcm_key_data key;
  gcm_context_data message;
  std::array<uint8_t, kNonceBytes> nonce;
  std::array<uint8_t, kTagBytes> tag;
  State state = State::kNeedsNonce;
  bool has_key = false;
  bool has_tag = false;
  bool is_encrypting = false;
};

void* CreateContext(void* /*provider*/) { return new CipherContext(); }

void DestroyContext(CipherContext* context) {
  OPENSSL_cleanse(context, sizeof(*context));
  delete context;
}

int GetContextParameters(CipherContext* context, OSSL_PARAM* parameters) {
  for (OSSL_PARAM* parameter = parameters; parameter != nullptr && parameter->key != nullptr; ++parameter) {
    const std::string_view name = parameter->key;
    if (name == OSSL_CIPHER_PARAM_IVLEN && OSSL_PARAM_set_size_t(parameter, kNonceBytes) != 1) return 0;
    if (name == OSSL_CIPHER_PARAM_KEYLEN && OSSL_PARAM_set_size_t(parameter, kKeyBytes) != 1) return 0;
    if (name == OSSL_CIPHER_PARAM_AEAD_TAG &&
        (!context->is_encrypting || !context->has_tag ||
         OSSL_PARAM_set_octet_string(parameter, context->tag.data(), kTagBytes) != 1)) {
      return 0;
    }
  }
  return 1;
}

int SetContextParameters(CipherContext* context, const OSSL_PARAM* parameters) {
  for (const OSSL_PARAM* parameter = parameters; parameter != nullptr && parameter->key != nullptr; ++parameter) {
    const std::string_view name = parameter->key;
    if (size_t size = 0; name == OSSL_CIPHER_PARAM_IVLEN) {
      if (OSSL_PARAM_get_size_t(parameter, &size) != 1 || size != kNonceBytes) return 0;
    } else if (name == OSSL_CIPHER_PARAM_AEAD_TAG) {
      if (context->is_encrypting || parameter->data == nullptr || parameter->data_size != kTagBytes) return 0;
      std::copy_n(static_cast<const uint8_t*>(parameter->data), kTagBytes, context->tag.begin());
      context->has_tag = true;
    }
  }
  return 1;
}

template <bool kIsEncrypting>
int Initialize(CipherContext* context, const uint8_t* key, size_t key_size, const uint8_t* nonce, size_t nonce_size,
               const OSSL_PARAM* parameters) {
  if ((key != nullptr && key_size != kKeyBytes) || (nonce != nullptr && nonce_size != kNonceBytes)) return 0;
  context->is_encrypting = kIsEncrypting;
  context->has_tag = false;
  context->state = nonce == nullptr ? CipherContext::State::kNeedsNonce : CipherContext::State::kHasNonce;
  if (nonce != nullptr) std::copy_n(nonce, kNonceBytes, context->nonce.begin());
  if (key != nullptr) IMB_AES128_GCM_PRE(manager, key, &context->key);
  context->has_key |= key != nullptr;
  return SetContextParameters(context, parameters);
}

// Without `output`, `input` is the additional data, which starts the message.
int Update(CipherContext* context, uint8_t* output, size_t* output_size, size_t capacity, const uint8_t* input,
           size_t size) {
  *output_size = size;
  if (output == nullptr) {
    if (!context->has_key || context->state != CipherContext::State::kHasNonce) return 0;
    IMB_AES128_GCM_INIT(manager, &context->key, &context->message, context->nonce.data(), input, size);
    context->state = CipherContext::State::kInMessage;
    return 1;
  }
  if (context->state != CipherContext::State::kInMessage || capacity < size) return 0;
  if (context->is_encrypting) {
    IMB_AES128_GCM_ENC_UPDATE(manager, &context->key, &context->message, output, input, size);
  } else {
    IMB_AES128_GCM_DEC_UPDATE(manager, &context->key, &context->message, output, input, size);
  }
  return 1;
}

int Finalize(CipherContext* context, uint8_t* /*output*/, size_t* output_size, size_t /*capacity*/) {
  *output_size = 0;
  if (context->state != CipherContext::State::kInMessage) return 0;
  context->state = CipherContext::State::kNeedsNonce;
  if (context->is_encrypting) {
    IMB_AES128_GCM_ENC_FINALIZE(manager, &context->key, &context->message, context->tag.data(), kTagBytes);
    context->has_tag = true;
    return 1;
  }
  std::array<uint8_t, kTagBytes> tag{};
  IMB_AES128_GCM_DEC_FINALIZE(manager, &context->key, &context->message, tag.data(), kTagBytes);
  return context->has_tag && CRYPTO_memcmp(tag.data(), context->tag.data(), kTagBytes) == 0 ? 1 : 0;
}

int GetCipherParameters(OSSL_PARAM* parameters) {
  constexpr std::pair<const char*, size_t> kValues[] = {{OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
                                                        {OSSL_CIPHER_PARAM_AEAD, 1},
                                                        {OSSL_CIPHER_PARAM_CUSTOM_IV, 1},
                                                        {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
                                                        {OSSL_CIPHER_PARAM_KEYLEN, kKeyBytes},
                                                        {OSSL_CIPHER_PARAM_IVLEN, kNonceBytes}};
  return std::ranges::all_of(kValues, [&](const auto& value) {
    OSSL_PARAM* parameter = OSSL_PARAM_locate(parameters, value.first);
    return parameter == nullptr || OSSL_PARAM_set_size_t(parameter, value.second) == 1;
  });
}

OSSL_DISPATCH MakeDispatch(int function_id, auto* function) {
  return {function_id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* ListAlgorithms(void* /*provider*/, int operation_id, int* forbids_caching) {
  static const OSSL_DISPATCH functions[] = {MakeDispatch(OSSL_FUNC_CIPHER_NEWCTX, CreateContext),
                                            MakeDispatch(OSSL_FUNC_CIPHER_FREECTX, DestroyContext),
                                            MakeDispatch(OSSL_FUNC_CIPHER_ENCRYPT_INIT, Initialize<true>),
                                            MakeDispatch(OSSL_FUNC_CIPHER_DECRYPT_INIT, Initialize<false>),
                                            MakeDispatch(OSSL_FUNC_CIPHER_UPDATE, Update),
                                            MakeDispatch(OSSL_FUNC_CIPHER_FINAL, Finalize),
                                            MakeDispatch(OSSL_FUNC_CIPHER_GET_PARAMS, GetCipherParameters),
                                            MakeDispatch(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, GetContextParameters),
                                            MakeDispatch(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, SetContextParameters),
                                            {}};
  static const OSSL_ALGORITHM algorithms[] = {{"AES-128-GCM:id-aes128-GCM", "provider=rowan", functions}, {}};
  *forbids_caching = 0;
  return operation_id == OSSL_OP_CIPHER ? algorithms : nullptr;
}

int InitializeProvider(const OSSL_CORE_HANDLE*, const OSSL_DISPATCH*, const OSSL_DISPATCH** functions, void** context) {
  static const OSSL_DISPATCH provider_functions[] = {MakeDispatch(OSSL_FUNC_PROVIDER_QUERY_OPERATION, ListAlgorithms),
                                                     {}};
  *functions = provider_functions;
  *context = manager;
  return 1;
}

bool LoadProvider() {
  manager = alloc_mb_mgr(0);
  if (manager == nullptr) return false;
  IMB_ARCH architecture = IMB_ARCH_NONE;
  init_mb_mgr_auto(manager, &architecture);
  if (architecture < IMB_ARCH_AVX2 || imb_get_errno(manager) != 0) return false;
  static const OSSL_PROVIDER* const provider = OSSL_PROVIDER_add_builtin(nullptr, "rowan", InitializeProvider) == 1
                                                   ? OSSL_PROVIDER_try_load(nullptr, "rowan", /*retain_fallbacks=*/1)
                                                   : nullptr;
  return provider != nullptr;
}

}  // namespace

const char* LoadAesGcmProvider() {
  static const bool is_loaded = LoadProvider();
  return is_loaded ? "?provider=rowan" : nullptr;
}

}  // namespace rowan

#else

const char* rowan::LoadAesGcmProvider() { return nullptr; }

#endif
