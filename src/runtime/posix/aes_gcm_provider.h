// An OpenSSL provider that forwards AES-128-GCM to Intel's multi-buffer library, which is 1.2 (AVX2) to 4 (AVX-512)
// times as fast as OpenSSL 3.0's own code (journal/tls-cipher.md). The TLS protocol stays entirely in OpenSSL.
#pragma once

namespace rowan {

// Loads the provider once, and returns the property query that prefers it. Returns null, which selects OpenSSL's own
// cipher, if the build or the processor has nothing faster. The provider supports only what TLS 1.3 records need:
// 12-byte nonces, 16-byte tags, and one piece of additional data before the payload.
const char* LoadAesGcmProvider();

}  // namespace rowan
