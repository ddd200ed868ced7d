#include "transport/connection/endpoint.h"

#include <algorithm>

#include "core/base/random.h"
#include "transport/connection/connection_table.h"
#include "transport/connection/handshake_acceptor.h"
#include "transport/connection/media_bundles.h"
#include "transport/connection/secure_connection.h"

namespace feedrelay {
namespace {

// So many control datagrams between two polls mean that more are waiting in the socket.
constexpr size_t kBacklogDatagramCount = 48;

}  // namespace

class Endpoint::State {
 public:
  State(const Environment& environment, AcceptCallback accept, Duration idle_timeout)
      : table_(environment, idle_timeout),
        accept_(std::move(accept)),
        random_(hash_text("connection ID", environment.seed)) {
    if (accept_) acceptor_ = std::make_unique<HandshakeAcceptor>(table_);
  }

  ConnectionTable& get_table() { return table_; }

  void set_utilization(double busy_fraction) {
    if (acceptor_) acceptor_->set_utilization(busy_fraction);
  }

  void set_busy(bool is_busy) {
    if (acceptor_) acceptor_->set_busy(is_busy);
  }

  Connection& dial(Instant now, const DialOptions& options, ConnectionHandler& handler) {
    FEEDRELAY_CHECK(!options.routes.empty() && options.routes.size() <= kMaxPaths);
    // Two draws, because one output of the generator would disclose its state and with it all later IDs.
    const uint64_t first_bits = random_.draw_bits();
    const ConnectionId local_id{(first_bits + random_.draw_bits()) | 1};
    SecureConnection& connection = table_.add_connection(local_id, options.routes.size());
    connection.start_dialling(now, options, handler);
    return connection;
  }

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
    if (table_.find_media_receiver(route.remote) != nullptr)
      datagrams = unbundle_datagrams(datagrams, unbundled_datagrams_);
    const auto is_part = [](const Datagram& datagram) { return datagram.has_type(DatagramType::kMediaPart); };
    for (auto next = datagrams.begin(); next != datagrams.end();) {
      if (is_part(*next)) {
        const auto run_end = std::find_if_not(next, datagrams.end(), is_part);
        receive_parts(now, route, {std::exchange(next, run_end), run_end});
      } else {
        next += static_cast<ptrdiff_t>(receive_first_run(now, route, {next, datagrams.end()}, false));
      }
    }
  }

  Instant poll(Instant now) {
    if (acceptor_) {
      if (std::exchange(unpolled_count_, 0) >= kBacklogDatagramCount) acceptor_->yield_to_input(now);
      if (std::optional<AcceptedHandshake> handshake = acceptor_->poll(now)) accept(now, std::move(*handshake));
    }
    table_.poll(now);
    return std::max(now, std::min(table_.get_deadline(), acceptor_ ? acceptor_->get_deadline() : kNever));
  }

 private:
  // Handles the media datagrams at the start of `datagrams`, or else the first one. Returns their count.
  size_t receive_first_run(Instant now, const Route& route, std::span<const Datagram> datagrams, bool is_joined) {
    const auto is_media = [](const Datagram& datagram) { return datagram.has_type(DatagramType::kMedia); };
    const std::span<const Datagram> media(datagrams.begin(), std::ranges::find_if_not(datagrams, is_media));
    if (!media.empty()) {
      receive_media(now, route, media, is_joined);
    } else if (datagrams.front().has_type(DatagramType::kControl)) {
      ++unpolled_count_;
      receive_control(now, route, datagrams.front(), is_joined);
    } else {
      receive_handshake(now, route, datagrams.front());
    }
    return std::max<size_t>(media.size(), 1);
  }

  void receive_media(Instant now, const Route& route, std::span<const Datagram> datagrams, bool is_joined) {
    if (SecureConnection* connection = table_.find_media_receiver(route.remote)) {
      connection->receive_media(now, route, datagrams, is_joined);
    } else {
      table_.get_counters().unauthenticated_datagrams += datagrams.size();
    }
  }

  void receive_parts(Instant now, const Route& route, std::span<const Datagram> parts) {
    std::vector<Buffer> wholes;
    for (const Datagram& part : parts) {
      const std::optional<ConnectionId> id = read_part_connection(part);
      if (SecureConnection* connection = id ? table_.find_connection(*id) : nullptr) {
        if (std::optional<Buffer> whole = connection->join_part(part)) wholes.push_back(std::move(*whole));
      } else {
        ++(id ? table_.get_counters().unauthenticated_datagrams : table_.get_counters().malformed_datagrams);
      }
    }
    std::vector<Datagram> datagrams(wholes.size());
    std::ranges::transform(wholes, datagrams.begin(), Datagram::from_bytes);
    for (std::span<const Datagram> rest = datagrams; !rest.empty();)
      rest = rest.subspan(receive_first_run(now, route, rest, true));
  }

