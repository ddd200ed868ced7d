// The receiver of tag lists, with any sequence of frames and untagged packets. It accepts exactly the packets whose tag
// is in the last two valid lists, each at most once, and holds a bounded number of the others. It requests a pause
// only after the packets of more than three sends have missed their list since the previous pause.
#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>
#include <map>

#include "core/base/error.h"
#include "core/wire/media_key.h"
#include "transport/connection/connection_frames.h"
#include "transport/connection/tag_lists.h"

namespace feedrelay {
namespace {

// Tags differ in one byte, so that matches and near matches are both frequent.
Block consume_tag(FuzzedDataProvider& input) {
  const auto bits = input.ConsumeIntegral<uint8_t>();
  Block tag{};
  tag[bits % tag.size()] = static_cast<uint8_t>(bits / tag.size());
  return tag;
}

Buffer consume_valid_frame(FuzzedDataProvider& input) {
  std::vector<Block> tags(input.ConsumeIntegralInRange<size_t>(1, kMaxBurstPackets));
  for (Block& tag : tags) tag = consume_tag(input);
  std::array<uint8_t, kMaxMessageBytes> frame;
  auto number = input.ConsumeIntegral<uint16_t>();
  write_tag_list(tags, input.ConsumeIntegralInRange<size_t>(0, tags.size() - 1), number, frame);
  return {frame.begin(), frame.end()};
}

class CheckedTagList {
 public:
  void read_frame(const Buffer& frame) {
    const bool is_valid = frame.size() >= 2 && frame[0] == kTagListFrameType && frame[1] <= kMaxListedPackets &&
                          frame.size() >= 2 + frame[1] * kListedTagBytes;
    FEEDRELAY_CHECK(list_.read_frame(frame) == is_valid);
    if (!is_valid) return;
    frames_ = {frames_[1], frame};
    for (const PacketRef& packet : list_.take_listed_packets()) {
      const auto entry = rejected_tags_.extract(packet->get_header().sequence);
      FEEDRELAY_CHECK(!entry.empty() && is_listed(entry.mapped()));
      count_overtaken_packet(entry.mapped());
    }
    if (list_.take_pause_request()) check_pause_request();
    check_waiting_count();
  }

  void verify_packet(const Block& tag) {
    static const MediaKey key = MediaKey::generate();
    const PacketRef packet = Packet::seal({.sequence = ++sequence_}, tag, key);
    FEEDRELAY_CHECK(list_.verify_packet(*packet, tag) == is_listed(tag));
    if (!is_listed(tag)) rejected_tags_[sequence_] = tag;
    count_overtaken_packet(tag);
    check_waiting_count();
  }

 private:
  static bool has_tag(const Buffer& frame, const Block& tag) {
    for (size_t index = 0; index < frame[1]; ++index) {
      if (std::equal(tag.begin(), tag.begin() + kListedTagBytes, &frame[2 + index * kListedTagBytes])) return true;
    }
    return false;
  }

  bool is_listed(const Block& tag) const { return has_tag(frames_[0], tag) || has_tag(frames_[1], tag); }

  void count_overtaken_packet(const Block& tag) {
    if (has_tag(frames_[0], tag) && !has_tag(frames_[1], tag)) ++overtaken_count_;
  }

  void check_pause_request() {
    const uint64_t miss_count = unlisted_count_ + overtaken_count_;
    FEEDRELAY_CHECK(miss_count - miss_count_at_pause_ > 3 * kPacketsPerSend);
    FEEDRELAY_CHECK(!list_.take_pause_request());
    miss_count_at_pause_ = miss_count;
  }

  void check_waiting_count() const {
    FEEDRELAY_CHECK(unlisted_count_ <= rejected_tags_.size());
    FEEDRELAY_CHECK(rejected_tags_.size() - unlisted_count_ <= kMaxListedPackets);
  }

  uint64_t unlisted_count_ = 0;
  uint64_t overtaken_count_ = 0;  // Of packets that only the older list has.
  uint64_t miss_count_at_pause_ = 0;
  TagList list_{unlisted_count_};
  std::array<Buffer, 2> frames_{Buffer{kTagListFrameType, 0}, Buffer{kTagListFrameType, 0}};
  std::map<Sequence, Block> rejected_tags_;
  Sequence sequence_ = 0;
};

}  // namespace
}  // namespace feedrelay

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay;
  FuzzedDataProvider input(data, size);
  CheckedTagList list;
  while (input.remaining_bytes() > 0) {
    if (input.ConsumeBool()) {
      const Block tag = consume_tag(input);
      for (int count = input.ConsumeIntegralInRange(1, 16); count > 0; --count) list.verify_packet(tag);
    } else if (input.ConsumeBool()) {
      list.read_frame(consume_valid_frame(input));
    } else {
      list.read_frame(input.ConsumeBytes<uint8_t>(input.ConsumeIntegralInRange<size_t>(0, 2 * kMaxMessageBytes)));
    }
  }
  return 0;
}
