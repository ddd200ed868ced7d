#include "roles/subscriber/catalog_client.h"

#include <algorithm>

#include "control/admission/client/directory_client.h"
#include "transport/connection/dial_options.h"

namespace feedrelay {
namespace {

// The next gateway is dialled once none has answered for this long.
constexpr Duration kDialInterval = 500ms;
constexpr Duration kRequestInterval = 250ms;
constexpr Duration kReplyTimeout = 5s;

}  // namespace

class CatalogClient::Session final : public ConnectionHandler {
 public:
  Session(CatalogClient& client, Instant now, const NodeContact& gateway)
      : client_(client),
        end_time_(now + kReplyTimeout),
        connection_(&client.endpoint_.dial(now, make_dial_options(gateway, 0, client.uplinks_), *this)) {}

  bool is_open() const { return connection_ != nullptr; }

  Instant poll(Instant now) {
    if (is_open() && (now >= end_time_ || client_.catalog_)) std::exchange(connection_, nullptr)->close();
    if (!is_open()) return kNever;
    if (now >= request_time_) {
      request_time_ = now + kRequestInterval;
      connection_->send_on_all_paths(encode_message(CatalogRequest{get_last_feed()}));
    }
    return std::min(end_time_, request_time_);
  }

 private:
  std::string get_last_feed() const { return entries_.empty() ? "" : entries_.back().feed; }

  void on_connected(Instant now) override { request_time_ = now; }

  void on_message(Instant now, size_t /*path_index*/, Bytes message) override {
    std::optional<CatalogReply> reply = decode_message<CatalogReply>(message);
    if (!reply || reply->previous_feed != get_last_feed() || client_.catalog_) return;
    entries_.insert(entries_.end(), reply->entries.begin(), reply->entries.end());
    if (get_last_feed() > reply->previous_feed) {
      request_time_ = now;
      end_time_ = now + kReplyTimeout;
      client_.dial_time_ = now + kDialInterval;
    }
    if (!reply->is_last) return;
    reply->entries = entries_;
    client_.catalog_ = std::move(reply);
  }

  void on_closed(Instant now, CloseReason reason) override {
    connection_ = nullptr;
    client_.dial_time_ = now;
    if (is_rejection(reason)) client_.rejection_ = reason;
  }

  CatalogClient& client_;
  Instant end_time_;
  Instant request_time_ = kNever;
  std::vector<CatalogEntry> entries_;
  Connection* connection_;
};

CatalogClient::CatalogClient(const Environment& environment, std::vector<NodeContact> gateways)
    : gateways_(std::move(gateways)),
      uplinks_(environment.uplinks),
      endpoint_(environment),
      next_index_(environment.seed >> 32) {}

CatalogClient::~CatalogClient() = default;

void CatalogClient::receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
  endpoint_.receive(now, route, datagrams);
}

Instant CatalogClient::poll(Instant now) {
  endpoint_.poll(now);
  const auto may_dial = [this] { return !catalog_ && sessions_.size() < gateways_.size(); };
  if (may_dial() && now >= dial_time_) {
    dial_time_ = now + kDialInterval;
    sessions_.emplace_back(*this, now, gateways_[next_index_++ % gateways_.size()]);
  }
  Instant deadline = may_dial() ? dial_time_ : kNever;
  for (Session& session : sessions_) deadline = std::min(deadline, session.poll(now));
  is_finished_ = !may_dial() && std::ranges::none_of(sessions_, &Session::is_open);
  return std::min(deadline, endpoint_.poll(now));
}

}  // namespace feedrelay
