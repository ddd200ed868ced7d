// How a link uses its paths.
#pragma once

#include <cstdint>

namespace feedrelay {

enum class BondingMode : uint8_t {
  kAuto,       // One copy while time allows, spread within each path's capacity; more copies as the slot nears.
  kBroadcast,  // Every packet on every path.
  kBackup,     // One path at a time.
};

}  // namespace feedrelay
