#include <netinet/in.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include "runtime/certificates.h"
#include "runtime/cross_loop.h"
#include "runtime/file_descriptor.h"
#include "runtime/posix/openssl_support.h"
#include "runtime/posix/tls_context.h"
#include "unit/runtime/posix_fixture.h"

namespace rowan {
namespace {

using testing::HasSubstr;
using ConnectionResult = Result<std::unique_ptr<Connection>>;

Task<ConnectionResult> AcceptWithHandshake(Listener& listener) {
  ROWAN_CO_ASSIGN_OR_RETURN(auto connection, co_await listener.Accept());
  ROWAN_CO_RETURN_IF_ERROR(co_await connection->CompleteHandshake());
  co_return connection;
}

Task<Result<std::string>> ReadExactly(Connection& connection, size_t size, size_t max_read_size = SIZE_MAX) {
  std::string bytes(size, '\0');
  for (size_t offset = 0; offset < size;) {
    const std::span<char> destination(bytes.data() + offset, std::min(size - offset, max_read_size));
    ROWAN_CO_ASSIGN_OR_RETURN(const size_t count, co_await connection.Read(destination));
    offset += count;
  }
  co_return bytes;
}

// One runtime is both ends, unless a test creates a second one.
class NetworkTest : public PosixFixture {
 protected:
  NetworkTest() {
    // A bound socket that does not listen reserves the port for the listener, and refuses connections without it.
    const int enabled = 1;
    socklen_t size = sizeof(endpoint_);
    ROWAN_CHECK(bind(port_reservation_.get(), GetEndpoint(), size) == 0);
    ROWAN_CHECK(getsockname(port_reservation_.get(), GetEndpoint(), &size) == 0);
    ROWAN_CHECK(setsockopt(port_reservation_.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) == 0);
    address_ = fmt::format("127.0.0.1:{}", ntohs(endpoint_.sin_port));
    RestartRuntime(WriteTlsFiles("node", Issue("server-0", Role::kServer)));
    listener_ = *runtime_->network().Listen(address_);
  }

  sockaddr* GetEndpoint() { return reinterpret_cast<sockaddr*>(&endpoint_); }

  TlsCredentials Issue(std::string_view name, Role role, Duration validity = 1h) {
    return *IssueCertificate(authority_, name, role, validity);
  }

  TlsFiles WriteTlsFiles(const std::string& prefix, const TlsCredentials& credentials) {
    // A new inode each time, because timestamps are coarse.
    const auto replace_file = [&](const std::string& name, std::string_view content) {
      std::filesystem::rename(WriteHostFile("temporary", content), GetPath(name));
      return GetPath(name);
    };
    return {WriteHostFile(prefix + "-ca.pem", authority_.certificate_pem),
            replace_file(prefix + ".pem", credentials.certificate_pem),
            replace_file(prefix + ".key", credentials.private_key_pem)};
  }

  void ConnectPair(const Address& address) {
    std::vector<Task<ConnectionResult>> ends;
    ends.push_back(runtime_->network().Connect(address));
    ends.push_back(AcceptWithHandshake(*listener_));
    std::vector<ConnectionResult> results = RunTask(RunAll(std::move(ends)));
    client_ = std::move(results[0]);
    server_ = std::move(results[1]);
  }

  // Runs `client` on another thread while this one accepts.
  void AcceptFrom(std::function<void()> client) {
    TaskGroup group;
    group.Spawn(runtime_->RunBlocking(std::move(client)));
    server_ = RunTask(AcceptWithHandshake(*listener_));
    RunTask(group.Join());
  }

  Status ConnectWith(const TlsCredentials& credentials) {
    Status status;
    AcceptFrom([&, files = WriteTlsFiles("client", credentials)] {
      const auto runtime = *PosixRuntime::Create({.tls = files});
      status = runtime->Run(runtime->network().Connect(address_)).status();
    });
    return status;
  }

  FileDescriptor ConnectPlainSocket() {
    FileDescriptor plain(socket(AF_INET, SOCK_STREAM, 0));
    ROWAN_CHECK(connect(plain.get(), GetEndpoint(), sizeof(endpoint_)) == 0);
    return plain;
  }

  // Runs a handshake with OpenSSL alone, and returns its socket.
  FileDescriptor ConnectOpenSslClient(int max_tls_version, const std::optional<TlsFiles>& files = std::nullopt) {
    FileDescriptor plain = ConnectPlainSocket();
    AcceptFrom([&] {
      const OpenSslPointer<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_client_method()));
      SSL_CTX_set_max_proto_version(context.get(), max_tls_version);
      if (files) {
        SSL_CTX_use_certificate_chain_file(context.get(), files->certificate.c_str());
        SSL_CTX_use_PrivateKey_file(context.get(), files->private_key.c_str(), SSL_FILETYPE_PEM);
      }
      const OpenSslPointer<SSL, SSL_free> session(SSL_new(context.get()));
      SSL_set_fd(session.get(), plain.get());
      SSL_connect(session.get());
      ERR_clear_error();
    });
    return plain;
  }

