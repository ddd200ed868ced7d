// The interfaces between a node and its part of placement and admission: the directory of a gateway, the admission
// control of an edge and the edge selector of a subscriber. They exchange unreliable messages of the admission range.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "control/admission/protocol/admission_status.h"
#include "control/admission/protocol/verdict.h"
#include "core/base/bytes.h"
#include "core/base/ids.h"
#include "core/config/network_config.h"
#include "transport/connection/connection.h"
#include "transport/connection/environment.h"
#include "transport/link/service_terms.h"
#include "transport/link/worker_load.h"

namespace feedrelay {

// From this delay on, a failover has time for a handshake and for slow retransmissions.
inline constexpr Duration kAmpleDelay = 2400ms;

// No function of a host calls back into the service.
class AdmissionHost {
 public:
  virtual ~AdmissionHost() = default;
  // Sends `message` once on every path. Does nothing if `peer` is gone.
  virtual void send_message(PeerId peer, Bytes message) = 0;
};

class AdmissionService {
 public:
  virtual ~AdmissionService() = default;
  // Called for every connection once it is established. An edge dials every gateway of its region, and redials.
  virtual void add_peer(Instant now, PeerId peer, const Identity& identity) = 0;
  // The connection has closed or could not be established.
  virtual void remove_peer(Instant now, PeerId peer, CloseReason reason) = 0;
  virtual void receive_message(Instant now, PeerId peer, Bytes message) = 0;
  // Constant time when nothing is due.
  virtual Instant poll(Instant now) = 0;
};

class RelayAdmissionHost : public AdmissionHost {
 public:
  // Lets the subscriber `peer` pull terms.feed. An empty feed withdraws the permission and ends delivery.
  virtual void set_service_terms(PeerId peer, const ServiceTerms& terms) = 0;
  // Of all workers, merged.
  virtual WorkerLoad get_load() const = 0;
  // The mean size of the payloads of `feed` that the node holds. nullopt if it holds none.
  virtual std::optional<double> find_payload_bytes(const std::string& feed) const = 0;
};

class RelayAdmissionService : public AdmissionService {
 public:
  // An edge drains while its own entry has `is_draining`, or is missing.
  virtual void set_config(Instant now, std::shared_ptr<const NetworkConfig> config) = 0;
  // The health of an edge's link to a gateway has changed.
  virtual void review_gateways() {}
  // Between an edge's reports while it is dormant and has no client. Otherwise 0.
  virtual Duration get_dormant_interval() const { return {}; }
  virtual AdmissionStatus get_status(Instant now) const = 0;
};

// Runs on worker 0 of a gateway and of an edge, respectively.
std::unique_ptr<RelayAdmissionService> create_directory(const Environment& environment,
                                                        std::shared_ptr<const NetworkConfig> config,
                                                        RelayAdmissionHost& host);
std::unique_ptr<RelayAdmissionService> create_admission_control(const Environment& environment,
                                                                std::shared_ptr<const NetworkConfig> config,
                                                                RelayAdmissionHost& host);

class SubscriberHost : public AdmissionHost {
 public:
  // Dials `node`; add_peer or remove_peer follows. The host keeps connections to edges alive and probes them.
  virtual PeerId connect(Instant now, const NodeContact& node, Role role) = 0;
  // Dials `edge` only as far as its stateless answer; mark_reachable or remove_peer follows.
  virtual PeerId probe_edge(Instant now, const NodeContact& edge) = 0;
  // Continues after mark_reachable, as connect does.
  virtual void start_handshake(Instant now, PeerId edge) = 0;
  // Sends `message` only on the path of the peer's last admission message.
  virtual void send_on_last_path(PeerId peer, Bytes message) { send_message(peer, message); }
  // No remove_peer follows.
  virtual void disconnect(PeerId peer) = 0;
  // False while the edge's link is down or impaired, or has recently failed to deliver the feed.
  virtual bool is_healthy(Instant now, PeerId edge) const = 0;
  // True while nothing arrives from the edge.
  virtual bool is_down(Instant now, PeerId edge) const = 0;
  // True if the edge's link is up, and has last reported kOverloaded.
  virtual bool is_overloaded(Instant now, PeerId edge) const = 0;
  // True if the edge has last reported LinkProgress::has_gateway_shortage.
  virtual bool reports_gateway_shortage(PeerId edge) const = 0;
  // True if the edge has last announced double ticks, and so competes for the cores of its host.
  virtual bool has_double_ticks(PeerId edge) const = 0;
  // When the edge's link last received a progress message or media.
  virtual Instant get_heard_time(PeerId edge) const = 0;
  // Until the slot of the oldest missing packet.
  virtual Duration get_margin(Instant now) const = 0;
  // The network's delay, or a default until an edge has told it.
  virtual Duration get_delay() const = 0;
  // True while packets are overdue, and no connected edge offers them over a healthy link.
  virtual bool needs_candidates() const = 0;
  virtual void report_verdict(Instant now, const Verdict& verdict) = 0;
};

// Obtains admission, keeps a standby edge connected, and replaces edges that fail, refuse or drain.
class EdgeSelector : public AdmissionService {
 public:
  // Connected edges that have admitted the subscription or are expected to, best first. Empty until it is accepted.
  // The first has the primary claim, or gets it once it is the source. Any call other than set_sources may change the
  // list and disconnect an edge.
  virtual std::span<const PeerId> get_edges() const = 0;
  // Empty unless the primary edge has suspended the subscription. The selector keeps the claim, and moves it to an edge
  // with room if there is one.
  virtual std::string_view get_suspension_reason() const = 0;
  // True while the region has no CPU time for searches. The subscriber then costs it less than one that is served.
  virtual bool is_paused() const = 0;
  // As in EdgePool.
  virtual bool is_on_shared_host() const { return false; }
  // The subscriber now takes the feed from `current`, and some of its packets from any other of `pulled_edges`. The
  // selector claims capacity there.
  virtual void set_sources(Instant now, std::optional<PeerId> current, std::span<const PeerId> pulled_edges) = 0;
  // `peer` has answered a probe, or the first datagram of a dial.
  virtual void mark_reachable(Instant now, PeerId peer) = 0;
  // `peer` has answered a probe or a dial, but has no CPU time for a handshake.
  virtual void mark_busy(Instant now, PeerId peer) = 0;
  // The health of an edge has changed, or whether the subscriber needs candidates.
  virtual void review_edges(Instant now) = 0;
  // Later requests go to `gateways`. The edges stay.
  virtual void replace_gateways(Instant now, std::vector<NodeContact> gateways) = 0;
};

std::unique_ptr<EdgeSelector> create_edge_selector(const Environment& environment, std::vector<NodeContact> gateways,
                                                   std::string feed, SubscriberHost& host);

}  // namespace feedrelay
