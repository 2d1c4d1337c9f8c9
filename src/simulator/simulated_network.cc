#include "simulator/simulated_network.h"

#include <algorithm>
#include <list>

#include "base/checksum.h"
#include "runtime/certificates.h"

namespace rowan::simulator {
namespace {

constexpr Duration kLostSegmentDelay = 200ms;
constexpr Duration kInitialRetransmissionDelay = 200ms;
constexpr Duration kMaxRetransmissionDelay = 120s;
constexpr size_t kMinWindowBytes = 128 * kKiB;
constexpr size_t kMaxWindowBytes = 4 * kMiB;
// One TLS record, which the receiver can only read as a whole.
constexpr size_t kMaxPacedSegmentBytes = 16 * kKiB;
constexpr double kFragmentationProbability = 0.1;

std::string GetHostName(const Address& address) { return address.substr(0, address.rfind(':')); }
std::string GetPort(const Address& address) { return address.substr(address.rfind(':') + 1); }

}  // namespace

// One end of a connection. Both ends share one allocation, which lives while a Connection or an event refers to it.
class SimulatedNetwork::Socket {
 public:
  enum class SegmentKind : uint8_t { kData, kHandshake, kClose };

  // Returns the client's end and the server's.
  static std::pair<std::shared_ptr<Socket>, std::shared_ptr<Socket>> CreatePair(SimulatedNetwork& client,
                                                                                SimulatedNetwork& server) {
    const auto pair = std::make_shared<std::pair<Socket, Socket>>(client, server);
    const std::shared_ptr<Socket> first(pair, &pair->first);
    const std::shared_ptr<Socket> second(pair, &pair->second);
    first->self_ = first;
    first->peer_ = second.get();
    second->self_ = second;
    second->peer_ = first.get();
    return {first, second};
  }

  explicit Socket(SimulatedNetwork& host)
      : host_(host),
        scheduler_(host.fabric_.scheduler),
        id_(++host.last_socket_id_),
        window_bytes_(kMinWindowBytes + scheduler_.GetRandomBelow(kMaxWindowBytes - kMinWindowBytes)) {
    host_.open_sockets_.emplace(id_, this);
  }

  const PeerIdentity& peer_identity() const { return peer_->host_.identity_; }
  bool HasUnacknowledgedData() const { return !unsent_.empty() || !outgoing_.empty() || !peer_->host_.CanReach(host_); }
  SegmentCounts GetSegmentCounts() const {
    return {sent_counts_.total_count + peer_->sent_counts_.total_count,
            sent_counts_.irregular_count + peer_->sent_counts_.irregular_count};
  }

  Task<Status> SendHandshake() {
    if (IsBroken()) co_return MakeResetError();
    Transmit(SegmentKind::kHandshake);
    co_return Status();
  }

  Task<Status> WaitForHandshake() {
    while (!has_handshake_ && !IsBroken()) co_await host_.clock_.WaitForNotification(readable_);
    co_return has_handshake_ ? Status() : MakeResetError();
  }

  Task<Result<size_t>> Read(std::span<char> destination) {
    ROWAN_CHECK(!destination.empty());
    while (received_.empty() && !IsBroken()) co_await host_.clock_.WaitForNotification(readable_);
    if (received_.empty()) co_return MakeResetError();
    const size_t limit = DrawFragmentSize(std::min(destination.size(), received_bytes_));
    for (size_t size = 0; size < limit;) {
      Buffer& front = received_.front();
      const size_t length = front.view().copy(destination.data() + size, limit - size);
      size += length;
      front = front.Slice(length, front.size() - length);
      if (front.empty()) received_.pop_front();
    }
    received_bytes_ -= limit;
    peer_->FreeWindow(limit);
    co_return limit;
  }

