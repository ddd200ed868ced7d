#include "app/cli/grant_import.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>

#include "app/cli/entry_distribution.h"
#include "app/cli/grant_issuer.h"
#include "app/cli/operator_output.h"
#include "app/cli/srt_grant_issuer.h"
#include "app/cli/time_options.h"
#include "core/security/certificate.h"
#include "core/security/revocation_list.h"
#include "operations/admin/certificate_states.h"
#include "operations/admin/config_file.h"
#include "operations/admin/credential_files.h"
#include "operations/admin/text_file.h"
#include "operations/grants/file_batch.h"
#include "operations/grants/rights_change.h"
#include "operations/grants/rights_sheet.h"

namespace feedrelay {
namespace {

namespace fs = std::filesystem;

struct ImportedGrant {
  std::string name;
  std::string serial;
  std::string_view action;  // "issued", "amended" or "unchanged".
  std::string output_path;  // Of an issued one.
};

// All that an import writes. Nothing is written until every holder has passed its checks.
struct ImportPlan {
  std::vector<ImportedGrant> grants;
  std::vector<NewFile> files;
  std::vector<Revocation> entries;
  RevocationClient::AmendmentBatch amendments;
  std::vector<std::string> srt_subjects;
};

class ImportPlanner {
 public:
  ImportPlanner(const ImportOptions& options, const NetworkConfig& config, const Authority& authority,
                std::span<const GrantRecord> records)
      : options_(options), config_(config), authority_(authority), states_(config) {
    std::vector<Identity> certificates;
    for (const GrantRecord& record : records) {
      if (!record.is_node) certificates.push_back(states_.get_amended_identity(record));
    }
    plan_.amendments.version = states_.choose_amendment_version(certificates, now_);
    for (Identity& identity : certificates) certificates_[identity.name].push_back(std::move(identity));
  }

  Result<ImportPlan> create_plan(const RightsSheet& sheet) && {
    std::vector<std::string> errors;
    std::set<std::string> patterns;
    for (const SheetHolder& holder : sheet.holders) {
      if (const Result<> added = add_holder(holder); !added)
        errors.push_back(fmt::format("line {}: {}", holder.windows.front().line_number, added.error().message));
      for (const SheetWindow& window : holder.windows) {
        for (const std::string& pattern : window.feeds) {
          if (const Result<> checked = patterns.insert(pattern).second ? check_feed_case(pattern) : Result<>{};
              !checked)
            errors.push_back(fmt::format("line {}: {}", window.line_number, checked.error().message));
        }
      }
    }
    if (!errors.empty()) return tl::unexpected(join_errors(errors).add_context(options_.csv_path));
    return check_feed_patterns(config_, {patterns.begin(), patterns.end()}).map([&] { return std::move(plan_); });
  }

 private:
  // Spreadsheets capitalize the first letter of a cell.
  void correct_case(std::optional<std::string>& location, std::string NodeConfig::*field) const {
    if (!location || std::ranges::count(config_.nodes, *location, field) > 0) return;
    std::set<std::string> matches;
    for (const NodeConfig& node : config_.nodes) {
      if (absl::EqualsIgnoreCase(node.*field, *location)) matches.insert(node.*field);
    }
    if (matches.size() == 1) location = *matches.begin();
  }

  // A feed that is not declared yet is allowed, so a wrong case would otherwise only cause a warning.
  Result<> check_feed_case(const std::string& pattern) const {
    const std::vector<std::string> lower_patterns{absl::AsciiStrToLower(pattern)};
    const auto matches = [&](const FeedConfig& feed) { return matches_feed({pattern}, feed.name); };
    const auto similar = std::ranges::find_if(config_.feeds, [&](const FeedConfig& feed) {
      return matches_feed(lower_patterns, absl::AsciiStrToLower(feed.name));
    });
    if (similar == config_.feeds.end() || std::ranges::any_of(config_.feeds, matches)) return {};
    return make_error("feeds \"{}\" differs in case from feed \"{}\"", pattern, similar->name);
  }

