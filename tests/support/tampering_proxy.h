// A node that holds the credentials of both ends of a connection, and changes the messages that it passes on.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include "tests/support/test_endpoint.h"
#include "transport/bulk/bulk_frames.h"

namespace feedrelay {

// Real messages keep the protocols running, so that a changed one reaches states that random bytes do not.
class TamperingProxy {
 public:
  static SocketAddress get_address() { return make_test_address(200); }

  TamperingProxy(TestNetwork& network, FuzzedDataProvider& input, const Credentials& dialler,
                 const Credentials& acceptor, const SocketAddress& acceptor_address)
      : input_(input),
        front_host_(network.add_host({get_address()})),
        back_host_(network.add_host({make_test_address(201)})),
        back_(make_environment(back_host_, dialler, 1)),
        front_(make_environment(front_host_, acceptor, 1),
               [this](Instant now, Connection& connection) { return accept_connection(now, connection); }),
        dial_options_{.peer_name = acceptor.get_identity().name, .routes = {{.remote = acceptor_address}}} {
    front_host_.node = &front_;
    back_host_.node = &back_;
  }

 private:
  struct End final : ConnectionHandler {
    explicit End(TamperingProxy& proxy) : proxy(proxy) {}

    void on_connected(Instant /*now*/) override {
      for (const Buffer& message : std::exchange(waiting_messages, {})) connection->send_message(0, message);
    }
    void on_message(Instant /*now*/, size_t /*path_index*/, Bytes message) override {
      Buffer forwarded = proxy.tamper_with_message(message);
      if (other->connection == nullptr || forwarded.empty() || forwarded.size() > kMaxMessageBytes) return;
      if (other->connection->is_established()) return other->connection->send_message(0, forwarded);
      other->waiting_messages.push_back(std::move(forwarded));
    }
    void on_media(Instant /*now*/, size_t /*path_index*/, std::span<const Packet* const> packets) override {
      if (other->connection != nullptr && other->connection->is_established())
        other->connection->send_media(0, packets, {});
    }
    void on_closed(Instant /*now*/, CloseReason /*reason*/) override { connection = nullptr; }

    TamperingProxy& proxy;
    Connection* connection = nullptr;
    End* other = nullptr;
    std::vector<Buffer> waiting_messages;
  };

  ConnectionHandler* accept_connection(Instant now, Connection& connection) {
    End& front = ends_.emplace_back(*this);
    End& back = ends_.emplace_back(*this);
    front.other = &back;
    back.other = &front;
    front.connection = &connection;
    back.connection = &back_.dial(now, dial_options_, back);
    for (const End* end : {&front, &back}) end->connection->enable_media_input();
    return &front;
  }

  Buffer tamper_with_message(Bytes message) {
    std::optional<BulkFrame> frame = BulkFrame::decode(message);
    if (!frame || frame->fragment.empty() || frame->fragment.size() != frame->message_size) return edit_bytes(message);
    const Buffer content = edit_bytes(frame->fragment);
    if (content.empty() || content.size() > BulkFrame::kFragmentBytes) return {};
    frame->fragment = content;
    frame->message_size = static_cast<uint32_t>(content.size());
    Buffer encoded(kMaxMessageBytes);
    encoded.resize(frame->encode(encoded.data()).size());
    return encoded;
  }

  // Replaces integers of the codec with others of any magnitude, or with any bytes.
  Buffer edit_bytes(Bytes original) {
    Buffer bytes(original.begin(), original.end());
    for (uint8_t action = 0; !bytes.empty() && (action = input_.ConsumeIntegral<uint8_t>()) >= 0xc0;) {
      auto begin = bytes.begin() + input_.ConsumeIntegralInRange<ptrdiff_t>(0, std::ssize(bytes) - 1);
      while (begin != bytes.begin() && begin[-1] >= 0x80) --begin;
      const auto last = std::find_if(begin, bytes.end() - 1, [](uint8_t byte) { return byte < 0x80; });
      Buffer replacement;
      if (action < 0xf0) {
        const auto value = static_cast<uint64_t>(input_.ConsumeIntegralInRange<int64_t>(INT8_MIN, INT8_MAX));
        MessageWriter{replacement}(std::rotl(value, input_.ConsumeIntegralInRange(0, 63)) >> (action & 3));
      } else {
        replacement = input_.ConsumeBytes<uint8_t>(size_t{action & 0xfU} * 3);
      }
      bytes.insert(bytes.erase(begin, last + 1), replacement.begin(), replacement.end());
    }
    return bytes;
  }

  FuzzedDataProvider& input_;
  TestNetwork::Host& front_host_;
  TestNetwork::Host& back_host_;
  std::deque<End> ends_;
  Endpoint back_;
  Endpoint front_;
  const DialOptions dial_options_;
};

}  // namespace feedrelay
