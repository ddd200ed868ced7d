// A message with a field of every type that core/wire/codec.h supports.
#pragma once

#include "core/base/address.h"
#include "core/base/ids.h"
#include "core/wire/codec.h"

namespace feedrelay {

struct SampleMessage {
  static constexpr uint8_t kType = 7;
  bool flag = false;
  uint8_t narrow_unsigned = 0;
  int32_t narrow_signed = 0;
  int64_t wide_signed = 0;
  EpochId epoch{};
  Duration duration{};
  WallTime time;
  DataRate rate;
  std::string text;
  Buffer bytes;
  std::vector<SequenceRange> ranges;
  std::vector<std::vector<std::string>> nested_lists;
  std::optional<SocketAddress> address;

  bool operator==(const SampleMessage&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(flag, narrow_unsigned, narrow_signed, wide_signed, epoch, duration, time, rate, text, bytes, ranges,
          nested_lists, address);
  }
};

}  // namespace feedrelay
