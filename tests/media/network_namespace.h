// Lets a test configure interfaces, routes and queues.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>

namespace feedrelay {

// NOLINTNEXTLINE(cert-env33-c,concurrency-mt-unsafe): the commands are literals of the tests.
inline bool run_shell(const std::string& command) { return std::system(command.c_str()) == 0; }

// Returns true in a private network namespace. Otherwise runs the current test again in one, and returns false.
inline bool enter_network_namespace(const std::string& unshare_options = "") {
  if (secure_getenv("FEEDRELAY_TEST_HAS_PRIVATE_NETWORK") != nullptr) return true;
  const testing::TestInfo& test = *testing::UnitTest::GetInstance()->current_test_info();
  const std::string prefix = "FEEDRELAY_TEST_HAS_PRIVATE_NETWORK=1 unshare --map-root-user --net " + unshare_options;
  if (!run_shell(prefix + " true")) {
    [] { GTEST_SKIP() << "the host does not allow network namespaces"; }();
    return false;
  }
  EXPECT_TRUE(run_shell(fmt::format(
      R"({} sh -c 'PATH=$PATH:/usr/sbin; ip link set lo up && exec timeout 100 "$@"' - '{}' --gtest_filter={}.{})",
      prefix, std::filesystem::read_symlink("/proc/self/exe").string(), test.test_suite_name(), test.name())));
  return false;
}

// Creates the interface netINDEX with 10.0.INDEX.1 and fd00:INDEX::1. The neighbour 10.0.INDEX.2 never answers.
inline void create_interface(int index) {
  ASSERT_TRUE(run_shell(fmt::format(
      "ip link add net{0} type veth peer name peer{0} && ip address add 10.0.{0}.1/24 broadcast + dev net{0} && "
      "ip address add fd00:{0}::1/64 dev net{0} nodad && ip link set net{0} up && ip link set peer{0} up && "
      "ip neighbour add 10.0.{0}.2 lladdr 02:00:00:00:00:02 dev net{0}",
      index)));
}

}  // namespace feedrelay
