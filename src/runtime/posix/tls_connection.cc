#include "runtime/posix/tls_connection.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>

#include "runtime/certificates.h"
#include "runtime/posix/openssl_support.h"

namespace rowan {
namespace {

constexpr size_t kRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;
// Bytes per system call: enough to amortize it, and few enough to stay in the CPU's cache.
constexpr size_t kTransferSize = 256 * kKiB;
// Far below the limit of about 360 GiB per AES-GCM key (RFC 8446, 5.5), which OpenSSL 3.0 does not enforce.
constexpr uint64_t kMaxBytesPerKey = kGiB;
// A TLS 1.3 client finishes its handshake before the server has verified it. The server therefore sends this byte, so
// that a refused certificate fails Connect, and not a request whose outcome would then be unknown.
constexpr char kAcceptanceByte = 1;

// The memory that OpenSSL reads records from and writes records to.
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

// Whether the OpenSSL `error` is an alert with which the peer refuses this end's certificate. It omits bad_certificate,
// the alert for a certificate that is not valid yet, because the peer's clock may be about to be set.
bool IsCertificateAlert(unsigned long error) {
  const int alert = ERR_GET_REASON(error) - SSL_AD_REASON_OFFSET;
  return alert == SSL_AD_UNKNOWN_CA || alert == SSL_AD_DECRYPT_ERROR || alert == SSL_AD_CERTIFICATE_EXPIRED ||
         alert == SSL_AD_UNSUPPORTED_CERTIFICATE;
}

// Cuts a BufferList into full records.
class RecordSplitter {
 public:
  explicit RecordSplitter(const BufferList& data) : buffers_(data.buffers()) {}

  bool is_finished() const { return buffers_.empty(); }

  // The result points into `scratch` if the record spans several buffers.
  std::string_view TakeRecord(std::string& scratch) {
    const std::string_view first_part = TakeBytes(kRecordSize);
    if (first_part.size() == kRecordSize || is_finished()) return first_part;
    scratch = first_part;
    while (scratch.size() < kRecordSize && !is_finished()) scratch += TakeBytes(kRecordSize - scratch.size());
    return scratch;
  }

 private:
  std::string_view TakeBytes(size_t max_size) {
    const std::string_view bytes = buffers_.front().view().substr(offset_, max_size);
    offset_ += bytes.size();
    if (offset_ == buffers_.front().size()) {
      buffers_ = buffers_.subspan(1);
      offset_ = 0;
    }
    return bytes;
  }

  std::span<const Buffer> buffers_;
  size_t offset_ = 0;
};

class TlsConnection final : public Connection {
 public:
  TlsConnection(TlsEnvironment& environment, FileDescriptor socket, TlsSide side, Address peer_address,
                Role server_role)
      : environment_(&environment),
        socket_(std::move(socket)),
        watcher_(environment.loop.Watch(socket_.get())),
        side_(side),
        server_role_(server_role),
        peer_address_(std::move(peer_address)),
        session_(SSL_new(&environment.context.GetCurrent())) {
    ROWAN_CHECK(session_ != nullptr);
    BIO* bio = CreateBio(ciphertext_);
    SSL_set_bio(session_.get(), bio, bio);
    side == TlsSide::kAccepting ? SSL_set_accept_state(session_.get()) : SSL_set_connect_state(session_.get());
  }

  Task<Status> CompleteHandshake() override {
    ROWAN_CO_RETURN_IF_ERROR(co_await ExchangeHandshakeMessages());
    Result<PeerIdentity> identity = GetCertificateIdentity(*SSL_get0_peer_certificate(session_.get()));
    if (!identity.ok()) co_return Fail(identity.status().message);
    peer_ = *std::move(identity);
    const Result<WallTime> expiry_time = GetCertificateExpiryTime(*SSL_get0_peer_certificate(session_.get()));
    if (!expiry_time.ok()) co_return Fail(expiry_time.status().message);
    peer_expiry_time_ = *expiry_time;
    if (side_ == TlsSide::kAccepting) co_return co_await Write(Buffer::Copy({&kAcceptanceByte, 1}));
    if (peer_.role != server_role_) {
      co_return Fail(fmt::format("certificate {:?} has role {}, not {}", peer_.name, GetRoleName(peer_.role),
                                 GetRoleName(server_role_)));
    }
    char acceptance = 0;
    ROWAN_CO_RETURN_IF_ERROR(co_await Read({&acceptance, 1}));
    co_return acceptance == kAcceptanceByte ? Status() : Fail("the peer is not a Rowan server");
  }

