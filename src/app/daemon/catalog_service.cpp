#include "app/daemon/catalog_service.h"

#include "core/security/revocation_list.h"
#include "operations/monitoring/feed_catalog.h"
#include "platform/clock.h"

namespace feedrelay {
namespace {

// Further requests are dropped, and their clients repeat them.
constexpr size_t kMaxPendingCount = 64;
// A view reads the record of every subscription, so requests share one.
constexpr Duration kMaxViewAge = 1s;

}  // namespace

CatalogService::CatalogService(Credentials credentials, Relay& relay, Executor& workers, EventLoop& control_loop,
                               TelemetryService& telemetry)
    : credentials_(std::move(credentials)), relay_(relay), workers_(workers), telemetry_(telemetry) {
  relay.set_catalog_handler([this, &control_loop](PeerId peer, const Identity& client, Bytes message) {
    const std::optional<CatalogRequest> request = decode_message<CatalogRequest>(message);
    if (!request || request->previous_feed.size() > kMaxNameBytes || pending_count_ >= kMaxPendingCount) return;
    ++pending_count_;
    control_loop.post([=, this](Instant now) { answer_request(now, peer, client, *request); });
  });
}

void CatalogService::answer_request(Instant now, PeerId peer, Identity client, const CatalogRequest& request) {
  --pending_count_;
  if (now - view_time_ > kMaxViewAge) {
    view_ = telemetry_.get_records().create_view();
    view_time_ = now;
  }
  credentials_.get_revocations().apply_amendment(client);
  Buffer reply =
      encode_message(create_catalog_reply(*telemetry_.get_config(), view_, client, request, read_wall_clock()));
  workers_.post(0, [&relay = relay_, peer, reply = std::move(reply)](Instant) { relay.send_to_client(peer, reply); });
}

}  // namespace feedrelay
