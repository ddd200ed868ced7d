// Consecutive packets of one epoch, in the encoding that disks and bulk transfers share.
#pragma once

#include <string>

#include "core/base/bytes.h"
#include "core/base/range_set.h"
#include "core/wire/packet.h"

namespace feedrelay {

// One epoch of one feed.
struct StreamKey {
  std::string feed;
  EpochId epoch{};

  auto operator<=>(const StreamKey&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(feed, epoch);
  }
};

struct PacketRecord {
  Sequence sequence = 0;
  WallTime timestamp;
  bool is_keyframe = false;
  Bytes payload;
  uint8_t rtp_step = 0;  // As in PacketHeader.

  static PacketRecord from_header(const PacketHeader& header, Bytes payload) {
    return {header.sequence, header.timestamp, header.is_keyframe, payload, header.rtp_step};
  }
};

class PacketRun {
 public:
  // What a packet takes besides its payload.
  static constexpr size_t kRecordHeaderBytes = 10;

  class Iterator {
   public:
    Iterator(const uint8_t* record, Sequence sequence) : record_(record), sequence_(sequence) {}
    PacketRecord operator*() const;
    Iterator& operator++();
    bool operator==(const Iterator& other) const { return record_ == other.record_; }

   private:
    friend class PacketRun;
    const uint8_t* record_;
    Sequence sequence_;
  };

  // `record` must follow the last one, unless the run is empty.
  void append(const PacketRecord& record);
  // The same for all packets of `other`.
  void append(const PacketRun& other);
  // Drops the packets outside `range`.
  void trim(SequenceRange range);
  void reserve_bytes(size_t size) { records_.reserve(size); }

  SequenceRange get_range() const { return range_; }
  size_t get_byte_size() const { return records_.size(); }
  Bytes get_bytes() const { return records_; }
  Iterator begin() const { return {records_.data(), range_.begin}; }
  Iterator end() const { return {records_.data() + records_.size(), range_.end}; }

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(range_, records_);
    if constexpr (requires { visit.reject(); }) {
      if (is_well_formed()) return;
      *this = {};
      visit.reject();
    }
  }

 private:
  bool is_well_formed() const;

  SequenceRange range_;
  // For each packet: timestamp in ns (8), the keyframe flag, the RTP step and the payload size in 1, 4 and 11 bits (2),
  // payload.
  Buffer records_;
};

}  // namespace feedrelay
