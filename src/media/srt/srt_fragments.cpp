#include "media/srt/srt_fragments.h"

#include <absl/container/flat_hash_map.h>
#include <dlfcn.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <tuple>
#include <utility>

#include "media/srt/srt_socket.h"

namespace feedrelay {
namespace {

// The sequence number, the flags with the message number, the timestamp and the destination socket.
using SrtHeader = std::array<uint32_t, 4>;
// The destination socket, the sequence number and the message number.
using PacketKey = std::tuple<uint32_t, uint32_t, uint32_t>;

constexpr uint32_t kSequenceMask = INT32_MAX;  // The other bit marks a control packet.
constexpr uint32_t kFirstPacketFlag = 1U << 31;
constexpr uint32_t kLastPacketFlag = 1U << 30;
constexpr uint32_t kWholeMessageFlags = kFirstPacketFlag | kLastPacketFlag;
// Message numbers have 26 bits and skip 0.
constexpr int32_t kMessageNumberCount = (1 << 26) - 1;
// FEC gives it to every packet that it rebuilds, and marks that as a whole message.
constexpr int32_t kRebuiltMessageNumber = 1;
// Four receive buffers of the default size.
constexpr size_t kGenerationSize = 1 << 18;

// The original flags of the fragments that libsrt has received. Those that it never releases, such as duplicates, are
// evicted after two generations.
class FragmentTable {
 public:
  void add_flags(const PacketKey& key, uint32_t flags) {
    const std::lock_guard lock(mutex_);
    if (generations_[0].size() >= kGenerationSize) generations_[1] = std::exchange(generations_[0], {});
    generations_[0][key] = flags;
  }

  std::optional<uint32_t> take_flags(const PacketKey& key) {
    const std::lock_guard lock(mutex_);
    for (auto& generation : generations_) {
      if (const auto entry = generation.extract(key)) return entry.mapped();
    }
    return std::nullopt;
  }

 private:
  std::mutex mutex_;
  std::array<absl::flat_hash_map<PacketKey, uint32_t>, 2> generations_;
};

// It is never destroyed, because libsrt's threads may run during exit.
FragmentTable& get_fragment_table() {
  static FragmentTable& table = *new FragmentTable;
  return table;
}

// Only libsrt receives into two vectors of which the first has the size of its header.
void mark_as_whole_message(const msghdr& message, ssize_t size) {
  if (size < ssize_t{sizeof(SrtHeader)} || message.msg_iovlen != 2 || message.msg_iov[0].iov_len != sizeof(SrtHeader))
    return;
  auto* bytes = static_cast<uint8_t*>(message.msg_iov[0].iov_base);
  const auto read_word = [bytes](size_t index) { return ntohl(load_integer<uint32_t>(bytes + 4 * index)); };
  const uint32_t flags = read_word(1) & kWholeMessageFlags;
  if (read_word(0) > kSequenceMask || flags == kWholeMessageFlags) return;
  get_fragment_table().add_flags({read_word(3), read_word(0), read_word(1) & kMessageNumberCount}, flags);
  store_integer(bytes + 4, htonl(read_word(1) | kWholeMessageFlags));
}

uint32_t count_skipped_packets(int32_t previous_sequence, int32_t sequence) {
  return (static_cast<uint32_t>(sequence) - static_cast<uint32_t>(previous_sequence) - 1) & kSequenceMask;
}

// Unlike libsrt's statistics, the numbers also show what a full buffer refused. Each kind alone overstates a loss: a
// message may have several sequence numbers, and a rebuilt packet has lost its message number.
uint32_t count_skipped_messages(const SRT_MSGCTRL& previous, const SRT_MSGCTRL& next) {
  const auto by_message =
      static_cast<uint32_t>((next.msgno - previous.msgno - 1 + kMessageNumberCount) % kMessageNumberCount);
  return std::min(by_message, count_skipped_packets(previous.pktseq, next.pktseq));
}

}  // namespace

// Each connection starts at message 1 and a random sequence number.
SrtMessageJoiner::SrtMessageJoiner(SRTSOCKET socket)
    : socket_(socket),
      last_message_{.pktseq = get_srt_socket_value(socket, SRTO_ISN) - 1, .msgno = 0},
      last_sequence_(last_message_.pktseq) {}

std::optional<SrtMessageJoiner::Message> SrtMessageJoiner::add_packet(const SRT_MSGCTRL& control, Bytes payload) {
  const bool follows_loss = count_skipped_packets(std::exchange(last_sequence_, control.pktseq), control.pktseq) > 0;
  const std::optional<uint32_t> flags = get_fragment_table().take_flags({socket_, control.pktseq, control.msgno});
  bool is_first = (flags.value_or(kWholeMessageFlags) & kFirstPacketFlag) != 0;
  bool is_last = (flags.value_or(kWholeMessageFlags) & kLastPacketFlag) != 0;
  if (!is_last) fragment_bytes_ = payload.size();
  if (!flags && control.msgno == kRebuiltMessageNumber && fragment_bytes_ > 0) {
    is_first = is_at_message_start_ && !follows_loss;
    is_last = payload.size() != fragment_bytes_;
  }
  is_at_message_start_ = is_last;

  if (follows_loss) partial_message_.reset();
  if (is_first) partial_message_ = Message{.lost_count = count_skipped_messages(last_message_, control)};
  if (partial_message_ && partial_message_->payload.size() + payload.size() > SRT_LIVE_MAX_PLSIZE)
    partial_message_.reset();
  if (!partial_message_) return std::nullopt;
  partial_message_->payload.insert(partial_message_->payload.end(), payload.begin(), payload.end());
  if (!is_last) return std::nullopt;
  last_message_ = control;
  return std::exchange(partial_message_, std::nullopt);
}

}  // namespace feedrelay

// The dynamic linker binds libsrt's calls to this definition.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t recvmsg(int descriptor, msghdr* message, int flags) {
  static const auto receive_message = reinterpret_cast<decltype(&recvmsg)>(dlsym(RTLD_NEXT, "recvmsg"));
  const ssize_t size = receive_message(descriptor, message, flags);
  feedrelay::mark_as_whole_message(*message, size);
  return size;
}