  Result<> add_holder(SheetHolder holder) {
    correct_case(holder.region, &NodeConfig::region);
    correct_case(holder.venue, &NodeConfig::venue);
    const std::vector<Identity>& known = certificates_[holder.name];
    std::vector<Identity> current;
    std::ranges::copy_if(known, std::back_inserter(current), [&](const Identity& identity) {
      return states_.find_state(identity) != CertificateState::kRevoked;
    });
    if (known.empty()) return issue_grant(holder);
    if (current.empty())
      return make_error("{} is revoked; delete its rows, or first give it a new profile with `grant`", holder.name);
    std::erase_if(current, [&](const Identity& identity) {
      // A grant of release 0.1.0 is valid in every region and venue.
      if (identity.grant.region.empty() && identity.grant.venue.empty())
        return get_rights(identity).is_for_publisher != holder.venue.has_value();
      return identity.grant.region != holder.region.value_or("") || identity.grant.venue != holder.venue.value_or("");
    });
    if (current.empty()) {
      return make_error("{} has a grant for another region or venue; first give it a profile for {} with `grant`",
                        holder.name, holder.region.value_or(holder.venue.value_or("")));
    }
    remove_replaced_certificates(current, now_);
    const auto is_srt = [&](const Identity& identity) { return is_srt_grant(identity); };
    if (holder.is_for_srt.value_or(false) && std::ranges::none_of(current, is_srt))
      return make_error("{} has a profile and no SRT URLs; first give it those with `grant --srt`", holder.name);
    for (const Identity& identity : current) {
      if (Result<> amended = amend_grant(holder, identity); !amended) return amended;
    }
    return {};
  }

  bool is_srt_grant(const Identity& identity) const {
    return std::ranges::count(states_.get_signed_entries().list_srt_grants(identity.name), identity.serial,
                              &Revocation::serial) > 0;
  }

  // The defaults count from `issue_time`, so that importing the same file again changes nothing.
  Result<Rights> build_rights(const SheetHolder& holder, WallTime issue_time, bool is_for_srt) const {
    Rights rights{{}, holder.venue.has_value(), holder.priority.value_or(0), holder.max_subscriptions.value_or(0)};
    for (const SheetWindow& row : holder.windows) {
      RightsWindow window{
          .feeds = row.feeds,
          .end = std::chrono::floor<std::chrono::seconds>(row.expiry.value_or(issue_time + kDefaultGrantLifetime)),
          .allows_replay = holder.region && !row.excludes_replay && !is_for_srt};
      // Issue times are rounded up.
      window.is_start_implicit = !row.not_before && window.allows_replay && issue_time - 1s < window.end;
      window.allows_replay &= row.not_before || window.is_start_implicit;
      window.start = window.is_start_implicit ? issue_time - 1s : row.not_before.value_or(WallTime{});
      if (window.start >= window.end)
        return make_error("not-before in line {} is not before the expiry; add a later expires", row.line_number);
      if (window.end > now_ + kMaxGrantLifetime)
        return make_error("expires in line {} is not within {} years", row.line_number, kMaxGrantLifetime.count());
      if (holder.venue) {
        const Result<std::vector<std::string>> feeds = select_venue_feeds(config_, *holder.venue, row.feeds);
        if (!feeds) return tl::unexpected(feeds.error());
        window.feeds = *feeds;
      }
      if (holder.venue && !rights.windows.empty()) {
        std::ranges::copy(window.feeds, std::back_inserter(rights.windows.front().feeds));
      } else {
        rights.windows.push_back(std::move(window));
      }
    }
    normalize_windows(rights);
    return rights;
  }

  Result<Revocation> add_amendment(const Identity& identity, const Rights& rights) {
    return sign_amendment(authority_, identity, rights, plan_.amendments.version).map([&](const Revocation& entry) {
      ++plan_.amendments.count;
      return plan_.entries.emplace_back(entry);
    });
  }

  // A record of release 0.2.0 has none, but an implicit start is one.
  WallTime estimate_issue_time(const Identity& identity) const {
    if (identity.issue_time != WallTime{}) return identity.issue_time;
    const std::vector<RightsWindow> windows = get_rights(identity).windows;
    const auto window = std::ranges::find_if(windows, &RightsWindow::is_start_implicit);
    return window != windows.end() ? window->start + 1s : now_;
  }

  Result<> amend_grant(const SheetHolder& holder, const Identity& identity) {
    const Result<Rights> rights = build_rights(holder, estimate_issue_time(identity), is_srt_grant(identity));
    if (!rights) return tl::unexpected(rights.error());
    const bool is_changed = *rights != get_rights(identity);
    plan_.grants.push_back({holder.name, identity.serial, is_changed ? "amended" : "unchanged"});
    return is_changed ? add_amendment(identity, *rights).map([](const Revocation&) {}) : Result<>{};
  }

