// A deletion with the authority's signature. Archives pass it on whole, so that none has to trust another.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/base/range_set.h"
#include "core/base/stream_position.h"
#include "core/security/authority.h"

namespace feedrelay {

// The first 8 bytes of an order's signature.
enum class OrderId : uint64_t {};

// The greatest difference between two publishers' timestamps of one payload that a deletion allows for.
inline constexpr Duration kMaxCopyOffset = 30s;

struct EpochRange {
  EpochId epoch{};
  SequenceRange range;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(epoch, range);
  }
};

// The packets of `range` whose timestamps are from `from` up to, and excluding, `to`.
struct DeletedSpan {
  SequenceRange range;
  std::optional<WallTime> from;
  std::optional<WallTime> to;

  bool operator==(const DeletedSpan&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(range, from, to);
  }
};

struct PacketDigest {
  WallTime timestamp;
  uint64_t digest = 0;  // From compute_short_digest.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(timestamp, digest);
  }
};

// The first and the last packets that an order erases of one epoch. They locate its times in a later copy.
struct ErasedBorders {
  EpochId epoch{};
  std::vector<PacketDigest> first_packets;  // Empty without `from`.
  std::vector<PacketDigest> last_packets;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(epoch, first_packets, last_packets);
  }
};

// Withholds the packets of an order's times that reach an archive after it. They are saved, and not served.
struct DeletionHold {
  std::optional<EpochId> epoch;
  SequenceRange sequences = kAllSequences;
  WallTime command_time;                  // It ends here, unless an epoch's monotonic clock proves another time.
  std::vector<EpochRange> exempt_ranges;  // The deletion knew these and kept them, or they were not published yet.
  std::vector<ErasedBorders> borders;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(epoch, sequences, command_time, exempt_ranges, borders);
  }
};

struct HoldRelease {
  OrderId order_id{};
  std::optional<std::vector<EpochRange>> ranges;  // Not set: the whole hold ends.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(order_id, ranges);
  }
};

// What manifest versions 4 to 6 have in place of a hold.
struct DeletionScope {
  struct ClockReading {
    uint64_t node_id = 0;
    WallTime time;

    template <class Visitor>
    void visit_fields(Visitor& visit) {
      visit(node_id, time);
    }
  };

  std::optional<EpochId> epoch;
  SequenceRange sequences = kAllSequences;
  std::vector<ClockReading> clock_readings;  // Of the archives, just before the order was signed.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(epoch, sequences, clock_readings);
  }
};

struct DeletionOrder {
  std::string feed;
  // Bounds of the erased packets' timestamps, with which a later time search can exclude them. `to` is exclusive.
  std::optional<WallTime> from;
  std::optional<WallTime> to;
  std::vector<EpochRange> ranges;  // The order erases nothing else.
  Signature signature{};
  // Only stored orders have these two. With digests, which ascend, `scope` covers only packets with those payloads.
  std::optional<DeletionScope> scope;
  std::vector<uint64_t> payload_digests{};
  std::optional<DeletionHold> hold;
  std::vector<HoldRelease> releases;
  // The operator's statement that this epoch's publisher is gone. A packet from that position on voids it.
  std::optional<StreamPosition> epoch_end;

  OrderId get_id() const { return OrderId{load_integer<uint64_t>(signature.data())}; }
  // `hold`, or the one that stands for `scope`.
  std::optional<DeletionHold> find_hold() const;
  void sign(const Authority& authority);
  // True if the trust anchor of `credentials` has signed the other fields.
  bool verify_signature(const Credentials& credentials) const;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(feed, from, to, ranges, signature, scope, payload_digests, hold, releases, epoch_end);
  }
};

// What the authority signs to let the certificate `serial` list orders and holds, and read withheld packets.
Buffer encode_operator_statement(const std::string& serial);

}  // namespace feedrelay
