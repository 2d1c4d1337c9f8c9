#include "runtime/posix/tls_records.h"

#include <openssl/ssl.h>

#include "runtime/certificates.h"
#include "runtime/posix/openssl_support.h"
#include "runtime/posix/tls_context.h"
#include "unit/runtime/posix_fixture.h"

namespace rowan {
namespace {

using testing::HasSubstr;

constexpr uint64_t kBytesPerKey = 100 * kKiB;

// After a handshake in memory, `records_` takes over the server's end, and OpenSSL keeps the client's.
class TlsRecordsTest : public PosixFixture {
 protected:
  TlsRecordsTest() {
    const Credentials authority = *CreateCertificateAuthority("cluster", 1h);
    const Credentials node = *IssueCertificate(authority, "node", Role::kServer, 1h);
    TlsContext context = *TlsContext::Load({WriteHostFile("ca", authority.certificate_pem),
                                            WriteHostFile("certificate", node.certificate_pem),
                                            WriteHostFile("key", node.private_key_pem)});
    client_.reset(SSL_new(&context.GetCurrent()));
    const OpenSslPointer<SSL, SSL_free> server(SSL_new(&context.GetCurrent()));
    SessionSecrets secrets;
    SSL_set_app_data(server.get(), &secrets);
    BIO_up_ref(to_client_);
    BIO_up_ref(to_server_);
    SSL_set_bio(client_.get(), to_client_, to_server_);
    SSL_set_bio(server.get(), to_server_, to_client_);
    for (int round = 0; round < 2; ++round) {
      SSL_connect(client_.get());
      SSL_accept(server.get());
    }
    ROWAN_CHECK(SSL_is_init_finished(client_.get()) && secrets.server && secrets.client);
    records_ = std::make_unique<TlsRecords>(*secrets.server, *secrets.client, kBytesPerKey);
  }

  // Also returns what the client has written before.
  std::string EncryptAtClient(std::string_view plaintext) {
    SSL_write(client_.get(), plaintext.data(), static_cast<int>(plaintext.size()));
    std::string ciphertext(BIO_pending(to_server_), '\0');
    BIO_read(to_server_, ciphertext.data(), static_cast<int>(ciphertext.size()));
    return ciphertext;
  }

  // Returns what the client decrypts.
  std::string SendToClient(const BufferList& data) {
    std::string buffer(3 * kMaxRecordBytes, '\0');
    for (BufferCursor cursor(data); cursor.remaining_size() > 0;) {
      BIO_write(to_client_, buffer.data(), static_cast<int>(records_->Encrypt(cursor, buffer)));
    }
    std::string plaintext;
    for (size_t size = 0; SSL_read_ex(client_.get(), buffer.data(), buffer.size(), &size) == 1;) {
      plaintext.append(buffer, 0, size);
    }
    return plaintext;
  }

  // Appends to `plaintext_`. The input arrives in steps of `step_size`, which is also the size of each destination.
  Status Decrypt(std::string_view ciphertext, size_t step_size) {
    std::string destination(step_size, '\0');
    for (std::string_view input = ciphertext.substr(0, 0); input.end() != ciphertext.end();) {
      input = ciphertext.substr(input.data() - ciphertext.data(), input.size() + step_size);
      while (records_->CanDecrypt(input)) {
        ROWAN_ASSIGN_OR_RETURN(const size_t size, records_->Decrypt(input, destination));
        plaintext_.append(destination, 0, size);
      }
    }
    return {};
  }

  BIO* to_client_ = BIO_new(BIO_s_mem());
  BIO* to_server_ = BIO_new(BIO_s_mem());
  OpenSslPointer<SSL, SSL_free> client_;
  std::unique_ptr<TlsRecords> records_;
  std::string plaintext_;
};

TEST_F(TlsRecordsTest, OpenSslDecryptsRecordsAcrossKeyUpdates) {
  BufferList data;
  for (const size_t size : {1, 15, 4096, 16383, 16384, 16385, 300'000, 7, 50'000}) {
    data.Append(Buffer::Copy(GenerateBytes(size, size)));
    ASSERT_TRUE(SendToClient(data) == data.Flatten().view()) << size;
  }
}

TEST_F(TlsRecordsTest, DecryptsOpenSslRecordsWithPaddingAndKeyUpdates) {
  for (const size_t step_size : {1, 100, 16384, 16406, 70'000}) {
    const std::string bytes = GenerateBytes(40'000, step_size) + std::string(10, '\0');
    ASSERT_TRUE(Decrypt(EncryptAtClient(bytes), step_size).ok());
    ASSERT_TRUE(std::exchange(plaintext_, {}) == bytes) << step_size;
    ASSERT_EQ(SendToClient(Buffer::Copy("reply")), "reply");
    SSL_set_block_padding(client_.get(), 512);
    ASSERT_EQ(SSL_key_update(client_.get(), SSL_KEY_UPDATE_REQUESTED), 1);
  }
}

TEST_F(TlsRecordsTest, RefusesAReplayedRecordAfterReturningTheFirst) {
  const std::string record = EncryptAtClient("once");
  EXPECT_THAT(Decrypt(record + record, 1000).message, HasSubstr("bad record mac"));
  EXPECT_EQ(plaintext_, "once");
}

TEST_F(TlsRecordsTest, ReportsTheEndOfTheStream) {
  SSL_shutdown(client_.get());
  EXPECT_EQ(Decrypt(EncryptAtClient(""), 1000).message, "closed by the peer");
}

TEST(TlsRecordsDamageTest, AnyChangedByteYieldsNoPlaintext) {
  const TrafficSecret secret{1, 2, 3};
  const BufferList data = Buffer::Copy("content");
  BufferCursor cursor(data);
  std::string record(2 * kMaxRecordBytes, '\0');
  record.resize(TlsRecords(secret, {}, kBytesPerKey).Encrypt(cursor, record));
  for (size_t index = 0; index < record.size(); ++index) {
    // The zeros complete a record whose length has grown.
    std::string damaged = record + std::string(kMaxRecordBytes, '\0');
    damaged[index] ^= 0x10;
    std::string_view input = damaged;
    std::string destination(kMaxRecordBytes, '\0');
    EXPECT_FALSE(TlsRecords({}, secret, kBytesPerKey).Decrypt(input, destination).ok()) << index;
  }
}

}  // namespace
}  // namespace rowan
