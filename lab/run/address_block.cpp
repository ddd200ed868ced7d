#include "lab/run/address_block.h"

#include <sys/socket.h>

#include "core/base/random.h"
#include "platform/native_address.h"
#include "transport/connection/connection.h"

namespace feedrelay::lab {
namespace {

constexpr size_t kAttemptCount = 1000;
// The same for all runs, which lock a block by binding this port on its first address.
constexpr size_t kLockPort = 19'999;
constexpr size_t kMinPort = 20'000;
constexpr size_t kPortChoiceCount = 10'000;
constexpr size_t kAdminPortOffset = 2 * kMaxPaths;

// Host numbers within the block.
constexpr size_t kFirstNode = 0x0101;
constexpr size_t kFirstEmulator = 0x6001;
constexpr size_t kEmulatorCount = 0x1f00;
constexpr size_t kFirstSubscriber = 0x8001;
constexpr size_t kSubscriberCount = 0x7f00;

bool can_bind(const SocketAddress& address, int type) {
  const FileDescriptor descriptor(socket(AF_INET, type | SOCK_CLOEXEC, 0));
  const NativeAddress native = NativeAddress::from_address(address);
  return bind(descriptor.get(), &native.generic, native.get_size()) == 0;
}

}  // namespace

Result<AddressBlock> AddressBlock::claim() {
  Random random(Random::draw_system_seed());
  Error last_error{"every port is in use"};
  for (size_t attempt = 0; attempt < kAttemptCount; ++attempt) {
    AddressBlock block;
    block.network_ = static_cast<uint32_t>(0x7f000000 + ((1 + random.draw_index(254)) << 16));
    block.first_port_ = kMinPort + random.draw_index(kPortChoiceCount);
    Result<UdpSocket> lock = UdpSocket::open(block.make_address(1, kLockPort), {.buffer_bytes = 4096});
    if (!lock) {
      last_error = lock.error();
    } else if (block.are_ports_free()) {
      block.lock_ = std::move(*lock);
      return block;
    }
  }
  return make_error("cannot find free addresses in 127.0.0.0/8: {}", last_error.message);
}

SocketAddress AddressBlock::get_node_address(size_t node_index, size_t path_index) const {
  return make_node_address(node_index, path_index);
}

SocketAddress AddressBlock::get_bulk_address(size_t node_index, size_t path_index) const {
  return make_node_address(node_index, kMaxPaths + path_index);
}

SocketAddress AddressBlock::get_admin_address(size_t node_index) const {
  return make_node_address(node_index, kAdminPortOffset);
}

SocketAddress AddressBlock::get_subscriber_address(size_t subscription_index) const {
  return make_address(kFirstSubscriber + subscription_index % kSubscriberCount, 0);
}

SocketAddress AddressBlock::get_emulator_address(size_t forwarding_index) const {
  return make_address(kFirstEmulator + forwarding_index % kEmulatorCount, 0);
}

SocketAddress AddressBlock::make_address(size_t host_number, size_t port) const {
  return SocketAddress::from_ipv4(network_ + static_cast<uint32_t>(host_number), static_cast<uint16_t>(port));
}

SocketAddress AddressBlock::make_node_address(size_t node_index, size_t port_offset) const {
  FEEDRELAY_CHECK(kFirstNode + node_index < kFirstEmulator);
  return make_address(kFirstNode + node_index, first_port_ + port_offset);
}

bool AddressBlock::are_ports_free() const {
  for (size_t offset = 0; offset < kAdminPortOffset; ++offset) {
    if (!can_bind(make_node_address(0, offset), SOCK_DGRAM)) return false;
  }
  return can_bind(get_admin_address(0), SOCK_STREAM);
}

}  // namespace feedrelay::lab
