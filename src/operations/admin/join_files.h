// The file of a join token, and the state directory of an edge that has joined with it.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "core/config/network_config.h"
#include "core/security/join_token.h"
#include "platform/file_descriptor.h"

namespace feedrelay {

struct TokenFile {
  JoinToken token;
  std::vector<NodeContact> gateways;    // Of its region.
  std::vector<Revocation> revocations;  // Of nodes, as of its issue.
};

// Also verifies the token, so that certify_edge succeeds with a valid key.
Result<TokenFile> load_token_file(const std::filesystem::path& path);
// Fails if the file exists.
Result<> save_token_file(const std::filesystem::path& path, const TokenFile& file);

// What an edge has learned from its gateways under one token.
struct EnrollmentState {
  std::string token_serial;
  std::vector<NodeContact> gateways;
  std::map<std::string, Signature> receipts;  // By gateway.
};

class EdgeStateDirectory {
 public:
  // Creates the directory and the key if necessary. Fails while another process has it open.
  static Result<EdgeStateDirectory> open(const std::filesystem::path& path);

  const std::string& get_private_key() const { return private_key_; }
  std::filesystem::path get_key_path() const { return path_ / "edge.toml"; }
  // Has no gateway and no receipt unless the last one that was saved belongs to `token_serial`.
  EnrollmentState load_enrollment(const std::string& token_serial) const;
  // Writes nothing if `state` is that of the previous call. A failure is logged.
  void save_enrollment(const EnrollmentState& state);

 private:
  std::filesystem::path get_enrollment_path() const { return path_ / "enrollment.toml"; }

  std::filesystem::path path_;
  FileDescriptor lock_;
  std::string private_key_;
  std::string enrollment_text_;
};

std::vector<NodeContact> list_gateways(const NetworkConfig& config, const std::string& region);
// The network.toml that the gateways of `region` send to its joined edges. It has no secret, and nothing that concerns
// only other nodes.
std::string format_edge_config(NetworkConfig config, const std::string& region);

}  // namespace feedrelay