  Task<Status> Write(BufferList data) {
    // As with TCP's autotuning, the window does not limit the rate on a long link.
    window_bytes_ = std::max(window_bytes_, GetBandwidthDelayBytes());
    for (size_t offset = 0; offset < data.size();) {
      while (unread_bytes_ == window_bytes_ && !IsBroken()) co_await host_.clock_.WaitForNotification(writable_);
      if (IsBroken()) co_return MakeResetError();
      size_t length = DrawFragmentSize(std::min(data.size() - offset, window_bytes_ - unread_bytes_));
      if (HasLimitedBandwidth()) length = std::min(length, kMaxPacedSegmentBytes);
      unread_bytes_ += length;
      Transmit(SegmentKind::kData, length == data.size() ? std::exchange(data, {}) : data.Slice(offset, length));
      offset += length;
    }
    co_return Status();
  }

  void Close() {
    if (is_closed_) return;
    Abort();
    host_.has_power_ ? Transmit(SegmentKind::kClose) : DropSegments();
  }

 private:
  struct Segment {
    SegmentKind kind;
    Duration arrival_time;
    BufferList data;
  };

  bool IsBroken() const { return is_closed_ || is_peer_closed_; }
  Status MakeResetError() const {
    return MakeError(ErrorCode::kUnavailable, "connection with {} is closed", peer_identity().name);
  }
  size_t DrawFragmentSize(size_t size) {
    return scheduler_.DrawBoolean(kFragmentationProbability) ? 1 + scheduler_.GetRandomBelow(size) : size;
  }

  // Closes this end without telling the peer.
  void Abort() {
    is_closed_ = true;
    host_.open_sockets_.erase(id_);
    received_.clear();
    readable_.NotifyAll();
    writable_.NotifyAll();
  }

  void FreeWindow(size_t size) {
    const bool was_full = unread_bytes_ == window_bytes_;
    unread_bytes_ -= size;
    if (!was_full) return;
    scheduler_.Schedule(scheduler_.now() + host_.DrawLatency(), host_.identity_.name,
                        [self = self_.lock()] { self->writable_.NotifyAll(); });
  }

  bool HasLimitedBandwidth() const { return host_.link_.bits_per_second > 0 || peer_->host_.link_.bits_per_second > 0; }

  size_t GetBandwidthDelayBytes() const {
    const uint64_t bits_per_second = std::max(host_.link_.bits_per_second, peer_->host_.link_.bits_per_second);
    return bits_per_second / 8 * (host_.link_.round_trip_time + peer_->host_.link_.round_trip_time) / 1s;
  }

  void DropSegments() {
    unsent_.clear();
    outgoing_.clear();
  }

  void Transmit(SegmentKind kind, BufferList data = {}) {
    if (unsent_.empty() && !HasLimitedBandwidth()) return Propagate(kind, std::move(data));
    unsent_.push_back({.kind = kind, .data = std::move(data)});
    if (unsent_.size() == 1) ScheduleDeparture();
  }

  // A socket reserves bandwidth for one segment at a time, so the sockets of a link take turns.
  void ScheduleDeparture() {
    const Duration time = host_.ReserveBandwidth(peer_->host_, unsent_.front().data.size());
    scheduler_.Schedule(time, host_.identity_.name, [self = self_.lock()] { self->SendFirstSegment(); });
  }

  void SendFirstSegment() {
    if (unsent_.empty()) return;
    Propagate(unsent_.front().kind, std::move(unsent_.front().data));
    unsent_.pop_front();
    if (!unsent_.empty()) ScheduleDeparture();
  }

  void Propagate(SegmentKind kind, BufferList data) {
    Duration link_delay = (host_.link_.round_trip_time + peer_->host_.link_.round_trip_time) / 2;
    ++sent_counts_.total_count;
    if (host_.link_.loss_percent > 0 && scheduler_.GetRandomBelow(100) < host_.link_.loss_percent) {
      if (!host_.link_.has_fast_retransmit) link_delay += kLostSegmentDelay;
      ++sent_counts_.irregular_count;
    }
    outgoing_.push_back({kind, scheduler_.now() + link_delay + host_.DrawLatency(), std::move(data)});
    if (!is_delivery_scheduled_) ScheduleDelivery(outgoing_.front().arrival_time);
  }

  void ScheduleDelivery(Duration time) {
    is_delivery_scheduled_ = true;
    scheduler_.Schedule(time, peer_identity().name, [self = self_.lock()] { self->DeliverSegments(); });
  }

