#include "runtime/posix/tls_connection.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>

#include "runtime/certificates.h"
#include "runtime/posix/openssl_support.h"

namespace rowan {
namespace {

// Bytes per system call: enough to amortize it, and few enough to stay in the CPU's cache.
constexpr size_t kTransferSize = 256 * kKiB;
// Far below the limit of about 360 GiB per AES-GCM key (RFC 8446, 5.5).
constexpr uint64_t kMaxBytesPerKey = kGiB;
// A TLS 1.3 client finishes its handshake before the server has verified it. The server therefore sends this byte, so
// that a refused certificate fails Connect, and not a request whose outcome would then be unknown.
constexpr char kAcceptanceByte = 1;

// The memory that OpenSSL reads the handshake from and writes it to. It reads no further than its last record.
struct Ciphertext {
  std::string_view input;
  std::string output;
};

int ReadCiphertext(BIO* bio, char* destination, size_t capacity, size_t* count) {
  std::string_view& input = static_cast<Ciphertext*>(BIO_get_data(bio))->input;
  *count = input.copy(destination, capacity);
  input.remove_prefix(*count);
  BIO_clear_retry_flags(bio);
  if (*count == 0) BIO_set_retry_read(bio);
  return *count > 0 ? 1 : 0;
}

int WriteCiphertext(BIO* bio, const char* source, size_t size, size_t* count) {
  static_cast<Ciphertext*>(BIO_get_data(bio))->output.append(source, size);
  *count = size;
  return 1;
}

BIO* CreateBio(Ciphertext& ciphertext) {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "rowan ciphertext");
    BIO_meth_set_read_ex(created, ReadCiphertext);
    BIO_meth_set_write_ex(created, WriteCiphertext);
    BIO_meth_set_ctrl(created, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return created;
  }();
  BIO* bio = BIO_new(method);
  ROWAN_CHECK(bio != nullptr);
  BIO_set_data(bio, &ciphertext);
  return bio;
}

class TlsConnection final : public Connection {
 public:
  TlsConnection(TlsEnvironment& environment, FileDescriptor socket, TlsSide side, Address peer_address)
      : environment_(environment),
        socket_(std::move(socket)),
        watcher_(environment.loop.Watch(socket_.get())),
        side_(side),
        peer_address_(std::move(peer_address)) {}

  Task<Status> CompleteHandshake() override {
    ROWAN_CO_RETURN_IF_ERROR(co_await EstablishSession());
    if (side_ == TlsSide::kAccepting) co_return co_await Write(Buffer::Copy({&kAcceptanceByte, 1}));
    if (peer_.role != Role::kServer) {
      co_return Fail(fmt::format("certificate {:?} has role {}, not server", peer_.name, GetRoleName(peer_.role)));
    }
    char acceptance = 0;
    ROWAN_CO_RETURN_IF_ERROR(co_await Read({&acceptance, 1}));
    co_return acceptance == kAcceptanceByte ? Status() : Fail("the peer is not a Rowan server");
  }

  const PeerIdentity& peer() const override { return peer_; }

  Task<> WaitForInput() override {
    if (!status_.ok() || records_->CanDecrypt(input_)) co_return;
    co_await watcher_->WaitUntilReadable();
    is_readable_ = true;
  }

  Task<Result<size_t>> Read(std::span<char> destination) override {
    if (destination.empty()) co_return size_t{0};
    size_t size = Decrypt(destination);
    // Waiting first saves a call that would usually fail with EAGAIN, and lets other connections run.
    while (size == 0 && status_.ok()) {
      if (!std::exchange(is_readable_, false)) co_await watcher_->WaitUntilReadable();
      Receive(destination.size());
      size = Decrypt(destination);
      RetainInput();
    }
    if (size == 0) co_return status_;
    co_return size;
  }

  Task<Status> Write(BufferList data) override {
    if (std::exchange(is_writing_, true)) co_return Fail("an earlier write was cancelled");
    for (BufferCursor plaintext(data); plaintext.remaining_size() > 0 && status_.ok();) {
      Buffer& shared = environment_.sent_ciphertext;
      if (shared.empty() || shared.IsShared()) shared = Buffer::Allocate(kTransferSize + 2 * kMaxRecordBytes);
      const size_t size = records_->Encrypt(plaintext, shared.mutable_span());
      Buffer output = shared.Slice(0, size);
      while (!TrySend(output)) co_await watcher_->WaitUntilWritable();
      if (environment_.loop.ChargeInlineIo(size)) co_await environment_.loop.Yield();
    }
    is_writing_ = false;
    co_return status_;
  }

