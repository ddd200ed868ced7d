// The send side of SecureConnection.
#include "base/prefetch.h"
#include "connection/connection_frames.h"
#include "connection/media_bundles.h"
#include "connection/media_tags.h"
#include "connection/secure_connection.h"
#include "wire/codec.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxControlDatagramBytes = kMaxMessageBytes + kControlOverheadBytes;
constexpr size_t kFrameCopyCount = 2;

// Returns room for `count` elements, valid until this thread's next call with the same type. All connections of a
// thread can share it, because Network::send never calls back.
template <class Element>
Element* get_scratch(size_t count) {
  thread_local std::vector<Element> elements;
  if (elements.size() < count) elements.resize(count);
  return elements.data();
}

size_t count_sends(size_t packet_count) { return (packet_count + kPacketsPerSend - 1) / kPacketsPerSend; }

}  // namespace

Datagram SecureConnection::seal_plaintext(size_t path_index, bool is_frame, Bytes plaintext, uint8_t* output) {
  FEEDRELAY_CHECK(!plaintext.empty() && plaintext.size() <= kMaxMessageBytes);
  PathState& path = paths_[path_index];
  const ControlHeader header{.worker_index = peer_worker_index_,
                             .connection_id = get_opposite_id(local_id_),
                             .path_index = static_cast<uint8_t>(path_index),
                             .is_frame = is_frame,
                             .counter = path.next_counter++};
  return path.send_cipher.seal(header, plaintext, output);
}

void SecureConnection::send_messages(size_t path_index, std::span<const Bytes> messages) {
  const Route* route = find_route(path_index);
  if (!is_established() || route == nullptr || messages.empty()) return;
  auto* datagrams = get_scratch<Datagram>(messages.size());
  auto* output = get_scratch<uint8_t>(messages.size() * kMaxControlDatagramBytes);
  for (size_t index = 0; index < messages.size(); ++index) {
    datagrams[index] = seal_plaintext(path_index, false, messages[index], output);
    output += datagrams[index].get_size();
  }
  network_.send(*route, {datagrams, messages.size()});
}

void SecureConnection::send_media(size_t path_index, std::span<const Packet* const> packets, Bytes trailing_message) {
  const Route* route = find_route(path_index);
  if (!is_established() || route == nullptr) return;
  const bool needs_lists = std::exchange(may_list_packets_, false) && can_list_packets(packets);
  const bool sends_lists = needs_lists && peer_formats_ && peer_formats_->reads_tag_lists;
  auto* datagrams = get_scratch<Datagram>(packets.size() + count_sends(packets.size()) + 1);
  auto* tags = get_scratch<Block>(packets.size());
  tag_packets(send_tag_cipher_, packets, tags, datagrams);
  size_t datagram_count = sends_lists ? list_packets(path_index, packets, tags, datagrams) : packets.size();
  const bool needs_bundles = is_bundling_ && !sends_lists && has_mixed_sizes({datagrams, datagram_count});
  if (needs_bundles && peer_formats_ && peer_formats_->reads_bundles)
    datagram_count = bundle_datagrams(*route, {datagrams, datagram_count});
  if (!trailing_message.empty()) {
    datagrams[datagram_count++] =
        seal_plaintext(path_index, false, trailing_message, get_scratch<uint8_t>(kMaxControlDatagramBytes));
  }
  const std::span<const Datagram> batch(datagrams, datagram_count);
  const bool needs_parts =
      std::ranges::any_of(batch, [&](const Datagram& datagram) { return exceeds_mtu(*route, datagram); });
  if (!needs_parts) {
    if (!batch.empty()) network_.send(*route, batch);
  } else if (peer_formats_) {
    network_.send(*route, split_datagrams(*route, batch));
  } else {
    // Until the peer has answered, IP fragments these datagrams, which it cannot do with a GSO batch.
    for (const Datagram& datagram : batch) network_.send(*route, {&datagram, 1});
  }
  if ((needs_parts || needs_bundles || needs_lists) && !peer_formats_)
    send_frame(path_index, *route, announce_media_formats(false));
}

size_t SecureConnection::list_packets(size_t path_index, std::span<const Packet* const> packets, const Block* tags,
                                      Datagram* datagrams) {
  auto* sealed_list = get_scratch<std::array<uint8_t, kMaxControlDatagramBytes>>(count_sends(packets.size()));
  size_t datagram_count = 0;
  for (size_t index = 0; index < packets.size(); ++index) {
    if (index % kPacketsPerSend == 0) {
      std::array<uint8_t, kMaxMessageBytes> frame;
      write_tag_list({tags, packets.size()}, index, frame);
      datagrams[datagram_count++] = seal_plaintext(path_index, true, frame, (sealed_list++)->data());
    }
    datagrams[datagram_count++] = {packets[index]->get_body(), packets[index]->get_empty_tag(), packets[index]};
  }
  return datagram_count;
}

Buffer SecureConnection::announce_media_formats(bool is_answer) {
  if (is_media_input_enabled_ && !tag_list_)
    tag_list_ = std::make_unique<TagList>(table_.get_counters().unlisted_datagrams);
  return encode_message(
      MediaFormatsFrame{.is_answer = is_answer, .reads_bundles = true, .reads_tag_lists = tag_list_ != nullptr});
}

void SecureConnection::prefetch_send_state() const { prefetch_object(*this); }

void SecureConnection::send_frame(size_t path_index, const Route& route, Bytes frame) {
  const Datagram datagram = seal_plaintext(path_index, true, frame, get_scratch<uint8_t>(kMaxControlDatagramBytes));
  network_.send(route, {&datagram, 1});
}

// Each copy has its own counter, so that the peer does not count a replay.
void SecureConnection::send_frame_on_all_paths(Bytes frame) {
  if (!is_established()) return;
  for (size_t path_index = 0; path_index < paths_.size(); ++path_index) {
    const Route* route = find_route(path_index);
    for (size_t copy = 0; route != nullptr && copy < kFrameCopyCount; ++copy) send_frame(path_index, *route, frame);
  }
}

}  // namespace feedrelay
