// Format and AES-128-GCM protection of control datagrams. See journal/connections.md.
#pragma once

#include <optional>

#include "core/wire/connection_id.h"
#include "core/wire/datagram.h"

namespace feedrelay {

// Type (1), worker index (1), connection ID (8), flags (1), counter (8).
inline constexpr size_t kControlHeaderBytes = 19;
// Half the confidentiality limit of RFC 9001, section 6.6.
inline constexpr uint64_t kDatagramsPerControlKey = uint64_t{1} << 22;

struct ControlHeader {
  uint8_t worker_index = 0;
  ConnectionId connection_id{};
  uint8_t path_index = 0;  // Below 128.
  bool is_frame = false;   // The plaintext is for the connection itself, not for its handler.
  uint64_t counter = 0;    // Per path and direction.

  // Returns nullopt unless `datagram` is a control datagram with a tag and at least one byte of ciphertext.
  static std::optional<ControlHeader> parse(const Datagram& datagram);
  bool operator==(const ControlHeader&) const = default;
};

// The keys of one direction of one path. The counter is the nonce and also selects the key, so that key updates need no
// signalling. A plain value: cipher contexts are cached per thread.
class ControlCipher {
 public:
  explicit ControlCipher(const Block& secret = {}) : secret_(secret) {}

  // `output` has room for kControlHeaderBytes + plaintext.size() + kTagBytes. header.counter must never repeat.
  Datagram seal(const ControlHeader& header, Bytes plaintext, uint8_t* output);
  // `header` was parsed from `datagram`, and `output` has room for its body. Returns the plaintext, which is empty if
  // the datagram is not authentic.
  Bytes open(const ControlHeader& header, const Datagram& datagram, uint8_t* output);

 private:
  struct Key {
    uint64_t generation = UINT64_MAX;
    Block bytes{};
  };
  Key get_key(uint64_t counter) const;

  Block secret_;
  Key key_;
};

}  // namespace feedrelay
