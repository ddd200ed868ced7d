// The undisturbed part of a random scenario.
#pragma once

#include <fmt/core.h>

#include <cmath>
#include <initializer_list>
#include <string>

#include "lab/scenario/scenario.h"

namespace feedrelay::lab {

// Draws the values of a random scenario. Use each in a statement of its own: the order of arguments is unspecified.
class Chooser {
 public:
  explicit Chooser(uint64_t seed) : random_(seed) {}

  bool draw_chance(double probability) { return random_.draw_fraction() < probability; }
  // From `minimum` to `maximum`, inclusive.
  size_t draw_count(size_t minimum, size_t maximum) { return minimum + random_.draw_index(maximum - minimum + 1); }
  // Rounded to three decimals, so that it prints exactly.
  double draw_number(double minimum, double maximum) {
    return std::round(NumberRange(minimum, maximum).draw_value(random_) * 1000) / 1000;
  }
  template <class Item>
  Item draw_item(std::initializer_list<Item> items) {
    return items.begin()[random_.draw_index(items.size())];
  }

 private:
  Random random_;
};

template <class Value>
void append_key(std::string& text, std::string_view key, const Value& value) {
  text += fmt::format("{} = {}\n", key, value);
}

struct RandomTopology {
  std::string text;  // The scenario without its name, seed, duration_s, [[events]] and [expect].
  Topology topology;
  size_t path_count = 0;
  size_t feed_count = 0;
  double duration_s = 0;
  double delay_s = 0;
  double feed_mbps = 0;            // The highest rate of a feed on the wire.
  double spare_round_trip_ms = 0;  // What further links may add to a chain that is to stay healthy.
  size_t max_joins = 0;            // The edges have room for this many more subscriptions.
  bool allows_detour = false;      // A chain through a third region is short enough to be healthy.
};

// Every chain is healthy, even when it is interrupted for a fifth of the delay.
RandomTopology generate_topology(Chooser& chooser);
// Appends [[uplinks]] tables to `text`, each of which keeps every chain of `network` healthy. Returns their count.
size_t append_uplinks(std::string& text, const RandomTopology& network, Chooser& chooser);

}  // namespace feedrelay::lab
