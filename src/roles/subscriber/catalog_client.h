// Asks the gateways of a profile for the holder's feeds, one gateway after another until one has answered.
#pragma once

#include <list>

#include "core/config/network_config.h"
#include "roles/protocol/catalog_messages.h"
#include "transport/connection/endpoint.h"

namespace feedrelay {

class CatalogClient final : public Node {
 public:
  CatalogClient(const Environment& environment, std::vector<NodeContact> gateways);
  ~CatalogClient() override;

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override;
  Instant poll(Instant now) override;

  bool is_finished() const { return is_finished_; }
  // All entries of one gateway. Empty if none has answered.
  const std::optional<CatalogReply>& get_catalog() const { return catalog_; }
  // Set if a gateway has rejected the certificate or the protocol.
  std::optional<CloseReason> get_rejection() const { return rejection_; }

 private:
  class Session;

  const std::vector<NodeContact> gateways_;
  const std::vector<SocketAddress> uplinks_;
  Endpoint endpoint_;
  std::list<Session> sessions_;
  size_t next_index_;
  Instant dial_time_ = kLongAgo;
  std::optional<CatalogReply> catalog_;
  std::optional<CloseReason> rejection_;
  bool is_finished_ = false;
};

}  // namespace feedrelay