  void DeliverSegments() {
    is_delivery_scheduled_ = false;
    if (outgoing_.empty()) return;
    if (!host_.CanReach(peer_->host_)) return ScheduleRetransmission();
    retransmission_delay_ = kInitialRetransmissionDelay;
    for (; !outgoing_.empty() && outgoing_.front().arrival_time <= scheduler_.now(); outgoing_.pop_front()) {
      peer_->Receive(outgoing_.front());
    }
    if (!outgoing_.empty()) ScheduleDelivery(outgoing_.front().arrival_time);
  }

  void ScheduleRetransmission() {
    if (retransmission_delay_ > kMaxRetransmissionDelay) {
      DropSegments();
      return Abort();
    }
    ScheduleDelivery(scheduler_.now() + retransmission_delay_);
    retransmission_delay_ *= 2;
  }

  void Receive(const Segment& segment) {
    if (is_closed_) {
      if (segment.kind != SegmentKind::kClose && unsent_.empty() && outgoing_.empty()) Transmit(SegmentKind::kClose);
      return;
    }
    has_handshake_ |= segment.kind == SegmentKind::kHandshake;
    is_peer_closed_ |= segment.kind == SegmentKind::kClose;
    for (const Buffer& buffer : segment.data.buffers()) {
      scheduler_.AddToTrace(ComputeChecksum(buffer.view()));
      received_.push_back(buffer);
    }
    received_bytes_ += segment.data.size();
    readable_.NotifyAll();
    if (is_peer_closed_) writable_.NotifyAll();
  }

  SimulatedNetwork& host_;
  Scheduler& scheduler_;
  uint64_t id_;
  std::weak_ptr<Socket> self_;
  Socket* peer_ = nullptr;
  bool has_handshake_ = false;
  bool is_closed_ = false;
  bool is_peer_closed_ = false;

  // Bounds `unread_bytes_`: what this end has written and the peer has not read.
  size_t window_bytes_;
  size_t unread_bytes_ = 0;
  // Segments wait in `unsent_` for bandwidth, and then in `outgoing_` for their arrival.
  std::list<Segment> unsent_;
  std::list<Segment> outgoing_;
  bool is_delivery_scheduled_ = false;
  SegmentCounts sent_counts_;
  Duration retransmission_delay_ = kInitialRetransmissionDelay;
  WaitQueue writable_;

  std::list<Buffer> received_;
  size_t received_bytes_ = 0;
  WaitQueue readable_;
};

class SimulatedNetwork::SocketConnection final : public Connection {
 public:
  SocketConnection(std::shared_ptr<Socket> socket, WriteObserver observe_write, bool is_client)
      : socket_(std::move(socket)), observe_write_(std::move(observe_write)), is_client_(is_client) {}
  ~SocketConnection() override { socket_->Close(); }

  Task<Status> CompleteHandshake() override { return socket_->SendHandshake(); }
  const PeerIdentity& peer() const override { return socket_->peer_identity(); }
  bool HasUnacknowledgedData() const override { return socket_->HasUnacknowledgedData(); }
  SegmentCounts GetSegmentCounts() const override { return socket_->GetSegmentCounts(); }
  Task<Result<size_t>> Read(std::span<char> destination) override { return socket_->Read(destination); }
  Task<Status> Write(BufferList data) override {
    if (observe_write_) observe_write_(data, is_client_);
    return socket_->Write(std::move(data));
  }

 private:
  std::shared_ptr<Socket> socket_;
  WriteObserver observe_write_;
  bool is_client_;
};

class SimulatedNetwork::SocketListener final : public Listener {
 public:
  explicit SocketListener(SimulatedNetwork& host) : host_(host) {}
  ~SocketListener() override {
    std::erase_if(host_.listeners_, [this](const auto& entry) { return entry.second == this; });
  }

  Task<Result<std::unique_ptr<Connection>>> Accept() override {
    while (backlog_.empty()) co_await host_.clock_.WaitForNotification(connected_);
    std::unique_ptr<Connection> connection = std::move(backlog_.front());
    backlog_.pop_front();
    co_return std::move(connection);
  }

