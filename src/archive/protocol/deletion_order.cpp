#include "archive/protocol/deletion_order.h"

#include <algorithm>

#include "core/wire/codec.h"

namespace feedrelay {
namespace {

bool has_version7_fields(const DeletionOrder& order) {
  return order.hold || !order.releases.empty() || order.epoch_end;
}

// The labels separate these signatures from each other, and from the authority's others.
Buffer encode_signed_bytes(const DeletionOrder& order) {
  Buffer bytes;
  MessageWriter write(bytes);
  write(std::string(has_version7_fields(order) ? "feedrelay deletion and hold" : "feedrelay deletion"), order.feed,
        order.from, order.to, order.ranges);
  if (has_version7_fields(order)) write(order.hold, order.releases, order.epoch_end);
  if (order.scope) write(*order.scope);
  if (!order.payload_digests.empty()) write(order.payload_digests);
  return bytes;
}

}  // namespace

std::optional<DeletionHold> DeletionOrder::find_hold() const {
  if (!scope || scope->clock_readings.empty()) return hold;
  std::vector<DeletionScope::ClockReading> readings = scope->clock_readings;
  std::ranges::sort(readings, {}, &DeletionScope::ClockReading::time);
  return DeletionHold{scope->epoch, scope->sequences, readings[(readings.size() - 1) / 2].time};
}

void DeletionOrder::sign(const Authority& authority) { signature = authority.sign_bytes(encode_signed_bytes(*this)); }

bool DeletionOrder::verify_signature(const Credentials& credentials) const {
  return (scope || payload_digests.empty()) &&
         credentials.verify_authority_signature(encode_signed_bytes(*this), signature);
}

Buffer encode_operator_statement(const std::string& serial) {
  Buffer bytes;
  MessageWriter{bytes}(std::string("feedrelay deletion survey"), serial);
  return bytes;
}

}  // namespace feedrelay
