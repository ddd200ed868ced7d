// Identifiers shared by all layers.
#pragma once

#include <compare>
#include <cstdint>

namespace feedrelay {

// One run of one publisher. Random, never zero, and never reused.
enum class EpochId : uint64_t {};

// One connection of one node. Never reused while the node runs.
enum class PeerId : uint64_t {};

// A packet's position in its epoch. 64 bits on the wire and in memory, so it never wraps.
using Sequence = uint64_t;

// The sequence numbers from `begin` up to, and excluding, `end`.
struct SequenceRange {
  Sequence begin = 0;
  Sequence end = 0;

  uint64_t get_size() const { return end - begin; }
  bool is_empty() const { return end <= begin; }
  bool contains(Sequence sequence) const { return begin <= sequence && sequence < end; }
  auto operator<=>(const SequenceRange&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(begin, end);
  }
};

}  // namespace feedrelay
