// Lets a fuzzer change the fields of a valid message, to values near the old ones or near the limits of their types.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include "core/wire/codec.h"

namespace feedrelay {

// A visitor for visit_fields. One input byte per field decides whether it changes.
class FieldFuzzer {
 public:
  explicit FieldFuzzer(FuzzedDataProvider& input) : input_(input) {}

  template <class... Fields>
  void operator()(Fields&... fields) {
    (change(fields), ...);
  }

 private:
  uint64_t change_integer(uint64_t value) {
    const auto action = input_.ConsumeIntegral<uint8_t>();
    if (action < 0xd0) return value;
    const auto step = static_cast<uint64_t>(input_.ConsumeIntegralInRange<int64_t>(INT8_MIN, INT8_MAX));
    const uint64_t scaled_step = step << input_.ConsumeIntegralInRange(0, 63);
    return action < 0xf0 ? value + scaled_step : scaled_step - (action & 1);
  }

  template <class Field>
  void change(Field& field) {
    if constexpr (std::is_enum_v<Field> || std::is_integral_v<Field>) {
      field = static_cast<Field>(change_integer(static_cast<uint64_t>(field)));
    } else {
      field.visit_fields(*this);
    }
  }
  void change(Duration& duration) {
    const auto count = static_cast<int64_t>(change_integer(static_cast<uint64_t>(duration.count())));
    duration = std::clamp(Instant{Duration{count}}, kLongAgo, kNever).time_since_epoch();
  }
  template <class Clock>
  void change(std::chrono::time_point<Clock, Duration>& time) {
    Duration since_epoch = time.time_since_epoch();
    change(since_epoch);
    time = std::chrono::time_point<Clock, Duration>{since_epoch};
  }
  void change(DataRate& rate) { rate = {static_cast<double>(change_integer(0))}; }
  void change(std::string& text) { text.resize(change_integer(text.size()) % 1400, 'x'); }
  template <size_t Size>
  void change(std::array<uint8_t, Size>& /*bytes*/) {}
  template <class Element>
  void change(std::vector<Element>& elements) {
    const Element filler = elements.empty() ? Element{} : elements.front();
    elements.resize(change_integer(elements.size()) % 8, filler);
    for (Element& element : elements) change(element);
  }
  template <class Value>
  void change(std::optional<Value>& value) {
    if (change_integer(1) != 1) value.reset();
    if (value) change(*value);
  }

  FuzzedDataProvider& input_;
};

template <class Number, class Value>
void visit_packed(FieldFuzzer& fuzzer, Number& number, std::optional<Value>& value) {
  fuzzer(number, value);
}

inline void visit_flags(FieldFuzzer& fuzzer, bool& first, bool& second) { fuzzer(first, second); }

}  // namespace feedrelay
