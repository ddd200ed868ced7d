#include "archive/storage/packet_run.h"

#include <algorithm>

#include "core/base/error.h"
#include "core/base/prefetch.h"

namespace feedrelay {
namespace {

constexpr size_t kSizeOffset = 8;
constexpr uint16_t kKeyframeBit = 0x8000;
constexpr uint16_t kRtpStepUnit = 0x800;
static_assert(kMaxPayloadBytes < kRtpStepUnit && (kMaxRtpStep + 1) * kRtpStepUnit == kKeyframeBit);

size_t read_payload_size(const uint8_t* record) { return load_integer<uint16_t>(record + kSizeOffset) % kRtpStepUnit; }

}  // namespace

PacketRecord PacketRun::Iterator::operator*() const {
  const auto size_field = load_integer<uint16_t>(record_ + kSizeOffset);
  return {.sequence = sequence_,
          .timestamp = WallTime{Duration{load_integer<int64_t>(record_)}},
          .is_keyframe = size_field >= kKeyframeBit,
          .payload = {record_ + kRecordHeaderBytes, read_payload_size(record_)},
          .rtp_step = static_cast<uint8_t>(size_field % kKeyframeBit / kRtpStepUnit)};
}

PacketRun::Iterator& PacketRun::Iterator::operator++() {
  record_ += kRecordHeaderBytes + read_payload_size(record_);
  ++sequence_;
  return *this;
}

void PacketRun::append(const PacketRecord& record) {
  if (range_.is_empty()) range_ = {record.sequence, record.sequence};
  FEEDRELAY_CHECK(record.sequence == range_.end && record.payload.size() <= kMaxPayloadBytes &&
                  record.rtp_step <= kMaxRtpStep);
  std::array<uint8_t, kRecordHeaderBytes> header;
  store_integer(header.data(), record.timestamp.time_since_epoch().count());
  store_integer(&header[kSizeOffset],
                static_cast<uint16_t>(record.payload.size() + size_t{record.rtp_step} * kRtpStepUnit +
                                      (record.is_keyframe ? kKeyframeBit : 0)));
  records_.insert(records_.end(), header.begin(), header.end());
  records_.insert(records_.end(), record.payload.begin(), record.payload.end());
  ++range_.end;
  // The next record's memory was last used by another thread, long ago.
  prefetch_bytes(records_.data() + records_.size(),
                 std::min(records_.capacity() - records_.size(), kRecordHeaderBytes + record.payload.size()));
}

void PacketRun::append(const PacketRun& other) {
  if (range_.is_empty()) range_ = {other.range_.begin, other.range_.begin};
  FEEDRELAY_CHECK(other.range_.begin == range_.end);
  records_.insert(records_.end(), other.records_.begin(), other.records_.end());
  range_.end = other.range_.end;
}

void PacketRun::trim(SequenceRange range) {
  range = intersect_ranges(range, range_);
  if (range == range_) return;
  if (range.is_empty()) {
    *this = {};
    return;
  }
  Iterator position = begin();
  while (position.sequence_ < range.begin) ++position;
  const ptrdiff_t begin_offset = position.record_ - records_.data();
  while (position.sequence_ < range.end) ++position;
  records_.resize(static_cast<size_t>(position.record_ - records_.data()));
  records_.erase(records_.begin(), records_.begin() + begin_offset);
  range_ = range;
}

bool PacketRun::is_well_formed() const {
  size_t offset = 0;
  uint64_t count = 0;
  for (; offset + kRecordHeaderBytes <= records_.size(); ++count) {
    const size_t payload_size = read_payload_size(&records_[offset]);
    const Duration since_epoch{load_integer<int64_t>(&records_[offset])};
    if (payload_size > kMaxPayloadBytes || since_epoch < 0s || since_epoch > kNever.time_since_epoch()) return false;
    offset += kRecordHeaderBytes + payload_size;
  }
  return offset == records_.size() && !range_.is_empty() && range_.end <= kEndOfSequences && count == range_.get_size();
}

}  // namespace feedrelay
