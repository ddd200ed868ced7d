// Splits the messages of a bulk channel into fragments, and joins them again.
#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <vector>

#include "transport/bulk/bulk_frames.h"

namespace feedrelay {

inline constexpr size_t kMaxBulkMessageBytes = size_t{32} << 20;

enum class BulkPriority : uint8_t { kControl, kUrgentData, kData };

class OutgoingMessages {
  struct Message {
    uint64_t id = 0;
    BulkPriority priority{};
    Buffer bytes;
    uint32_t next_index = 0;
    size_t unacked_count = 0;
  };

 public:
  // Valid until it is passed to add_ack.
  struct Fragment {
    Message* message = nullptr;
    uint32_t index = 0;

    // Without the packet number and the send time.
    BulkFrame make_frame() const;
  };

  void add_message(Buffer bytes, BulkPriority priority);
  bool has_fragment() const { return std::ranges::any_of(queues_, &Queue::has_fragment); }
  // True if the next fragment belongs to a small control message, which need not wait for the rate.
  bool has_unpaced_fragment() const;
  // That of the next fragment, which must exist.
  BulkPriority get_next_priority() const;
  // By priority, and within one, lost fragments first. Pass the result to either add_ack or add_loss, once.
  Fragment take_fragment();
  void add_ack(Fragment fragment);
  void add_loss(Fragment fragment) { get_queue(fragment.message->priority).lost.push_back(fragment); }

  size_t get_unsent_bytes() const { return unsent_bytes_; }
  // Of the messages that are not completely acknowledged.
  size_t get_retained_bytes() const { return retained_bytes_; }

 private:
  struct Queue {
    std::deque<Fragment> lost;
    std::deque<Message*> unsent;

    bool has_fragment() const { return !lost.empty() || !unsent.empty(); }
  };

  Queue& get_queue(BulkPriority priority) { return queues_[static_cast<size_t>(priority)]; }

  std::map<uint64_t, Message> messages_;
  std::array<Queue, 3> queues_;  // By priority.
  uint64_t next_id_ = 0;
  size_t unsent_bytes_ = 0;
  size_t retained_bytes_ = 0;
};

struct ReceiveLimits {
  size_t message_bytes = kMaxBulkMessageBytes;
  size_t partial_bytes = size_t{128} << 20;  // Of all incomplete messages: more than a full window of fetches.
};

class IncomingMessages {
 public:
  void set_limits(ReceiveLimits limits) { limits_ = limits; }
  // Returns false if the fragment exceeds a limit or contradicts an earlier one. It must then not be acknowledged.
  bool add_fragment(const BulkFrame& frame);
  // Each complete message once, in the order of completion.
  std::vector<Buffer> take_messages();
  bool has_partial_message() const { return !partial_.empty(); }

 private:
  struct PartialMessage {
    Buffer bytes;
    std::vector<bool> has_fragment;
    size_t missing_count = 0;
  };

  ReceiveLimits limits_;
  std::map<uint64_t, PartialMessage> partial_;
  std::vector<Buffer> complete_;
  RangeSet completed_ids_;
  size_t partial_bytes_ = 0;
};

}  // namespace feedrelay
