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
#include "operations/admin/revocation_file.h"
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
  std::vector<NewFile> record_files;
  std::vector<NewFile> output_files;
  std::vector<Revocation> entries;
  RevocationClient::AmendmentBatch amendments;
  std::vector<std::string> srt_subjects;  // Of new grants.
  std::set<std::string> srt_edge_names;
  std::vector<std::string> undelivered_subjects;  // Of the holders' earlier entries that no gateway has.
};

class ImportPlanner {
 public:
  // `config` includes the entries of `fetched`.
  ImportPlanner(const ImportOptions& options, const NetworkConfig& config, const Authority& authority,
                std::span<const GrantRecord> records, const FetchedEntries& fetched)
      : options_(options),
        config_(config),
        authority_(authority),
        states_(config),
        signs_unchanged_rights_(fetched.answer_count > 0 &&
                                fetched.answer_count < select_gateways(config.nodes).size()) {
    // An entry that is only in a gateway's memory has not been delivered.
    if (!fetched.has_unstored_entries) {
      for (const Revocation& entry : fetched.entries) gateway_entries_.add_entry(entry);
    }
    std::vector<Identity> certificates;
    for (const GrantRecord& record : records) {
      if (!record.is_node) certificates.push_back(states_.get_amended_identity(record));
    }
    plan_.amendments.version = states_.choose_amendment_version(certificates, now_);
    for (Identity& identity : certificates) {
      names_by_lower_case_[absl::AsciiStrToLower(identity.name)] = identity.name;
      certificates_[identity.name].push_back(std::move(identity));
    }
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
    if (known.empty()) {
      const auto similar = names_by_lower_case_.find(absl::AsciiStrToLower(holder.name));
      if (similar == names_by_lower_case_.end()) return issue_grant(holder);
      return make_error(
          "name {} differs only in case from the client {}; correct it, or first give it a profile with `grant`",
          holder.name, similar->second);
    }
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
      if (window.is_start_implicit) window.start = issue_time - 1s;
      if (row.not_before) set_window_start(window, *row.not_before);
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
    for (const Revocation& entry : states_.get_signed_entries().list_srt_grants(identity.name)) {
      if (entry.serial == identity.serial) add_undelivered_subject(entry.get_subject());
    }
    if (is_changed || signs_unchanged_rights_) return add_amendment(identity, *rights).map([](const Revocation&) {});
    add_undelivered_subject(format_amendment_subject(identity.serial));
    return {};
  }

  void add_undelivered_subject(const std::string& subject) {
    const Revocation* const entry = states_.get_signed_entries().find_entry(subject);
    if (entry != nullptr && gateway_entries_.is_new(*entry)) plan_.undelivered_subjects.push_back(subject);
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
    const Result<std::string> text = is_for_srt ? add_srt_grant(*pem) : format_checked_profile(*profile, path);
    if (!text) return tl::unexpected(text.error());
    const Result<std::string> record = format_grant_record(identity);
    if (!record) return tl::unexpected(record.error());
    plan_.record_files.push_back(
        {get_grant_record_path(options_.config_path, identity.serial), *record, kPublicFileMode});
    plan_.output_files.push_back({path, *text, kPrivateFileMode});
    plan_.grants.push_back({holder.name, identity.serial, "issued", path});
    return {};
  }

  // Returns its URLs.
  Result<std::string> add_srt_grant(const CredentialsPem& pem) {
    return prepare_srt_grant(options_.config_path, config_, authority_, Credentials::load(pem).value())
        .map([&](const PreparedSrtGrant& grant) {
          plan_.srt_subjects.push_back(plan_.entries.emplace_back(grant.entry).get_subject());
          plan_.srt_edge_names.insert(grant.edge_names.begin(), grant.edge_names.end());
          return grant.urls;
        });
  }