 private:
  // Sets `peer_` and `records_`.
  Task<Status> EstablishSession() {
    Ciphertext ciphertext;
    SessionSecrets secrets;
    const OpenSslPointer<SSL, SSL_free> session(SSL_new(&environment_.context.GetCurrent()));
    ROWAN_CHECK(session != nullptr);
    BIO* bio = CreateBio(ciphertext);
    SSL_set_bio(session.get(), bio, bio);
    SSL_set_app_data(session.get(), &secrets);
    const bool is_server = side_ == TlsSide::kAccepting;
    is_server ? SSL_set_accept_state(session.get()) : SSL_set_connect_state(session.get());
    ROWAN_CO_RETURN_IF_ERROR(co_await ExchangeHandshakeMessages(*session, ciphertext));

    Result<PeerIdentity> identity = GetCertificateIdentity(*SSL_get0_peer_certificate(session.get()));
    if (!identity.ok()) co_return Fail(identity.status().message);
    peer_ = *std::move(identity);
    ROWAN_CHECK(secrets.client && secrets.server);
    records_ = std::make_unique<TlsRecords>(is_server ? *secrets.server : *secrets.client,
                                            is_server ? *secrets.client : *secrets.server, kMaxBytesPerKey);
    co_return Status();
  }

  Task<Status> ExchangeHandshakeMessages(SSL& session, Ciphertext& ciphertext) {
    while (status_.ok()) {
      ERR_clear_error();
      ciphertext.input = input_;
      const int result = SSL_do_handshake(&session);
      if (result != 1 && SSL_get_error(&session, result) != SSL_ERROR_WANT_READ) RecordHandshakeError(session);
      input_ = ciphertext.input;
      RetainInput();
      // After an error, it is the alert that tells the peer the cause.
      Buffer output = Buffer::Copy(std::exchange(ciphertext.output, {}));
      while (!TrySend(output)) co_await watcher_->WaitUntilWritable();
      if (result == 1 || !status_.ok()) break;
      co_await watcher_->WaitUntilReadable();
      Receive(kMaxRecordBytes);
    }
    co_return status_;
  }

  // Requires that the input is less than a record. Moves it to the shared buffer and appends to it, so RetainInput must
  // follow before any suspension.
  void Receive(size_t expected_size) {
    Buffer& shared = environment_.received_ciphertext;
    if (shared.empty()) shared = Buffer::Allocate(kTransferSize + kMaxRecordBytes);
    char* const first_byte = shared.mutable_span().data();
    const size_t kept_size = input_.copy(first_byte, kMaxRecordBytes);
    const size_t capacity = std::clamp(expected_size, 2 * kMaxRecordBytes, kTransferSize);
    const ssize_t count = recv(socket_.get(), first_byte + kept_size, capacity, 0);
    if (count == 0) RecordError("closed by the peer");
    if (count < 0 && errno != EAGAIN) RecordError(std::generic_category().message(errno));
    input_ = {first_byte, kept_size + std::max<ssize_t>(count, 0)};
  }

  void RetainInput() {
    retained_input_ = Buffer::Copy(input_);
    input_ = retained_input_.view();
  }

  // Returns 0 after an error, or if the input has no more complete records.
  size_t Decrypt(std::span<char> destination) {
    if (!status_.ok() || !records_->CanDecrypt(input_)) return 0;
    const Result<size_t> size = records_->Decrypt(input_, destination);
    if (!size.ok()) RecordError(size.status().message);
    if (input_.empty()) retained_input_ = {};
    return size.ok() ? *size : 0;
  }

  // Leaves the unsent bytes in `output`. Returns false if the socket is full.
  bool TrySend(Buffer& output) {
    if (output.empty()) return true;
    const ssize_t count = send(socket_.get(), output.data(), output.size(), MSG_NOSIGNAL);
    if (count < 0 && errno != EAGAIN) RecordError(std::generic_category().message(errno));
    const size_t sent_size = std::max<ssize_t>(count, 0);
    output = status_.ok() && sent_size < output.size() ? output.Slice(sent_size, output.size() - sent_size) : Buffer();
    return output.empty();
  }

  void RecordHandshakeError(const SSL& session) {
    if (ERR_peek_error() == 0) return RecordError("closed by the peer");
    const auto verification = SSL_get_verify_result(&session);
    std::string reason = TakeOpenSslError(ErrorCode::kUnavailable, "TLS error").message;
    if (verification != X509_V_OK) reason += fmt::format(" ({})", X509_verify_cert_error_string(verification));
    RecordError(reason);
  }

  void RecordError(std::string_view reason) {
    if (status_.ok()) status_ = MakeError(ErrorCode::kUnavailable, "connection with {}: {}", peer_address_, reason);
  }

  Status Fail(std::string_view reason) {
    RecordError(reason);
    return status_;
  }

  TlsEnvironment& environment_;
  const FileDescriptor socket_;
  const std::unique_ptr<DescriptorWatcher> watcher_;
  const TlsSide side_;
  const Address peer_address_;

  PeerIdentity peer_;
  Status status_;
  std::unique_ptr<TlsRecords> records_;  // Null until the handshake has succeeded.
  std::string_view input_;               // Received ciphertext.
  Buffer retained_input_;                // Owns `input_` across suspensions.
  bool is_writing_ = false;
  bool is_readable_ = false;
};

}  // namespace

std::unique_ptr<Connection> CreateTlsConnection(TlsEnvironment& environment, FileDescriptor socket, TlsSide side,
                                                Address peer_address) {
  return std::make_unique<TlsConnection>(environment, std::move(socket), side, std::move(peer_address));
}

}  // namespace rowan
