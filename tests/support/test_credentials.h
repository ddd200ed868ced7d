// Credentials and environments for tests, all from one authority.
#pragma once

#include <string>

#include "core/base/random.h"
#include "core/security/authority.h"
#include "transport/connection/environment.h"

namespace feedrelay {

// The wall time at Instant{}.
inline constexpr WallTime kTestStartWallTime{1'800'000'000s};

inline const Authority& get_test_authority() {
  static const Authority authority = Authority::generate();
  return authority;
}

inline Identity make_node_identity(const std::string& name) {
  return {.name = name, .is_node = true, .expiry = kTestStartWallTime + 1000h};
}

inline Identity make_client_identity(const std::string& name, const Grant& grant = {{"*"}, {"*"}, {"*"}}) {
  return {.name = name, .grant = grant, .expiry = kTestStartWallTime + 1000h};
}

inline Credentials issue_credentials(const Identity& identity, const Authority& authority = get_test_authority()) {
  return Credentials::load(authority.issue(identity).value()).value();
}

// Pass another `restart_count` for each run of the same identity.
inline Environment make_environment(Network& network, const Credentials& credentials, uint64_t restart_count = 0) {
  return {.network = &network,
          .credentials = credentials,
          .seed = hash_text(credentials.get_identity().name, restart_count),
          .start_wall_time = kTestStartWallTime};
}

}  // namespace feedrelay
