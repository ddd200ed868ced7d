#include "operations/admin/config_file.h"

#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include "operations/admin/revocation_file.h"
#include "operations/admin/text_file.h"
#include "tests/support/temporary_directory.h"

namespace feedrelay {
namespace {

// Uses every key, in the form that format_network_config writes.
const std::string kCompleteText = read_text_file("tests/fuzz/seeds/config/network.toml").value_or("");

Result<NetworkConfig> parse_edited(const std::string& old_text, const std::string& new_text) {
  return parse_network_config(absl::StrReplaceAll(kCompleteText, {{old_text, new_text}}), "network.toml");
}

TEST(ConfigFile, ReadsAndWritesEveryKey) {
  const NetworkConfig config = parse_network_config(kCompleteText, "").value();
  EXPECT_EQ(config.delay, 600'500us);
  EXPECT_EQ(config.bonding, BondingMode::kBackup);
  EXPECT_EQ(config.path_rates, (std::vector{DataRate::from_mbps(1200.5), kUnlimitedRate}));
  EXPECT_EQ(config.find_node("archive")->role, Role::kArchive);
  EXPECT_EQ(config.find_feed("feed-0")->bitrate, DataRate::from_mbps(27.5));
  EXPECT_EQ(format_network_config(config), kCompleteText);
}

TEST(ConfigFile, TheVersionIsTheModificationTimeOfTheFile) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "network.toml";
  ASSERT_TRUE(replace_text_file(path, kCompleteText));
  last_write_time(path, std::chrono::file_clock::from_sys(WallTime{1'800'000'000s}));
  EXPECT_EQ(load_network_config(path).value().version, 1'800'000'000'000'000'000U);
}

TEST(ConfigFile, ResolvesAHostNameThatHasOneAddressForAllHosts) {
  const auto parse_with_address = [](const std::string& address) {
    const auto resolve = [](const std::string& host) -> Result<std::vector<SocketAddress>> {
      const SocketAddress first = SocketAddress::from_ipv4(0xc0000201, 0);
      if (host == "ingest.example") return std::vector{first};
      if (host == "pool") return std::vector{first, SocketAddress::from_ipv4(0xc0000202, 0)};
      if (host == "self" || host == "localhost") return std::vector{SocketAddress::from_ipv4(0x7f000101, 0)};
      return make_error("unknown host");
    };
    const Result<NetworkConfig> config =
        parse_network_config(absl::StrReplaceAll(kCompleteText, {{"127.0.0.1:7101", address}}), "a", resolve);
    return config ? config->nodes.at(0).addresses.at(0).to_string() : config.error().message;
  };
  const std::pair<const char*, const char*> cases[] = {
      {"ingest.example:9", "192.0.2.1:9"},
      {"localhost:9", "127.0.1.1:9"},
      {"other:9", "a:12: nodes.addresses: unknown host"},
      {"pool:9", "has 2 addresses"},
      {"self:9", "has a loopback address"},
      {"ingest.example:x", "invalid port"},
      {"ingest.example", "has no port"},
      {"192.0.2:9", "invalid IP address"},
  };
  for (const auto& [address, expected] : cases)
    EXPECT_NE(parse_with_address(address).find(expected), std::string::npos) << parse_with_address(address);
}

TEST(ConfigFile, IgnoresByteOrderMarkLineEndingsAndCaseOfValues) {
  const std::string text =
      "\xef\xbb\xbf" + absl::StrReplaceAll(kCompleteText, {{"\n", "\r\n"}, {"backup", "BACKUP"}, {"4f1c", "4F1C"}});
  EXPECT_EQ(format_network_config(parse_network_config(text, "").value()), kCompleteText);
}

TEST(ConfigFile, NamesTheLineAndCauseOfAnError) {
  const std::array<const char*, 3> cases[] = {
      {"delay_ms", "Delay_ms", ":1: unknown key \"Delay_ms\"; keys are case-sensitive: write \"delay_ms\""},
      {"workers", "threads", ":22: unknown key \"threads\"; expected one of: name, role"},
      {"[[feeds]]", "[[feed]]", ":33: unknown key \"feed\""},
      {"[[feeds]]", "[feeds]", ":33: feeds: expected an array"},
      {"bitrate_mbps", "bitrate", ":33: feeds.bitrate_mbps: missing key; expected a number; also network.toml:36"},
      {"600.5", "\"600\"", ":1: delay_ms: expected a number, found a value of type string"},
      {"600.5", "2.5", ":1: delay_ms: 2.5 is out of range; expected 10 to 60000"},
      {"600.5", "nan", ":1: delay_ms: nan is out of range"},
      {"600.5", "600,5", ":1: invalid TOML"},
      {"backup", "both", ":2: bonding: unknown value \"both\"; expected one of: auto, broadcast, backup"},
      {"inf]", "1, 1, 1, 1]", ":3: path_rates_mbps: expected at most 4 paths"},
      {"ingest:0:0", "../ingest", ":8: nodes.name: name \"../ingest\" is invalid"},
      {"ingest:0:0", "gateway", ":15: nodes.name: duplicate name \"gateway\""},
      {"\"east\"\nvenue", "\"East\"\nvenue", ":10: nodes.region: no gateway has region \"East\""},
      {"role = \"ingest\"", "role = \"edge\"", ":11: nodes.venue: only a node with role \"ingest\" has this key"},
      {"127.0.0.1:7101", "localhost:7101", ":12: nodes.addresses: address \"localhost:7101\" has an invalid IP"},
      {"127.0.0.1:7101", "0.0.0.0:7101", ":12: nodes.addresses: 0.0.0.0:7101 is a wildcard"},
      {"7101", "0", ":12: nodes.addresses: port 0 is invalid"},
      {"[\"127.0.0.1:7101\"]", "[]", ":12: nodes.addresses: found 0 addresses; expected 1 to 4"},
      {"7501", "7101", ":30: nodes.bulk_addresses: 127.0.0.1:7101 is already used by node \"ingest:0:0\""},
      {"stadium\"\nbitrate", "arena\"\nbitrate", ":35: feeds.venue: no ingest has venue \"arena\""},
      {"to = \"archive\"", "to = \"edge\"", ":40: route_overrides.to: no node is named \"edge\""},
      {"4f1c", "", ":45: revocations.serial: serial \"0a9be2d37765\" is invalid"},
      {"delay_ms", "\xff\xfe", ": the file is UTF-16 or binary"},
  };
  for (const auto& [old_text, new_text, expected_message] : cases) {
    const Result<NetworkConfig> config = parse_edited(old_text, new_text);
    ASSERT_FALSE(config) << new_text;
    EXPECT_EQ(config.error().message.find(std::string("network.toml") + expected_message), 0U)
        << config.error().message;
  }
}

TEST(ConfigFile, QuotesInvalidUtf8AndShortensLongValues) {
  EXPECT_TRUE(parse_serial("\xe0").error().message.starts_with(R"(serial "\xe0" is invalid)"));
  const std::string message = parse_edited("backup", std::string(79, 'x') + "€").error().message;
  EXPECT_NE(message.find(R"(xx\xe2...")"), std::string::npos) << message;
}

TEST(ConfigFile, RefusesEmptyAndOversizedInput) {
  EXPECT_EQ(parse_network_config("", "a").error().message, "a:1: nodes: expected at least one [[nodes]] table");
  std::string dotted_key;
  while (dotted_key.size() < 20'000) dotted_key += "a.";
  EXPECT_EQ(parse_network_config(dotted_key + "a = 1", "a").error().message, "a:1: line has more than 8192 dots");
  EXPECT_EQ(load_network_config("/dev/zero").error().message, "/dev/zero exceeds 16777216 bytes");
}

TEST(ConfigFile, RefusesToReloadWhatNeedsARestart) {
  const NetworkConfig running = parse_network_config(kCompleteText, "").value();
  EXPECT_TRUE(validate_reload(running, parse_edited("draining = true", "").value(), "gateway"));
  const NetworkConfig moved = parse_edited("7101", "7102").value();
  EXPECT_TRUE(validate_reload(running, moved, "gateway"));
  EXPECT_EQ(validate_reload(running, moved, "ingest:0:0").error().message,
            "changing the addresses of node \"ingest:0:0\" requires a restart");
  EXPECT_FALSE(validate_reload(running, parse_edited("ingest:0:0", "other").value(), "ingest:0:0"));
}

}  // namespace
}  // namespace feedrelay
