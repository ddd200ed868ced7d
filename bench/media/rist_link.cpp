// RIST's main profile. With weight 0 every path carries every packet, into one receive buffer.
#include <librist/librist.h>

#include <stdexcept>

#include "bench/media/peer_link.h"

namespace feedrelay::bench {
namespace {

void check_status(int status) {
  if (status != 0) throw std::runtime_error("a call of librist has failed");
}

void start_context(rist_ctx* context, const PeerSettings& settings, const char* url_prefix) {
  for (const SocketAddress& address : settings.addresses) {
    rist_peer_config config{};
    rist_peer_config_defaults_set(&config);
    (url_prefix + address.to_string()).copy(config.address, sizeof config.address - 1);
    std::string(kPeerPassphrase).copy(config.secret, sizeof config.secret - 1);
    config.key_size = 128;
    config.weight = 0;
    config.recovery_length_min = config.recovery_length_max = static_cast<uint32_t>(settings.latency_ms);
    config.recovery_maxbitrate = 1'000'000;
    if (settings.repairs_aggressively) {
      // Requests are repeated once per estimated round trip, so the estimate is held low.
      config.congestion_control_mode = RIST_CONGESTION_CONTROL_MODE_OFF;
      config.recovery_rtt_min = 10;
      config.recovery_rtt_max = 15;
      config.recovery_reorder_buffer = 5;
      config.max_retries = 100;
      config.keepalive_interval = 50;
      config.session_timeout = 250;  // Requests go to one path, so a dead one must be given up soon.
    }
    rist_peer* peer = nullptr;
    check_status(rist_peer_create(context, &peer, &config));
  }
  check_status(rist_start(context));
}

}  // namespace

PeerSender open_rist_sender(const PeerSettings& settings) {
  rist_ctx* context = nullptr;
  check_status(rist_sender_create(&context, RIST_PROFILE_MAIN, 0, nullptr));
  start_context(context, settings, "rist://@");
  return [context](std::span<const Bytes> payloads) {
    for (const Bytes payload : payloads) {
      const rist_data_block block{.payload = payload.data(), .payload_len = payload.size()};
      rist_sender_data_write(context, &block);
    }
  };
}

PeerReceiver open_rist_receiver(const PeerSettings& settings) {
  rist_ctx* context = nullptr;
  check_status(rist_receiver_create(&context, RIST_PROFILE_MAIN, nullptr));
  check_status(rist_receiver_set_output_fifo_size(context, 8192));
  start_context(context, settings, "rist://");
  return [context](const std::function<void(Bytes)>& on_payload) {
    for (rist_data_block* block = nullptr; rist_receiver_data_read2(context, &block, 0) > 0 && block != nullptr;) {
      on_payload({static_cast<const uint8_t*>(block->payload), block->payload_len});
      rist_receiver_data_block_free2(&block);
    }
  };
}

}  // namespace feedrelay::bench