  Connection& client() { return **client_; }
  Connection& server() { return **server_; }

  TlsCredentials authority_ = *CreateCertificateAuthority("cluster", 1h);
  FileDescriptor port_reservation_{socket(AF_INET, SOCK_STREAM, 0)};
  sockaddr_in endpoint_{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  Address address_;
  std::unique_ptr<Listener> listener_;
  ConnectionResult client_;
  ConnectionResult server_;
};

TEST_F(NetworkTest, ReportsThePeersIdentity) {
  const TlsCredentials credentials = Issue("host-7", Role::kClient);
  ASSERT_EQ(ConnectWith(credentials), Status());
  EXPECT_EQ(server().peer().name, "host-7");
  EXPECT_EQ(server().peer().role, Role::kClient);
  EXPECT_EQ(server().peer().certificate_serial, credentials.serial);
}

TEST_F(NetworkTest, TransfersInBothDirectionsThroughFullSockets) {
  ConnectPair(address_);
  const Buffer content = Buffer::Copy(GenerateBytes(24 * kMiB));
  BufferList fragments;
  std::minstd_rand random;
  while (fragments.size() < content.size()) {
    const size_t size = random() % (size_t{1} << (random() % 19)) + 1;
    fragments.Append(content.Slice(fragments.size(), std::min(size, content.size() - fragments.size())));
  }
  TaskGroup writers;
  writers.Spawn(DiscardResult(client().Write(fragments)));
  writers.Spawn(DiscardResult(server().Write(content)));
  std::vector<Task<Result<std::string>>> reads;
  reads.push_back(ReadExactly(client(), content.size(), 999));
  reads.push_back(ReadExactly(server(), content.size()));
  for (const auto& received : RunTask(RunAll(std::move(reads)))) EXPECT_TRUE(*received == content.view());
}

TEST_F(NetworkTest, CancelledReadLosesNoBytes) {
  ConnectPair(address_);
  StartAndCancel(ReadExactly(server(), 3));
  ASSERT_EQ(RunTask(client().Write(Buffer::Copy("abc"))), Status());
  client_ = {};
  EXPECT_EQ(*RunTask(ReadExactly(server(), 3)), "abc");
  EXPECT_THAT(RunTask(ReadExactly(server(), 1)).status().message, HasSubstr("closed by the peer"));
}

TEST_F(NetworkTest, WriteAfterCancelledWriteFails) {
  ConnectPair(address_);
  StartAndCancel(client().Write(Buffer::AllocateZeroed(64 * kMiB)));
  EXPECT_THAT(RunTask(client().Write(Buffer::Copy("x"))).message, HasSubstr("cancelled"));
}

TEST_F(NetworkTest, WriteToClosedPeerFailsWithoutASignal) {
  ConnectPair(address_);
  server_ = {};
  EXPECT_EQ(RunTask(client().Write(Buffer::AllocateZeroed(64 * kMiB))).code, ErrorCode::kUnavailable);
}

TEST_F(NetworkTest, RefusesClientOfAnotherAuthority) {
  const TlsCredentials other_authority = *CreateCertificateAuthority("cluster", 1h);
  EXPECT_THAT(ConnectWith(*IssueCertificate(other_authority, "host", Role::kAdmin, 1h)).message,
              HasSubstr("unknown ca"));
  EXPECT_THAT(server_.status().message, HasSubstr("certificate verify failed"));
}

TEST_F(NetworkTest, RefusesServerOfAnotherAuthority) {
  authority_ = *CreateCertificateAuthority("cluster", 1h);
  EXPECT_THAT(ConnectWith(Issue("host", Role::kClient)).message, HasSubstr("certificate verify failed"));
}

TEST_F(NetworkTest, RefusesCertificateIssuedByALeaf) {
  const TlsCredentials leaf = Issue("host", Role::kClient);
  TlsCredentials chained = *IssueCertificate(leaf, "admin", Role::kAdmin, 1h);
  chained.certificate_pem += leaf.certificate_pem;
  EXPECT_FALSE(ConnectWith(chained).ok());
  EXPECT_THAT(server_.status().message, HasSubstr("certificate verify failed"));
}

TEST_F(NetworkTest, RefusesExpiredCertificate) {
  EXPECT_THAT(ConnectWith(Issue("host", Role::kClient, -1h)).message, HasSubstr("expired"));
  EXPECT_THAT(server_.status().message, HasSubstr("expired"));
}

TEST_F(NetworkTest, RefusesClientWithoutCertificateOrWithOldTls) {
  ConnectOpenSslClient(TLS1_3_VERSION);
  EXPECT_THAT(server_.status().message, HasSubstr("did not return a certificate"));
  ConnectOpenSslClient(TLS1_2_VERSION);
  EXPECT_THAT(server_.status().message, HasSubstr("unsupported protocol"));
}

TEST_F(NetworkTest, RefusesPlaintext) {
  const FileDescriptor plain = ConnectPlainSocket();
  ASSERT_EQ(write(plain.get(), "hello, server", 13), 13);
  EXPECT_THAT(RunTask(AcceptWithHandshake(*listener_)).status().message, HasSubstr("TLS error"));
}

TEST_F(NetworkTest, CorruptRecordFailsTheConnection) {
  const FileDescriptor plain = ConnectOpenSslClient(TLS1_3_VERSION, WriteTlsFiles("client", Issue("a", Role::kClient)));
  const std::string record = std::string("\x17\x03\x03\x00\x40", 5) + GenerateBytes(100);
  ASSERT_EQ(write(plain.get(), record.data(), record.size()), record.size());
  EXPECT_THAT(RunTask(ReadExactly(server(), 1)).status().message, HasSubstr("bad record mac"));
  EXPECT_FALSE(RunTask(server().Write(Buffer::Copy("x"))).ok());
}

TEST_F(NetworkTest, RefusesServerWithoutTheServerRole) {
  for (const Role role : {Role::kClient, Role::kAdmin}) {
    WriteTlsFiles("node", Issue("host", role));
    ConnectPair(address_);
    EXPECT_THAT(client_.status().message, HasSubstr("not server"));
  }
}

TEST_F(NetworkTest, UsesRenewedCertificateOnceItsKeyMatches) {
  const TlsCredentials renewed = Issue("server-1", Role::kServer);
  WriteTlsFiles("node", {renewed.certificate_pem, ReadHostFile("node.key")});
  ConnectPair(address_);
  EXPECT_EQ(client().peer().name, "server-0");
  WriteTlsFiles("node", renewed);
  ConnectPair(address_);
  EXPECT_EQ(client().peer().certificate_serial, renewed.serial);
}

TEST_F(NetworkTest, RepeatsAFailedReloadOfTheCertificate) {
  Result<TlsContext> context = TlsContext::Load(WriteTlsFiles("host", Issue("old", Role::kClient)));
  const auto get_name = [&] { return GetCertificateIdentity(*SSL_CTX_get0_certificate(&context->GetCurrent()))->name; };
  WriteTlsFiles("host", Issue("renewed", Role::kClient));
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit exhausted_limit{0, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted_limit), 0);
  const std::string name_without_descriptors = get_name();
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_EQ(name_without_descriptors, "old");
  EXPECT_EQ(get_name(), "renewed");
}

