#include "lab/run/deployment.h"

#include "core/security/srt_grant.h"
#include "operations/admin/config_file.h"
#include "operations/admin/credential_files.h"

namespace feedrelay::lab {
namespace {

class DeploymentWriter {
 public:
  DeploymentWriter(const Plan& plan, const Workspace& workspace, Wiring& wiring)
      : plan_(plan), workspace_(workspace), wiring_(wiring) {}

  Result<> write_nodes(const Sizing& sizing, SrtAccessTable& srt_accesses) {
    Result<> result;
    for (size_t index = 0; result && index < plan_.nodes.size(); ++index) {
      // A key file is a profile without addresses.
      result = write_profile(get_node_key_path(workspace_.get_config_path(), plan_.nodes[index].name), Profile{},
                             node_keys_.emplace_back(issue_credentials(plan_.make_node_identity(index))));
    }
    return result.and_then([&] { return wiring_.connect_nodes(sizing); }).and_then([&](NetworkConfig config) {
      for (const PlannedSubscription& subscription : plan_.subscriptions) {
        const std::pair key(subscription.rights_holder, subscription.region);
        if (subscription.transport != Transport::kNative && !srt_accesses.contains(key))
          srt_accesses[key] = add_srt_grant(key.first, key.second, config);
      }
      return write_run_file(workspace_.get_config_path(), format_network_config(config));
    });
  }

  Result<> write_publishers() {
    Result<> result = write_run_file(workspace_.get_scenario_path(), plan_.scenario.text);
    std::vector<CredentialsPem> venues;
    for (size_t venue = 0; result && venue < plan_.scenario.topology.venues; ++venue) {
      const Identity identity = plan_.make_venue_identity(venue);
      venues.push_back(issue_credentials(identity));
      result = write_profile(workspace_.get_public_profile_path(identity.name),
                             wiring_.connect_publisher(venue, std::nullopt), venues.back());
    }
    for (size_t index = 0; result && index < plan_.get_publisher_count(); ++index) {
      const size_t venue = plan_.feeds[plan_.get_publisher_feed(index)].venue;
      result = write_profile(workspace_.get_profile_path(get_publisher_name(index)),
                             wiring_.connect_publisher(venue, index), venues[venue]);
    }
    return result;
  }

  Result<> write_viewers(std::vector<Profile>& profiles) {
    for (size_t region = 0; region < plan_.scenario.topology.regions; ++region) {
      const std::string name = fmt::format("region-{}", region);
      const CredentialsPem credentials = issue_credentials(Plan::make_viewer_identity(name));
      const Result<Profile> profile = wiring_.connect_viewer(region);
      if (Result<> result = write_profile(workspace_.get_public_profile_path(name), profile, credentials); !result) {
        return result;
      }
      profiles.emplace_back(*profile).credentials = credentials;
    }
    return {};
  }

  Result<> write_subscribers(const std::set<size_t>& process_subscriptions, std::vector<Credentials>& rights_holders) {
    std::vector<CredentialsPem> pems;
    for (size_t index = 0; index < std::min(plan_.scenario.rights_holders, plan_.subscriptions.size()); ++index) {
      pems.push_back(issue_credentials(Plan::make_viewer_identity(fmt::format("rights-holder-{}", index))));
      rights_holders.push_back(Credentials::load(pems.back()).value());
    }
    for (const size_t index : process_subscriptions) {
      Result<> result =
          write_profile(workspace_.get_profile_path(get_subscriber_name(index)), wiring_.connect_subscriber(index),
                        pems[plan_.subscriptions[index].rights_holder]);
      if (!result) return result;
    }
    return {};
  }

 private:
  CredentialsPem issue_credentials(const Identity& identity) const { return authority_.issue(identity).value(); }

  // The holders of a region take turns as to their main edge, and as to their backup among the others.
  SrtAccess add_srt_grant(size_t rights_holder, size_t region, NetworkConfig& config) const {
    SrtAccess access{.holder = fmt::format("rights-holder-{}", rights_holder)};
    const Credentials holder = Credentials::load(issue_credentials(Plan::make_viewer_identity(access.holder))).value();
    access.keys = SrtKeys::generate(derive_srt_passphrase(holder), sizeof(Block));
    std::vector<size_t> edge_indexes;
    for (size_t index = 0; index < plan_.nodes.size(); ++index) {
      if (plan_.nodes[index].role == Role::kEdge && plan_.nodes[index].region == region) edge_indexes.push_back(index);
    }
    std::vector<Credentials> edge_keys;
    for (size_t turn = rights_holder / plan_.scenario.topology.regions;
         edge_keys.size() < 2 && !edge_indexes.empty();) {
      const size_t edge_count = edge_indexes.size();
      const size_t index = edge_indexes[turn % edge_count];
      turn /= edge_count;
      std::erase(edge_indexes, index);
      access.edge_indexes.push_back(index);
      access.addresses.push_back(config.nodes[index].srt_address.value());
      edge_keys.push_back(Credentials::load(node_keys_[index]).value());
    }
    config.revocations.push_back(seal_srt_grant(authority_, holder, edge_keys).value());
    return access;
  }

  static Result<> write_profile(const std::filesystem::path& path, Result<Profile> profile,
                                const CredentialsPem& credentials) {
    if (!profile) return tl::unexpected(profile.error());
    profile->credentials = credentials;
    return write_run_file(path, format_profile(*profile));
  }

  const Plan& plan_;
  const Workspace& workspace_;
  Wiring& wiring_;
  Authority authority_ = Authority::generate();
  std::vector<CredentialsPem> node_keys_;
};

}  // namespace

std::string get_publisher_name(size_t publisher_index) { return fmt::format("publisher-{}", publisher_index); }
std::string get_subscriber_name(size_t subscription_index) { return fmt::format("subscriber-{}", subscription_index); }

Result<Deployment> write_deployment(const Plan& plan, const Sizing& sizing,
                                    const std::set<size_t>& process_subscriptions, const Workspace& workspace,
                                    Wiring& wiring) {
  DeploymentWriter writer(plan, workspace, wiring);
  Deployment deployment;
  return writer.write_nodes(sizing, deployment.srt_accesses)
      .and_then([&] { return writer.write_publishers(); })
      .and_then([&] { return writer.write_viewers(deployment.viewer_profiles); })
      .and_then([&] { return writer.write_subscribers(process_subscriptions, deployment.rights_holders); })
      .map([&] { return std::move(deployment); });
}

}  // namespace feedrelay::lab
