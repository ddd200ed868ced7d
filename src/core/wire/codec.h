// Encoding of control messages. A message is a struct with a `kType` byte and a `visit_fields` member that lists its
// fields in wire order. Integers are LEB128 (signed ones zigzag encoded); strings and vectors carry a count.
#pragma once

#include <algorithm>
#include <array>
#include <limits>
#include <optional>
#include <string>
#include <type_traits>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/units.h"

namespace feedrelay {

// Larger rates saturate, because converting a double of 2^64 or more to an integer is undefined.
inline constexpr double kMaxEncodedRate = 0x1p63;

class MessageWriter {
 public:
  explicit MessageWriter(Buffer& output) : output_(output) {}

  template <class... Fields>
  void operator()(const Fields&... fields) {
    (write(fields), ...);
  }

 private:
  void write_unsigned(uint64_t value) {
    for (; value >= 0x80; value >>= 7) output_.push_back(static_cast<uint8_t>(value | 0x80));
    output_.push_back(static_cast<uint8_t>(value));
  }

  template <class Field>
  void write(const Field& field) {
    if constexpr (std::is_enum_v<Field> || std::is_unsigned_v<Field>) {
      write_unsigned(static_cast<uint64_t>(field));
    } else if constexpr (std::is_integral_v<Field>) {
      write_unsigned((static_cast<uint64_t>(field) << 1) ^ static_cast<uint64_t>(int64_t{field} >> 63));
    } else {
      // visit_fields serves the reader too, so it cannot be const.
      const_cast<Field&>(field).visit_fields(*this);
    }
  }
  void write(Duration duration) { write(duration.count()); }
  template <class Clock>
  void write(std::chrono::time_point<Clock, Duration> time) {
    write(time.time_since_epoch());
  }
  void write(DataRate rate) {
    write_unsigned(rate.bytes_per_second > 0 ? static_cast<uint64_t>(std::min(rate.bytes_per_second, kMaxEncodedRate))
                                             : 0);
  }
  void write(const std::string& text) { write_counted_bytes(text); }
  void write(const Buffer& bytes) { write_counted_bytes(bytes); }
  template <size_t Size>
  void write(const std::array<uint8_t, Size>& bytes) {
    output_.insert(output_.end(), bytes.begin(), bytes.end());
  }
  template <class Element>
  void write(const std::vector<Element>& elements) {
    write_unsigned(elements.size());
    for (const Element& element : elements) write(element);
  }
  template <class Value>
  void write(const std::optional<Value>& value) {
    write(value.has_value());
    if (value) write(*value);
  }
  template <class Container>
  void write_counted_bytes(const Container& bytes) {
    write_unsigned(bytes.size());
    output_.insert(output_.end(), bytes.begin(), bytes.end());
  }

  Buffer& output_;
};

// After the first malformed field, is_valid() is false and later fields read as zero. An enum may hold any value of
// its underlying type. Durations and times are limited to ±2^61 ns, so that the sum of three cannot overflow.
class MessageReader {
 public:
  explicit MessageReader(Bytes input) : input_(input) {}

  template <class... Fields>
  void operator()(Fields&... fields) {
    (read(fields), ...);
  }

  bool is_valid() const { return is_valid_; }
  Bytes get_remaining() const { return input_; }
  void reject() {
    is_valid_ = false;
    input_ = {};
  }

 private:
  uint64_t read_unsigned(uint64_t maximum = std::numeric_limits<uint64_t>::max()) {
    uint64_t value = 0;
    for (unsigned shift = 0; shift < 64 && !input_.empty(); shift += 7) {
      const uint8_t byte = input_.front();
      input_ = input_.subspan(1);
      if (shift == 63 && byte > 1) break;
      value |= uint64_t{byte & 0x7fU} << shift;
      if (byte >= 0x80) continue;
      if (value <= maximum) return value;
      break;
    }
    reject();
    return 0;
  }
  Bytes read_bytes(size_t size) {
    if (size > input_.size()) reject();
    const Bytes bytes = input_.first(is_valid_ ? size : 0);
    input_ = input_.subspan(bytes.size());
    return bytes;
  }

  template <class Field>
  void read(Field& field) {
    if constexpr (std::is_enum_v<Field>) {
      field = static_cast<Field>(read_unsigned(std::numeric_limits<std::underlying_type_t<Field>>::max()));
    } else if constexpr (std::is_unsigned_v<Field>) {
      field = static_cast<Field>(read_unsigned(std::numeric_limits<Field>::max()));
    } else if constexpr (std::is_integral_v<Field>) {
      const uint64_t zigzag = read_unsigned(std::numeric_limits<std::make_unsigned_t<Field>>::max());
      field = static_cast<Field>((zigzag >> 1) ^ (0 - (zigzag & 1)));
    } else {
      field.visit_fields(*this);
    }
  }
  void read(Duration& duration) {
    int64_t count = 0;
    read(count);
    if (Instant{Duration{count}} > kNever || Instant{Duration{count}} < kLongAgo) reject();
    duration = Duration{is_valid_ ? count : 0};
  }
  template <class Clock>
  void read(std::chrono::time_point<Clock, Duration>& time) {
    Duration since_epoch{};
    read(since_epoch);
    time = std::chrono::time_point<Clock, Duration>{since_epoch};
  }
  void read(DataRate& rate) { rate = {std::min(static_cast<double>(read_unsigned()), kMaxEncodedRate)}; }
  void read(std::string& text) { read_counted_bytes(text); }
  void read(Buffer& bytes) { read_counted_bytes(bytes); }
  template <size_t Size>
  void read(std::array<uint8_t, Size>& bytes) {
    const Bytes source = read_bytes(Size);
    std::copy(source.begin(), source.end(), bytes.begin());
  }
  template <class Element>
  void read(std::vector<Element>& elements) {
    // Every element takes at least one byte, which bounds the allocation by the input size.
    elements.resize(read_unsigned(input_.size()));
    for (Element& element : elements) read(element);
  }
  template <class Value>
  void read(std::optional<Value>& value) {
    value.reset();
    if (read_unsigned(1) == 1) read(value.emplace());
  }
  template <class Container>
  void read_counted_bytes(Container& bytes) {
    const Bytes source = read_bytes(read_unsigned());
    bytes.assign(source.begin(), source.end());
  }

  Bytes input_;
  bool is_valid_ = true;
};

// Ranges of the first byte of a message.
inline constexpr uint8_t kFirstLinkMessageType = 0x01;       // core/wire/link_messages.h
inline constexpr uint8_t kFirstAdmissionMessageType = 0x20;  // control/admission/protocol/admission_messages.h
inline constexpr uint8_t kFirstArchiveMessageType = 0x40;    // archive/
inline constexpr uint8_t kFirstTelemetryMessageType = 0x60;
inline constexpr uint8_t kFirstMembershipMessageType = 0xa0;  // control/membership/membership_messages.h

template <class Message>
Buffer encode_message(const Message& message) {
  constexpr size_t kTypicalMessageBytes = 256;
  Buffer output;
  output.reserve(kTypicalMessageBytes);
  output.push_back(Message::kType);
  MessageWriter{output}(message);
  return output;
}

// Returns nullopt if `input` is malformed or of another type. Trailing bytes are ignored: they are padding, or fields
// of a later version.
template <class Message>
std::optional<Message> decode_message(Bytes input) {
  if (input.empty() || input.front() != Message::kType) return std::nullopt;
  Message message{};
  MessageReader reader(input.subspan(1));
  reader(message);
  if (!reader.is_valid()) return std::nullopt;
  return message;
}

}  // namespace feedrelay