  const PeerIdentity& peer() const override { return peer_; }
  WallTime GetPeerExpiryTime() const override { return peer_expiry_time_; }

  bool HasUnacknowledgedData() const override {
    int byte_count = 0;
    return ioctl(socket_.get(), SIOCOUTQ, &byte_count) != 0 || byte_count > 0;
  }

  SegmentCounts GetSegmentCounts() const override {
    tcp_info info{};  // Linux before 5.4 leaves tcpi_rcv_ooopack at 0.
    socklen_t info_size = sizeof(info);
    if (getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &info, &info_size) != 0) return {};
    // A busy peer's delayed acknowledgement causes a needless retransmission, which it reports as a duplicate. So the
    // count falls again after a round trip.
    return {info.tcpi_data_segs_in + info.tcpi_data_segs_out,
            info.tcpi_total_retrans - info.tcpi_dsack_dups + info.tcpi_rcv_ooopack};
  }

  SendProgress GetSendProgress() override {
    // An idle connection costs no system call.
    if (!std::exchange(has_sent_, false) && progress_.acknowledged_bytes == progress_.written_bytes) return progress_;
    tcp_info info{};
    socklen_t info_size = sizeof(info);
    int queued_bytes = 0;
    if (getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &info, &info_size) == 0 &&
        ioctl(socket_.get(), SIOCOUTQ, &queued_bytes) == 0) {
      // An acknowledgement between the two calls makes the sum too small.
      progress_ = {std::max<uint64_t>(progress_.written_bytes, info.tcpi_bytes_acked + queued_bytes),
                   info.tcpi_bytes_acked, info.tcpi_snd_mss, info.tcpi_min_rtt * 1us};
    }
    return progress_;
  }

  Task<> WaitForInput() override {
    if (!status_.ok() || !ciphertext_.input.empty() || SSL_pending(session_.get()) > 0) co_return;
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
    for (RecordSplitter records(data); !records.is_finished() && status_.ok();) {
      const size_t size = Encrypt(records);
      while (!TrySendOutput()) co_await watcher_->WaitUntilWritable();
      if (environment_->loop.ChargeInlineIo(size)) co_await environment_->loop.Yield();
    }
    is_writing_ = false;
    co_return status_;
  }

  void Detach() override {
    watcher_.reset();
    environment_ = nullptr;
  }

  void Attach(Network& network) override {
    environment_ = &static_cast<TlsNetwork&>(network).environment();
    watcher_ = environment_->loop.Watch(socket_.get());
  }

 private:
  Task<Status> ExchangeHandshakeMessages() {
    while (status_.ok()) {
      ERR_clear_error();
      const bool is_finished = CheckResult(SSL_do_handshake(session_.get()));
      RetainInput();
      while (!TrySendOutput()) co_await watcher_->WaitUntilWritable();
      if (is_finished || !status_.ok()) break;
      co_await watcher_->WaitUntilReadable();
      Receive(kRecordSize);
    }
    co_return status_;
  }

  // Requires empty input. Receives into the shared buffer, so RetainInput must follow before any suspension.
  void Receive(size_t expected_size) {
    Buffer& shared = environment_->received_ciphertext;
    if (shared.empty()) shared = Buffer::Allocate(kTransferSize);
    const size_t capacity = std::clamp(expected_size, 2 * kRecordSize, kTransferSize);
    const ssize_t count = recv(socket_.get(), shared.mutable_span().data(), capacity, 0);
    if (count > 0) ciphertext_.input = shared.view().substr(0, count);
    if (count == 0) RecordError("closed by the peer");
    if (count < 0 && errno != EAGAIN) RecordError(std::generic_category().message(errno));
  }

  void RetainInput() {
    retained_input_ = Buffer::Copy(ciphertext_.input);
    ciphertext_.input = retained_input_.view();
  }

  // Returns 0 after an error, or once all input has been consumed.
  size_t Decrypt(std::span<char> destination) {
    size_t size = 0;
    while (status_.ok() && size < destination.size() &&
           (!ciphertext_.input.empty() || SSL_pending(session_.get()) > 0)) {
      size_t count = 0;
      if (size == 0) ERR_clear_error();
      if (CheckResult(SSL_read_ex(session_.get(), destination.data() + size, destination.size() - size, &count))) {
        size += count;
      }
    }
    if (ciphertext_.input.empty()) retained_input_ = {};
    return size;
  }

