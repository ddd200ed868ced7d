#include "archive/deletion_order.h"

#include <algorithm>

#include "wire/codec.h"

namespace feedrelay {
namespace {

// The label separates these signatures from the authority's others.
Buffer encode_signed_bytes(const DeletionOrder& order) {
  Buffer bytes;
  MessageWriter{bytes}(std::string("feedrelay deletion"), order.feed, order.from, order.to, order.ranges);
  if (order.scope) MessageWriter{bytes}(*order.scope);
  if (!order.payload_digests.empty()) MessageWriter{bytes}(order.payload_digests);
  return bytes;
}

}  // namespace

WallTime DeletionScope::find_median_time() const {
  std::vector<ClockReading> readings = clock_readings;
  std::ranges::sort(readings, {}, &ClockReading::time);
  return readings[(readings.size() - 1) / 2].time;
}

void DeletionOrder::sign(const Authority& authority) { signature = authority.sign_bytes(encode_signed_bytes(*this)); }

bool DeletionOrder::verify_signature(const Credentials& credentials) const {
  return (scope || payload_digests.empty()) &&
         credentials.verify_authority_signature(encode_signed_bytes(*this), signature);
}

}  // namespace feedrelay
