#include "app/cli/entry_distribution.h"

#include <fcntl.h>
#include <sys/file.h>

#include "operations/admin/revocation_file.h"
#include "operations/admin/text_file.h"
#include "platform/host_environment.h"
#include "platform/udp_network.h"

namespace feedrelay {

FileDescriptor lock_config_directory(const std::filesystem::path& config_path) {
  std::error_code error;
  FileDescriptor directory(open(canonical(config_path, error).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  flock(directory.get(), LOCK_EX);
  return directory;
}

Result<> append_entries(const std::string& config_path, std::span<const Revocation> entries) {
  const FileDescriptor lock = lock_config_directory(config_path);
  return read_text_file(config_path).and_then([&](const std::string& text) {
    return replace_text_file(config_path, text + format_signed_revocations(entries));
  });
}

Result<> send_entries(const Credentials& credentials, std::span<const NodeConfig> nodes,
                      const std::vector<std::string>& subjects,
                      const std::function<void(const RevocationClient& client)>& on_finished) {
  std::vector<NodeContact> contacts;
  contacts.reserve(nodes.size());
  for (const NodeConfig& node : nodes)
    contacts.push_back({node.name, node.role == Role::kArchive ? node.bulk_addresses : node.addresses});
  return UdpNetwork::open_client().map([&](const std::unique_ptr<UdpNetwork>& network) {
    EventLoop loop;
    RevocationClient client(create_host_environment(*network, credentials), contacts, subjects);
    const HostedNode hosted(loop, *network, client);
    while (!client.is_finished()) loop.run_once();
    on_finished(client);
  });
}

}  // namespace feedrelay
