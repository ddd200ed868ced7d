// A joined edge's side of the membership protocol. It enrolls at every gateway of the token's region, renews that for
// as long as the edge runs, and fetches the network's configuration.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "control/membership/document_transfer.h"
#include "core/config/network_config.h"
#include "transport/connection/endpoint.h"

namespace feedrelay {

// By gateway.
using EnrollmentReceipts = std::map<std::string, Signature>;

class EnrollmentClient final : public Node {
 public:
  // The credentials are those of certify_edge, without `is_node`.
  EnrollmentClient(const Environment& environment, std::vector<SocketAddress> addresses, EnrollmentReceipts receipts);
  ~EnrollmentClient() override;

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override;
  Instant poll(Instant now) override;

  void set_gateways(const std::vector<NodeContact>& gateways);
  // From now on the gateways list the edge, and accept its relay's connections.
  void start_running(DataRate uplink_rate);
  // The gateways forget the edge.
  void stop_running();

  // True if a gateway accepts the edge, none objects, and the others have had time to.
  bool is_accepted(Instant now) const;
  // True once every gateway that has accepted the edge has confirmed stop_running.
  bool is_forgotten() const;
  bool has_reply() const { return first_reply_time_ != kNever; }
  // Why the edge may not start or may not go on. Nullopt while a repetition can help, or while no gateway answers.
  std::optional<Error> find_refusal(Instant now) const;
  // Returns each version of the configuration once.
  std::optional<std::string> take_config_text() { return std::exchange(config_text_, std::nullopt); }
  const EnrollmentReceipts& get_receipts() const { return receipts_; }

 private:
  class Session;

  void set_state(EdgeState state);
  void fetch_config(Instant now);

  JoinTerms token_;
  std::string name_;
  EdgeDescription edge_;
  EnrollmentReceipts receipts_;
  Endpoint endpoint_;
  std::map<std::string, std::unique_ptr<Session>> sessions_;  // By gateway.
  Instant first_reply_time_ = kNever;
  // Of the gateways with the latest version of the configuration or an unknown one, the one whose digest changed last.
  std::string config_source_;
  DocumentFetcher config_fetcher_;
  std::optional<uint64_t> fetched_digest_;  // Of the last complete configuration.
  std::optional<std::string> config_text_;
};

}  // namespace feedrelay
