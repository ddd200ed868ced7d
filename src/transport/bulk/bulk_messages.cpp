#include "transport/bulk/bulk_messages.h"

#include <algorithm>

#include "core/base/error.h"
#include "core/base/prefetch.h"

namespace feedrelay {
namespace {

// Bounds the count of partial messages and of the holes between completed ones.
constexpr uint64_t kMaxMessageIdLead = 1 << 14;
constexpr size_t kMaxUnpacedMessageBytes = 4 * BulkFrame::kFragmentBytes;
constexpr size_t kPrefetchFragments = 3;

// Another core has written a reply, or has last used its buffer, so each fragment would wait for main memory.
void prefetch_later_fragment(Bytes message, size_t index) {
  const size_t offset = (index + kPrefetchFragments) * BulkFrame::kFragmentBytes;
  if (offset + BulkFrame::kFragmentBytes <= message.size()) prefetch_bytes(&message[offset], BulkFrame::kFragmentBytes);
}

}  // namespace

BulkFrame OutgoingMessages::Fragment::make_frame() const {
  const Bytes tail = Bytes(message->bytes).subspan(index * BulkFrame::kFragmentBytes);
  return {.message_id = message->id,
          .message_size = static_cast<uint32_t>(message->bytes.size()),
          .fragment_index = index,
          .fragment = tail.first(std::min(tail.size(), BulkFrame::kFragmentBytes))};
}

void OutgoingMessages::add_message(Buffer bytes, BulkPriority priority) {
  FEEDRELAY_CHECK(!bytes.empty());
  unsent_bytes_ += bytes.size();
  retained_bytes_ += bytes.size();
  Message& message = messages_[next_id_];
  message.id = next_id_++;
  message.unacked_count = BulkFrame::count_fragments(bytes.size());
  message.bytes = std::move(bytes);
  message.priority = priority;
  get_queue(priority).unsent.push_back(&message);
}

bool OutgoingMessages::has_unpaced_fragment() const {
  const Queue& control = queues_.front();
  if (!control.has_fragment()) return false;
  const Message* const message = control.lost.empty() ? control.unsent.front() : control.lost.front().message;
  return message->bytes.size() <= kMaxUnpacedMessageBytes;
}

BulkPriority OutgoingMessages::get_next_priority() const {
  return static_cast<BulkPriority>(std::ranges::find_if(queues_, &Queue::has_fragment) - queues_.begin());
}

OutgoingMessages::Fragment OutgoingMessages::take_fragment() {
  Queue& queue = *std::ranges::find_if(queues_, &Queue::has_fragment);
  if (!queue.lost.empty()) {
    const Fragment fragment = queue.lost.front();
    queue.lost.pop_front();
    return fragment;
  }
  Message& message = *queue.unsent.front();
  const Fragment fragment{&message, message.next_index++};
  if (message.next_index == BulkFrame::count_fragments(message.bytes.size())) queue.unsent.pop_front();
  prefetch_later_fragment(message.bytes, fragment.index);
  unsent_bytes_ -= fragment.make_frame().fragment.size();
  return fragment;
}

void OutgoingMessages::add_ack(Fragment fragment) {
  if (--fragment.message->unacked_count > 0) return;
  retained_bytes_ -= fragment.message->bytes.size();
  messages_.erase(uint64_t{fragment.message->id});
}

bool IncomingMessages::add_fragment(const BulkFrame& frame) {
  auto found = partial_.find(frame.message_id);
  if (found == partial_.end()) {
    if (completed_ids_.contains(frame.message_id)) return true;
    const uint64_t first_incomplete_id = completed_ids_.contains(0) ? completed_ids_.get_ranges().front().end : 0;
    if (frame.message_size > limits_.message_bytes || partial_bytes_ + frame.message_size > limits_.partial_bytes ||
        frame.message_id > first_incomplete_id + kMaxMessageIdLead) {
      return false;
    }
    const size_t count = BulkFrame::count_fragments(frame.message_size);
    found =
        partial_.emplace(frame.message_id, PartialMessage{Buffer(frame.message_size), std::vector<bool>(count), count})
            .first;
    partial_bytes_ += frame.message_size;
  }
  PartialMessage& message = found->second;
  if (frame.message_size != message.bytes.size()) return false;
  if (message.has_fragment[frame.fragment_index]) return true;
  message.has_fragment[frame.fragment_index] = true;
  prefetch_later_fragment(message.bytes, frame.fragment_index);
  std::memcpy(&message.bytes[frame.fragment_index * BulkFrame::kFragmentBytes], frame.fragment.data(),
              frame.fragment.size());
  if (--message.missing_count > 0) return true;
  partial_bytes_ -= frame.message_size;
  complete_.push_back(std::move(message.bytes));
  completed_ids_.add(SequenceRange{frame.message_id, frame.message_id + 1});
  partial_.erase(found);
  return true;
}

std::vector<Buffer> IncomingMessages::take_messages() { return std::exchange(complete_, {}); }

}  // namespace feedrelay