  Result<> issue_grant(const SheetHolder& holder) {
    const bool is_for_srt = holder.is_for_srt.value_or(false);
    const fs::path path =
        fs::path(options_.output_directory) / holder.output.value_or(holder.name + (is_for_srt ? ".txt" : ".toml"));
    if (std::error_code error; exists(symlink_status(path, error)) || !output_paths_.insert(path).second)
      return make_error("{} already exists, or is another holder's output", path.string());
    Result<Profile> profile = collect_contacts(config_, holder.region.value_or(""), holder.venue);
    if (!profile) return tl::unexpected(profile.error());
    const WallTime issue_time = states_.choose_issue_time({.name = holder.name}, now_);
    const Result<Rights> rights = build_rights(holder, issue_time, is_for_srt);
    if (!rights) return tl::unexpected(rights.error());
    if (rights->get_expiry() <= now_) return make_error("every window of {} has ended", holder.name);
    Identity terms = create_client_identity(holder.name, holder.region.value_or(""), holder.venue, *rights);
    terms.issue_time = issue_time;
    const Result<CredentialsPem> pem = authority_.issue(terms);
    if (!pem) return tl::unexpected(pem.error());
    profile->credentials = *pem;
    const Identity identity = read_identity(decode_certificate(pem->certificate, "certificate").value().get()).value();
    if (!fits_certificate(*rights)) {
      const Result<Revocation> entry = add_amendment(identity, *rights);
      if (!entry) return tl::unexpected(entry.error());
      profile->revocations.push_back(*entry);
    }
    const Result<std::string> text = is_for_srt ? add_srt_grant(*pem) : format_profile(*profile);
    if (!text) return tl::unexpected(text.error());
    plan_.files.push_back(
        {get_grant_record_path(options_.config_path, identity.serial), format_grant_record(identity), kPublicFileMode});
    plan_.files.push_back({path, *text, kPrivateFileMode});
    plan_.grants.push_back({holder.name, identity.serial, "issued", path});
    return {};
  }

  // Returns its URLs.
  Result<std::string> add_srt_grant(const CredentialsPem& pem) {
    return prepare_srt_grant(options_.config_path, config_, authority_, Credentials::load(pem).value())
        .map([&](const PreparedSrtGrant& grant) {
          plan_.srt_subjects.push_back(plan_.entries.emplace_back(grant.entry).get_subject());
          return grant.urls;
        });
  }