  void receive_control(Instant now, const Route& route, const Datagram& datagram, bool is_joined) {
    const std::optional<ControlHeader> header = ControlHeader::parse(datagram);
    if (!header || datagram.get_size() > (header->is_frame ? kMaxDatagramBytes : kFullDatagramBytes)) {
      ++table_.get_counters().malformed_datagrams;
    } else if (SecureConnection* connection = table_.find_connection(header->connection_id)) {
      connection->receive_control(now, route, *header, datagram, is_joined);
    } else if (SecureConnection* retained = table_.find_retained_connection(now, header->connection_id)) {
      retained->receive_last_message(now, *header, datagram);
    } else if (!acceptor_ || !acceptor_->keep_early_datagram(now, header->connection_id, route, datagram)) {
      ++table_.get_counters().unauthenticated_datagrams;
    }
  }

  void receive_handshake(Instant now, const Route& route, const Datagram& datagram) {
    const std::optional<HandshakeDatagram> parsed = HandshakeDatagram::parse(datagram);
    if (!parsed || parsed->header.path_count > kMaxPaths) {
      ++table_.get_counters().malformed_datagrams;
      return;
    }
    const bool is_for_acceptor = !is_dialler_id(parsed->header.connection_id);
    if (SecureConnection* connection = table_.find_connection(parsed->header.connection_id)) {
      if (is_for_acceptor && !acceptor_->validate_address(now, route, parsed->header)) return;
      connection->receive_handshake(now, route, *parsed);
    } else if (is_for_acceptor && acceptor_) {
      acceptor_->receive(now, route, *parsed);
    } else {
      ++table_.get_counters().unauthenticated_datagrams;
    }
  }

  void accept(Instant now, AcceptedHandshake handshake) {
    const std::vector<EarlyDatagram> early_datagrams = std::move(handshake.early_datagrams);
    SecureConnection& connection = table_.add_connection(handshake.local_id, handshake.routes.size());
    connection.start_accepted(now, std::move(handshake), accept_);
    for (const EarlyDatagram& early : early_datagrams) {
      connection.set_message_wait(now - early.arrival_time);
      receive_control(now, early.route, Datagram::from_bytes(early.bytes), false);
    }
    connection.set_message_wait(0s);
  }

  ConnectionTable table_;
  AcceptCallback accept_;
  Random random_;
  size_t unpolled_count_ = 0;  // Control datagrams since the last poll.
  std::unique_ptr<HandshakeAcceptor> acceptor_;
  std::vector<Datagram> unbundled_datagrams_;
};

Endpoint::Endpoint(const Environment& environment, AcceptCallback accept, Duration idle_timeout)
    : state_(std::make_unique<State>(environment, std::move(accept), idle_timeout)) {}

Endpoint::~Endpoint() = default;

Connection& Endpoint::dial(Instant now, const DialOptions& options, ConnectionHandler& handler) {
  return state_->dial(now, options, handler);
}

void Endpoint::add_ticket(const ResumptionTicket& ticket) { state_->get_table().add_ticket({ticket}); }

void Endpoint::set_revoked_serials(Instant now, std::vector<std::string> serials) {
  state_->get_table().set_revoked_serials(now, std::move(serials));
}

bool Endpoint::is_revoked_or_expired(Instant now, const Identity& peer) const {
  const ConnectionTable& table = state_->get_table();
  const Environment& environment = table.get_environment();
  return table.is_revoked(peer) ||
         environment.credentials.get_revocations().get_amended_identity(peer).expiry <= environment.get_wall_time(now);
}

void Endpoint::send_last_message(Bytes message) { state_->get_table().send_last_message(message); }

void Endpoint::set_utilization(double busy_fraction) { state_->set_utilization(busy_fraction); }

void Endpoint::set_busy(bool is_busy) { state_->set_busy(is_busy); }

void Endpoint::receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
  state_->receive(now, route, datagrams);
}

Instant Endpoint::poll(Instant now) { return state_->poll(now); }

const EndpointCounters& Endpoint::get_counters() const { return state_->get_table().get_counters(); }

}  // namespace feedrelay