  const ImportOptions& options_;
  const NetworkConfig& config_;
  const Authority& authority_;
  const CertificateStates states_;
  // A gateway that has not answered may have an amendment that nobody else knows, which only a newer one replaces.
  const bool signs_unchanged_rights_;
  RevocationSet gateway_entries_;
  const WallTime now_ = std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
  std::map<std::string, std::vector<Identity>> certificates_;  // By name.
  std::map<std::string, std::string> names_by_lower_case_;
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

Result<> store_entry_tables(const std::string& config_path, const std::string& tables) {
  if (tables.empty()) return {};
  return parse_signed_entries(tables, "the import's entries").and_then([&](const std::vector<Revocation>& entries) {
    return store_entries(config_path, entries);
  });
}

// The caller holds the lock of the directory.
Result<> recover_import(const ImportOptions& options) {
  const fs::path path = get_journal_path(options.config_path);
  if (!options.is_dry_run) return recover_files(path, std::bind_front(store_entry_tables, options.config_path));
  if (std::error_code error; exists(path, error))
    spdlog::warn("an import was interrupted, and the next one will first complete or discard it");
  return {};
}

// What the gateways hold for the sheet's holders. network.toml may be ahead of them, or an older copy.
Result<FetchedEntries> fetch_holder_entries(const ImportOptions& options, const Authority& authority,
                                            const RightsSheet& sheet) {
  const Result<NetworkConfig> config = load_network_config(options.config_path);
  if (!config) return tl::unexpected(config.error());
  const Result<std::vector<GrantRecord>> records = load_grant_records(options.config_path);
  if (!records) return tl::unexpected(records.error());
  std::set<std::string> names;
  for (const SheetHolder& holder : sheet.holders) names.insert(holder.name);
  std::set<std::string> subjects;
  for (const GrantRecord& record : *records) {
    if (record.is_node || !names.contains(record.name)) continue;
    std::ranges::move(list_subjects(record.to_identity()), std::inserter(subjects, subjects.end()));
    subjects.insert({format_amendment_subject(record.serial),
                     Revocation{.serial = record.serial, .name = record.name, .srt_grant = Buffer(1)}.get_subject()});
  }
  if (subjects.empty()) return FetchedEntries{};
  return fetch_entries(authority, select_gateways(config->nodes), {subjects.begin(), subjects.end()});
}

Result<PreparedImport> prepare_import(const ImportOptions& options, const Authority& authority,
                                      const RightsSheet& sheet, const FetchedEntries& fetched) {
  Result<NetworkConfig> config = load_network_config(options.config_path);
  if (!config) return tl::unexpected(config.error());
  const CertificateStates stored_states(*config);
  std::vector<Revocation> missing_entries;
  std::ranges::copy_if(fetched.entries, std::back_inserter(missing_entries),
                       std::bind_front(&RevocationSet::is_new, &stored_states.get_signed_entries()));
  std::ranges::copy(missing_entries, std::back_inserter(config->revocations));
  const Credentials credentials = issue_operator_credentials(authority, std::chrono::system_clock::now());
  Result<ImportPlan> plan =
      add_configured_revocations(credentials, *config, options.config_path)
          .and_then([&] { return load_grant_records(options.config_path); })
          .and_then([&](const std::vector<GrantRecord>& records) {
            return ImportPlanner(options, *config, authority, records, fetched).create_plan(sheet);
          });
  if (!plan) return tl::unexpected(plan.error());
  RevocationList& list = credentials.get_revocations();
  FEEDRELAY_CHECK(list.add_entries(plan->entries));
  std::ranges::copy_if(missing_entries, std::back_inserter(plan->entries),
                       [&](const Revocation& entry) { return list.find_entry(entry.get_subject()) == entry; });
  return check_srt_edge_keys(options.config_path, *config, authority, plan->srt_edge_names).map([&] {
    return PreparedImport{std::move(*config), credentials, std::move(*plan)};
  });
}

Result<> write_plan(const ImportOptions& options, const ImportPlan& plan) {
  if (plan.output_files.empty())
    return plan.entries.empty() ? Result<>{} : store_entries(options.config_path, plan.entries);
  // The records come first, so that no key exists whose serial is unknown.
  std::vector<NewFile> files = plan.record_files;
  std::ranges::copy(plan.output_files, std::back_inserter(files));
  return create_directory_tree(options.output_directory)
      .and_then([&] { return create_directory_tree(files.front().path.parent_path()); })
      .and_then([&] {
        return create_files(get_journal_path(options.config_path), files, format_signed_revocations(plan.entries),
                            std::bind_front(store_entry_tables, options.config_path));
      });
}

// A new holder with one window has all of its rights in its profile.
bool concerns_nodes(const ImportPlan& plan) {
  return !plan.entries.empty() || plan.grants.size() > plan.output_files.size();
}

// The gateways come first and pass the entries on, so that this host does not send each node all of them.
Result<NodeOutcomes> distribute_plan(const PreparedImport& prepared) {
  const ImportPlan& plan = prepared.plan;
  const auto send_to = [&](std::span<const NodeConfig> nodes, std::vector<std::string> subjects) {
    std::ranges::copy(plan.undelivered_subjects, std::back_inserter(subjects));
    return send_entries(prepared.credentials, nodes, subjects, plan.amendments);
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
  const auto report_rejection = [&](ExitStatus status, const Error& error) {
    std::error_code ignored;
    const bool is_unfinished = status == ExitStatus::kFailure && exists(get_journal_path(options.config_path), ignored);
    return report_failure_lines(
        status, {error.message +
                 (is_unfinished ? "\nthe import is unfinished; repeat this command" : "\nnothing was imported")});
  };
  const Result<RightsSheet> sheet = load_sheet(options);
  if (!sheet) return report_rejection(ExitStatus::kBadUsage, sheet.error());
  for (const std::string& column : sheet->ignored_columns) spdlog::warn("ignoring column {}", quote_text(column));
  const Result<Authority> authority = load_authority(options.config_path);
  if (!authority) return report_rejection(ExitStatus::kBadUsage, authority.error());
  FileDescriptor lock = lock_config_directory(options.config_path);
  if (const Result<> recovered = recover_import(options); !recovered)
    return report_rejection(ExitStatus::kFailure, recovered.error());
  // A revocation must not wait for the gateways' answers.
  lock = {};
  const Result<FetchedEntries> fetched = fetch_holder_entries(options, *authority, *sheet);
  if (!fetched) return report_rejection(ExitStatus::kBadUsage, fetched.error());
  lock = lock_config_directory(options.config_path);
  // Another import may have been killed meanwhile.
  if (const Result<> recovered = options.is_dry_run ? Result<>{} : recover_import(options); !recovered)
    return report_rejection(ExitStatus::kFailure, recovered.error());
  const Result<PreparedImport> prepared = prepare_import(options, *authority, *sheet, *fetched);
  if (!prepared) return report_rejection(ExitStatus::kBadUsage, prepared.error());
  const ImportPlan& plan = prepared->plan;
  if (const Result<> written = options.is_dry_run ? Result<>{} : write_plan(options, plan); !written)
    return report_rejection(ExitStatus::kFailure, written.error());
  lock = {};
  if (options.is_dry_run || !concerns_nodes(plan)) {
    print_plan(options, plan, {});
    return ExitStatus::kSuccess;
  }
  const Result<NodeOutcomes> outcomes = distribute_plan(*prepared);
  print_plan(options, plan, outcomes.value_or(NodeOutcomes{}));
  return outcomes ? report_outcomes(*outcomes, options.is_json ? "" : kConfirmationText)
                  : report_failure(ExitStatus::kFailure, outcomes.error());
}

}  // namespace feedrelay