  const ImportOptions& options_;
  const NetworkConfig& config_;
  const Authority& authority_;
  const CertificateStates states_;
  const WallTime now_ = std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
  std::map<std::string, std::vector<Identity>> certificates_;  // By name.
  std::set<fs::path> output_paths_;
  ImportPlan plan_;
};

Result<RightsSheet> load_sheet(const ImportOptions& options) {
  TimeConventions conventions;
  if (!options.date_order.empty())
    conventions.date_order = options.date_order == "dmy" ? DateOrder::kDayFirst : DateOrder::kMonthFirst;
  if (options.time_zone) {
    const Result<absl::TimeZone> zone = parse_time_zone(*options.time_zone);
    if (!zone) return tl::unexpected(zone.error().add_context("--time-zone"));
    conventions.zone = *zone;
  }
  return read_text_file(options.csv_path).and_then([&](const std::string& bytes) {
    return parse_rights_sheet(bytes, conventions).map_error([&](const Error& error) {
      return error.add_context(options.csv_path);
    });
  });
}

fs::path get_journal_path(const fs::path& config_path) { return config_path.parent_path() / "unfinished-import"; }

struct PreparedImport {
  NetworkConfig config;
  Credentials credentials;  // Holds all signed entries, those of `plan` too.
  ImportPlan plan;
};

Result<PreparedImport> prepare_import(const ImportOptions& options, const RightsSheet& sheet) {
  Result<NetworkConfig> config = load_network_config(options.config_path);
  if (!config) return tl::unexpected(config.error());
  const Result<Authority> authority = load_authority(options.config_path);
  if (!authority) return tl::unexpected(authority.error());
  const Credentials credentials = issue_operator_credentials(*authority, std::chrono::system_clock::now());
  return add_configured_revocations(credentials, *config, options.config_path)
      .and_then([&] { return roll_back_files(get_journal_path(options.config_path)); })
      .and_then([&] { return load_grant_records(options.config_path); })
      .and_then([&](const std::vector<GrantRecord>& records) {
        return ImportPlanner(options, *config, *authority, records).create_plan(sheet);
      })
      .map([&](ImportPlan plan) {
        FEEDRELAY_CHECK(credentials.get_revocations().add_entries(plan.entries));
        return PreparedImport{std::move(*config), credentials, std::move(plan)};
      });
}

Result<> write_plan(const ImportOptions& options, const ImportPlan& plan) {
  const auto commit = [&] {
    return plan.entries.empty() ? Result<>{} : store_entries(options.config_path, plan.entries);
  };
  if (plan.files.empty()) return commit();
  return create_directory_tree(options.output_directory)
      .and_then([&] { return create_directory_tree(plan.files.front().path.parent_path()); })
      .and_then([&] { return create_files(get_journal_path(options.config_path), plan.files, commit); });
}

// The gateways come first and pass the entries on, so that this host does not send each node all of them.
Result<NodeOutcomes> distribute_plan(const PreparedImport& prepared) {
  const ImportPlan& plan = prepared.plan;
  const auto send_to = [&](std::span<const NodeConfig> nodes, const std::vector<std::string>& subjects) {
    return send_entries(prepared.credentials, nodes, subjects,
                        plan.amendments.count > 0 ? std::optional(plan.amendments) : std::nullopt);
  };
  return send_to(select_gateways(prepared.config.nodes), plan.srt_subjects).and_then([&](const NodeOutcomes&) {
    // Entries travel in order, the newest first, so these two stand for all SRT grants.
    std::vector<std::string> subjects;
    if (!plan.srt_subjects.empty()) subjects = {plan.srt_subjects.front(), plan.srt_subjects.back()};
    return send_to(prepared.config.nodes, subjects);
  });
}

void print_plan(const ImportOptions& options, const ImportPlan& plan, const NodeOutcomes& outcomes) {
  nlohmann::json document = describe_outcomes_as_json(outcomes);
  std::map<std::string_view, size_t> counts;
  for (const ImportedGrant& grant : plan.grants) {
    ++counts[grant.action];
    // The key of a dry run is discarded.
    const bool has_serial = !options.is_dry_run || grant.output_path.empty();
    document["grants"].push_back(
        {{"name", grant.name},
         {"serial", has_serial ? nlohmann::json(grant.serial) : nlohmann::json()},
         {"action", grant.action},
         {"output", grant.output_path.empty() ? nlohmann::json() : nlohmann::json(grant.output_path)}});
    if (!options.is_json && grant.action != "unchanged") fmt::print("{} {}\n", grant.action, grant.name);
  }
  document["dry_run"] = options.is_dry_run;
  if (options.is_json) return print_json(document);
  fmt::print("{} issued, {} amended, {} unchanged{}\n", counts["issued"], counts["amended"], counts["unchanged"],
             options.is_dry_run ? "; nothing was written" : "");
}

}  // namespace

ExitStatus run_import(const ImportOptions& options) {
  const auto report_rejection = [](ExitStatus status, const Error& error) {
    return report_failure_lines(status, {error.message + "\nnothing was imported"});
  };
  const Result<RightsSheet> sheet = load_sheet(options);
  if (!sheet) return report_rejection(ExitStatus::kBadUsage, sheet.error());
  for (const std::string& column : sheet->ignored_columns) spdlog::warn("ignoring column {}", quote_text(column));
  FileDescriptor lock = lock_config_directory(options.config_path);
  const Result<PreparedImport> prepared = prepare_import(options, *sheet);
  if (!prepared) return report_rejection(ExitStatus::kBadUsage, prepared.error());
  const ImportPlan& plan = prepared->plan;
  if (const Result<> written = options.is_dry_run ? Result<>{} : write_plan(options, plan); !written)
    return report_rejection(ExitStatus::kFailure, written.error());
  lock = {};
  if (options.is_dry_run || (plan.amendments.count == 0 && plan.srt_subjects.empty())) {
    print_plan(options, plan, {});
    return ExitStatus::kSuccess;
  }
  const Result<NodeOutcomes> outcomes = distribute_plan(*prepared);
  print_plan(options, plan, outcomes.value_or(NodeOutcomes{}));
  return outcomes ? report_outcomes(*outcomes, options.is_json ? "" : kConfirmationText)
                  : report_failure(ExitStatus::kFailure, outcomes.error());
}

}  // namespace feedrelay