  // Returns the number of bytes that it added to the output.
  size_t Encrypt(RecordSplitter& records) {
    std::string& output = ciphertext_.output;
    if (output.empty()) output.swap(environment_->spare_output);
    if (bytes_under_key_ >= kMaxBytesPerKey && SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
      bytes_under_key_ = 0;
    }
    while (status_.ok() && !records.is_finished() && output.size() < kTransferSize) {
      const std::string_view record = records.TakeRecord(environment_->coalesced_plaintext);
      if (SSL_write(session_.get(), record.data(), static_cast<int>(record.size())) <= 0) RecordTlsError();
    }
    bytes_under_key_ += output.size();
    return output.size();
  }

  // Returns false if the socket is full.
  bool TrySendOutput() {
    std::string& output = ciphertext_.output;
    if (sent_size_ < output.size()) {
      const ssize_t count = send(socket_.get(), output.data() + sent_size_, output.size() - sent_size_, MSG_NOSIGNAL);
      if (count < 0 && errno != EAGAIN) RecordError(std::generic_category().message(errno));
      if (count > 0) sent_size_ += count;
      has_sent_ = true;
      if (status_.ok() && sent_size_ < output.size()) return false;
    }
    sent_size_ = 0;
    output.clear();
    if (output.capacity() > environment_->spare_output.capacity()) output.swap(environment_->spare_output);
    output.shrink_to_fit();
    return true;
  }

  // Returns whether an OpenSSL call succeeded, and records any failure but a lack of input. The thread's error queue
  // must have been empty before the call.
  bool CheckResult(int result) {
    if (result != 1 && SSL_get_error(session_.get(), result) != SSL_ERROR_WANT_READ) RecordTlsError();
    return result == 1;
  }

  void RecordTlsError() {
    if (ERR_peek_error() == 0) return RecordError("closed by the peer");
    const auto verification = SSL_get_verify_result(session_.get());
    const bool is_rejected = IsCertificateAlert(ERR_peek_error());
    const bool is_refusal = is_rejected || (verification != X509_V_OK && verification != X509_V_ERR_CERT_NOT_YET_VALID);
    std::string reason = TakeOpenSslError(ErrorCode::kUnavailable, "TLS error").message;
    if (is_rejected) reason += " (peer rejects this certificate)";
    if (verification != X509_V_OK) reason += fmt::format(" ({})", X509_verify_cert_error_string(verification));
    RecordError(reason, is_refusal ? ErrorCode::kPermissionDenied : ErrorCode::kUnavailable);
    TrySendOutput();  // The alert tells the peer the cause.
  }

  void RecordError(std::string_view reason, ErrorCode code = ErrorCode::kUnavailable) {
    if (status_.ok()) status_ = MakeError(code, "connection with {}: {}", peer_address_, reason);
  }

  Status Fail(std::string_view reason) {
    RecordError(reason);
    return status_;
  }

  // It and `watcher_` are null between Detach and Attach.
  TlsEnvironment* environment_;
  const FileDescriptor socket_;
  std::unique_ptr<DescriptorWatcher> watcher_;
  const TlsSide side_;
  const Role server_role_;
  const Address peer_address_;
  Ciphertext ciphertext_;
  const OpenSslPointer<SSL, SSL_free> session_;

  PeerIdentity peer_;
  WallTime peer_expiry_time_ = WallTime::max();
  Status status_;
  Buffer retained_input_;  // Owns ciphertext_.input across suspensions.
  size_t sent_size_ = 0;   // Of ciphertext_.output.
  uint64_t bytes_under_key_ = 0;
  SendProgress progress_;
  bool has_sent_ = false;  // Since `progress_` was measured.
  bool is_writing_ = false;
  bool is_readable_ = false;
};

}  // namespace

std::unique_ptr<Connection> CreateTlsConnection(TlsEnvironment& environment, FileDescriptor socket, TlsSide side,
                                                Address peer_address, Role server_role) {
  return std::make_unique<TlsConnection>(environment, std::move(socket), side, std::move(peer_address), server_role);
}

}  // namespace rowan
