// AES in counter mode, for many short messages under one key.
#pragma once

#include <memory>
#include <span>

#include "core/wire/packet.h"

namespace feedrelay {

class CounterCipher {
 public:
  struct Message {
    Block counter{};  // Of the first block, big-endian. Its last 32 bits must not overflow within `input`.
    Bytes input;      // Not empty.
    uint8_t* output = nullptr;
  };

  CounterCipher();
  CounterCipher(const CounterCipher&) = delete;
  ~CounterCipher();

  // `key` has 16, 24 or 32 bytes.
  void set_key(Bytes key);
  // Encrypts or decrypts each message.
  void apply_keystream(std::span<const Message> messages);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace feedrelay