  void Enqueue(std::unique_ptr<Connection> connection) {
    backlog_.push_back(std::move(connection));
    connected_.NotifyAll();
  }

 private:
  SimulatedNetwork& host_;
  std::list<std::unique_ptr<Connection>> backlog_;
  WaitQueue connected_;
};

SimulatedNetwork::SimulatedNetwork(NetworkFabric& fabric, HostClock& clock, Role role)
    : fabric_(fabric), clock_(clock), identity_{clock.host_name(), role, clock.host_name()} {
  fabric_.hosts.emplace(identity_.name, this);
}

SimulatedNetwork::~SimulatedNetwork() { fabric_.hosts.erase(identity_.name); }

bool SimulatedNetwork::CanReach(const SimulatedNetwork& destination) const {
  return destination.has_power_ && !fabric_.blocked_links.contains({this, &destination});
}

Duration SimulatedNetwork::ReserveBandwidth(SimulatedNetwork& destination, size_t byte_count) {
  const auto reserve = [&, now = fabric_.scheduler.now()](const HostLink& link, Duration& end_time) {
    if (link.bits_per_second == 0) return now;
    end_time = std::max(end_time, now) + Duration(Duration(1s) * (8 * byte_count) / link.bits_per_second);
    return end_time;
  };
  return std::max(reserve(link_, send_end_time_), reserve(destination.link_, destination.receive_end_time_));
}

Task<Result<std::unique_ptr<Connection>>> SimulatedNetwork::ConnectToRole(Address address, Role role) {
  has_power_ = true;
  co_await clock_.Delay(DrawLatency() + DrawLatency());
  const auto misroute = fabric_.misroutes.find(GetHostName(address));
  const auto found = fabric_.hosts.find(misroute == fabric_.misroutes.end() ? GetHostName(address) : misroute->second);
  if (found == fabric_.hosts.end()) co_return MakeError(ErrorCode::kUnavailable, "unknown host in {:?}", address);
  SimulatedNetwork& server = *found->second;
  const Duration link_delay = link_.round_trip_time + server.link_.round_trip_time;
  if (link_delay > Duration::zero()) co_await clock_.Delay(link_delay);
  for (Duration elapsed{}; !CanReach(server) || !server.CanReach(*this); elapsed += kTransportConnectTimeout / 4) {
    if (elapsed >= kTransportConnectTimeout) co_return MakeError(ErrorCode::kUnavailable, "{} is unreachable", address);
    co_await clock_.Delay(kTransportConnectTimeout / 4);
  }

  const auto listener = server.listeners_.find(GetPort(address));
  if (listener == server.listeners_.end()) {
    co_return MakeError(ErrorCode::kUnavailable, "connection to {} refused", address);
  }
  const auto [client_socket, server_socket] = Socket::CreatePair(*this, server);
  const WriteObserver observer =
      fabric_.observe_connection ? fabric_.observe_connection(server.identity_.name) : WriteObserver();
  std::unique_ptr<Connection> connection =
      std::make_unique<SocketConnection>(client_socket, observer, /*is_client=*/true);
  listener->second->Enqueue(std::make_unique<SocketConnection>(server_socket, observer, /*is_client=*/false));
  ROWAN_CO_RETURN_IF_ERROR(co_await client_socket->WaitForHandshake());
  if (server.identity_.role != role) {
    co_return MakeError(ErrorCode::kPermissionDenied, "{} does not have a {} certificate", address, GetRoleName(role));
  }
  co_return std::move(connection);
}

Result<std::unique_ptr<Listener>> SimulatedNetwork::Listen(const Address& address) {
  has_power_ = true;
  auto listener = std::make_unique<SocketListener>(*this);
  if (!listeners_.emplace(GetPort(address), listener.get()).second) {
    return MakeError(ErrorCode::kBusy, "address {} is in use", address);
  }
  return std::unique_ptr<Listener>(std::move(listener));
}

void SimulatedNetwork::CloseAll() {
  listeners_.clear();
  while (!open_sockets_.empty()) open_sockets_.begin()->second->Close();
}

}  // namespace rowan::simulator