TEST_F(NetworkTest, ResolvesHostNames) {
  const Address address = fmt::format("localhost:{}", ntohs(endpoint_.sin_port));
  ConnectPair(address);
  EXPECT_EQ(client_.status(), Status());
}

TEST_F(NetworkTest, ErrorsNameTheAddressOrFile) {
  EXPECT_THAT(runtime_->network().Listen(address_).status().message, HasSubstr(address_ + ": Address already in use"));
  listener_.reset();
  EXPECT_EQ(RunTask(runtime_->network().Connect(address_)).status(),
            MakeError(ErrorCode::kUnavailable, "cannot connect to {}: Connection refused", address_));
  for (const Address address : {"", "127.0.0.1", "127.0.0.1:", "127.0.0.1:65536", "127.0.0.1:x"}) {
    EXPECT_EQ(RunTask(runtime_->network().Connect(address)).code(), ErrorCode::kInvalidArgument) << address;
  }
  TlsFiles files = WriteTlsFiles("client", Issue("host", Role::kClient));
  files.private_key = GetPath("missing.key");
  EXPECT_THAT(PosixRuntime::Create({.tls = files}).status().message, HasSubstr("missing.key\": No such file"));
}

TEST_F(NetworkTest, ConnectionKeepsItsBufferedInputOnAnotherLoop) {
  ConnectPair(address_);
  const std::string bytes = GenerateBytes(40 * kKiB);
  ASSERT_TRUE(RunTask(client().Write(Buffer::Copy(bytes))).ok());
  ASSERT_EQ(*RunTask(ReadExactly(server(), 10)), bytes.substr(0, 10));
  struct Worker {
    Runtime& runtime;
  };
  const auto worker =
      *LoopOwner<Worker>::Start(*runtime_, "worker", [](Runtime& loop) { return std::make_unique<Worker>(loop); });
  server().Detach();
  auto echo = [connection = *std::move(server_), size = bytes.size() - 10](Worker& self) mutable -> Task<Status> {
    const std::unique_ptr<Connection> attached = std::move(connection);
    attached->Attach(self.runtime.network());
    ROWAN_CO_ASSIGN_OR_RETURN(const std::string rest, co_await ReadExactly(*attached, size));
    co_return co_await attached->Write(Buffer::Copy(rest));
  };
  ASSERT_TRUE(RunTask(worker->remote().Call(*runtime_, std::move(echo))).ok());
  EXPECT_EQ(*RunTask(ReadExactly(client(), bytes.size() - 10)), bytes.substr(10));
}

}  // namespace
}  // namespace rowan
