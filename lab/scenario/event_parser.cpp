#include "lab/scenario/event_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "lab/scenario/value_parser.h"

namespace feedrelay::lab {
namespace {

// In the order of the enumerations.
constexpr std::string_view kActionNames[] = {
    "cut",  "impair", "flap",   "kill",  "pause",       "wipe_disk", "clock_step",  "bitrate",      "stall",
    "join", "leave",  "replay", "drain", "change_port", "mute",      "damage_disk", "throttle_cpu", "steal"};
constexpr std::string_view kDirectionNames[] = {"both", "forward", "reverse"};

struct TargetForm {
  std::string_view name;
  TargetKind kind;
  std::string_view syntax;
  std::optional<size_t> group_count;
  std::optional<size_t> index_count;
  bool takes_percent = false;
};

std::vector<TargetForm> list_target_forms(const Scenario& scenario) {
  const Topology& topology = scenario.topology;
  return {
      {"path", TargetKind::kPath, "path:N", {}, scenario.paths.size()},
      {"venue_link", TargetKind::kVenueLink, "venue_link:VENUE:N", topology.venues, topology.ingests_per_venue},
      {"uplink", TargetKind::kUplink, "uplink:N", {}, scenario.uplinks.size()},
      {"ingest", TargetKind::kIngest, "ingest:VENUE:N", topology.venues, topology.ingests_per_venue},
      {"gateway", TargetKind::kGateway, "gateway:REGION:N", topology.regions, topology.gateways_per_region},
      {"edge", TargetKind::kEdge, "edge:REGION:N or edge:REGION:P%", topology.regions, topology.edges_per_region, true},
      {"archive", TargetKind::kArchive, "archive:N", {}, topology.archives},
      {"publisher", TargetKind::kPublisher, "publisher:FEED or publisher:FEED:N", {}, scenario.feeds.count},
      {"access", TargetKind::kAccess, "access:P%", {}, {}, true},
      {"subscribers", TargetKind::kSubscribers, "subscribers:P%", {}, {}, true},
  };
}

Result<std::optional<size_t>> parse_position(const std::string& text, size_t count) {
  if (count == 0) return make_error("the scenario has no such item");
  if (text == "*") return std::nullopt;
  size_t index = 0;
  if (!absl::SimpleAtoi(text, &index) || index >= count) {
    return make_error("position \"{}\" must be * or an integer from 0 to {}", text, count - 1);
  }
  return index;
}

Result<Target> parse_positions(const TargetForm& form, const std::vector<std::string>& parts) {
  if (parts.size() != (form.group_count ? 3 : 2)) return make_error("expected the form {}", form.syntax);
  Target target{.kind = form.kind};
  if (form.group_count) {
    const auto group = parse_position(parts[1], *form.group_count);
    if (!group) return tl::unexpected(group.error());
    target.group = *group;
  }
  const std::string& last = parts.back();
  if (form.takes_percent && last.ends_with('%')) {
    double percent = 0;
    if (!absl::SimpleAtod(last.substr(0, last.size() - 1), &percent) || !(percent > 0 && percent <= 100)) {
      return make_error("\"{}\" must be a percentage above 0 and up to 100", last);
    }
    target.percent = percent;
  } else if (form.index_count) {
    const auto index = parse_position(last, *form.index_count);
    if (!index) return tl::unexpected(index.error());
    target.index = *index;
  } else if (last != "*") {
    return make_error("expected the form {}", form.syntax);
  }
  return target;
}

std::optional<size_t> find_feed_index(const std::string& name, size_t feed_count) {
  for (size_t index = 0; index < feed_count; ++index) {
    if (name == get_feed_name(index)) return index;
  }
  return std::nullopt;
}

// A publisher's feed is given by its index or by its name.
Result<Target> parse_publisher_target(const TargetForm& form, std::vector<std::string> parts,
                                      const Scenario& scenario) {
  Result<std::optional<size_t>> publisher_index;
  if (parts.size() == 3) {
    publisher_index = parse_position(parts.back(), scenario.feeds.publishers_per_feed);
    if (!publisher_index) return tl::unexpected(publisher_index.error());
    parts.pop_back();
  }
  if (const auto index = find_feed_index(parts.back(), scenario.feeds.count)) parts.back() = std::to_string(*index);
  Result<Target> target = parse_positions(form, parts);
  if (target) target->publisher_index = *publisher_index;
  return target;
}

Result<Target> parse_target(const std::string& text, const Scenario& scenario) {
  const std::vector<std::string> parts = absl::StrSplit(absl::AsciiStrToLower(text), ':');
  std::vector<std::string_view> syntaxes;
  for (const TargetForm& form : list_target_forms(scenario)) {
    if (form.name == parts[0]) {
      return form.kind == TargetKind::kPublisher ? parse_publisher_target(form, parts, scenario)
                                                 : parse_positions(form, parts);
    }
    syntaxes.push_back(form.syntax);
  }
  return make_error("unknown target {}; expected one of: {}", quote_text(text), fmt::join(syntaxes, ", "));
}

bool is_node(TargetKind kind) {
  return kind == TargetKind::kIngest || kind == TargetKind::kGateway || kind == TargetKind::kEdge ||
         kind == TargetKind::kArchive;
}

bool is_applicable(Action action, TargetKind kind) {
  const bool is_process = is_node(kind) || kind == TargetKind::kPublisher;
  switch (action) {
    case Action::kKill:
    case Action::kWipeDisk:
      return is_process;
    case Action::kPause:
    case Action::kClockStep:
    case Action::kThrottleCpu:
    case Action::kSteal:
      return is_process || kind == TargetKind::kSubscribers;
    case Action::kBitrate:
    case Action::kMute:
      return kind == TargetKind::kPublisher;
    case Action::kStall:
    case Action::kChangePort:
      return kind == TargetKind::kSubscribers;
    case Action::kDamageDisk:
      return kind == TargetKind::kArchive;
    case Action::kDrain:
      return is_node(kind) && kind != TargetKind::kArchive;
    default:
      return true;
  }
}

size_t parse_feed(TomlValue value, size_t feed_count) {
  if (!value.is_string()) return parse_index(value, feed_count);
  const std::optional<size_t> index = find_feed_index(value.get_string(), feed_count);
  if (!index) value.reject("no synthetic feed has this name");
  return index.value_or(0);
}

std::vector<size_t> parse_indexes(TomlValue array, size_t count, decltype(parse_index) parse_element = parse_index) {
  std::vector<size_t> indexes;
  for (const TomlValue element : array.get_elements()) indexes.push_back(parse_element(element, count));
  if (array && indexes.empty()) array.reject("must not be empty");
  return indexes;
}

void parse_untargeted_keys(TomlValue table, const Scenario& scenario, Event& event) {
  event.count = parse_count(table["count"], 1, kMaxSubscriptions);
  if (scenario.feeds.count == 0) table["action"].reject("there is no synthetic feed");
  if (event.action != Action::kLeave) event.feeds = parse_indexes(table["feeds"], scenario.feeds.count, parse_feed);
  if (event.action == Action::kJoin) event.regions = parse_indexes(table["regions"], scenario.topology.regions);
  if (event.action == Action::kReplay) {
    if (scenario.topology.archives == 0) table["action"].reject("the topology has no archives");
  } else if (const auto value = table["over_s"]) {
    event.over = parse_seconds(value, 0);
    if (event.time + event.over > scenario.duration) value.reject("at_s plus over_s exceeds duration_s");
  }
}

constexpr std::array<std::string_view, 3> kHostRateKindNames = {"link", "shaper", "egress_cap"};

void parse_action_keys(TomlValue table, Event& event) {
  if (event.is_link_fault()) {
    if (const auto value = table["direction"])
      event.direction = static_cast<Direction>(value.get_choice(kDirectionNames));
  }
  if (event.action == Action::kImpair) {
    event.link = parse_link_settings(table);
    if (const auto value = table["host_rate_mbps"]) {
      event.host_rate_mbps = parse_range(value, 0.001, kMaxRateMbps);
      if (!is_node(event.target.kind)) value.reject("the target must be an ingest, gateway, edge or archive");
      if (const auto kind = table["host_rate_kind"])
        event.host_rate_kind = static_cast<HostRateKind>(kind.get_choice(kHostRateKindNames));
    }
    if (!event.has_link_keys() && !event.host_rate_mbps)
      table["action"].reject("impair needs a link key or host_rate_mbps");
  } else if (event.action == Action::kFlap) {
    event.period = from_milliseconds(table["period_ms"].get_number(1, 3'600'000));
  } else if (event.action == Action::kKill) {
    if (const auto value = table["power_loss"]) event.power_loss = value.get_bool();
  } else if (event.action == Action::kClockStep) {
    event.offset_ms = parse_clock_offset(table["offset_ms"]);
  } else if (event.action == Action::kBitrate) {
    event.percent = table["percent"].get_number(1, 100);
  } else if (event.action == Action::kSteal) {
    event.percent = table["percent"].get_number(1, 100);
    event.period = from_milliseconds(table["period_ms"].get_number(1, 3'600'000));
  } else if (event.action == Action::kThrottleCpu) {
    event.percent = table["percent"].get_number(1, 1000);
    if (event.time < 10 * kThrottlePeriod)
      table["at_s"].reject("must be at least 0.1: percent refers to the CPU time used before");
  }
}

void parse_targeted_keys(TomlValue table, const Scenario& scenario, Event& event) {
  const TomlValue target = table["target"];
  event.target = target.check(parse_target(target.get_string(), scenario));
  if (!is_applicable(event.action, event.target.kind)) {
    target.reject(fmt::format("action {} does not apply to it", kActionNames[static_cast<size_t>(event.action)]));
  }
  if (event.target.kind == TargetKind::kPath) {
    event.regions = parse_indexes(table["regions"], scenario.topology.regions);
    if (table["regions"] && (event.regions.size() != 2 || event.regions[0] == event.regions[1])) {
      table["regions"].reject("must name two different regions");
    }
  }
  if (const auto value = table["duration_s"]) event.duration = parse_seconds(value, 0);
  if (const auto value = table["gaps_allowed"]) event.gaps_allowed = value.get_bool();
  if (event.gaps_allowed && event.target.kind == TargetKind::kUplink)
    table["gaps_allowed"].reject("an uplink fault excuses no gap; target the publisher or the subscribers");
  parse_action_keys(table, event);
}

}  // namespace

Event parse_event(TomlValue table, const Scenario& scenario) {
  Event event;
  event.time = parse_seconds(table["at_s"], 0);
  if (event.time > scenario.duration + scenario.delay) table["at_s"].reject("is after the end of the scenario");
  event.action = static_cast<Action>(table["action"].get_choice(kActionNames));
  if (event.action == Action::kJoin || event.action == Action::kLeave || event.action == Action::kReplay) {
    parse_untargeted_keys(table, scenario, event);
  } else {
    parse_targeted_keys(table, scenario, event);
  }
  return event;
}

}  // namespace feedrelay::lab
