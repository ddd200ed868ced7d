// What a gateway tells a rights-holder about the feeds of its grant.
#pragma once

#include "core/config/network_config.h"
#include "core/security/identity.h"
#include "operations/monitoring/delivery_view.h"
#include "roles/protocol/catalog_messages.h"

namespace feedrelay {

// The reply fits one message. `client` has its amendment, and no feed outside its rights is named.
CatalogReply create_catalog_reply(const NetworkConfig& config, const DeliveryView& view, const Identity& client,
                                  const CatalogRequest& request, WallTime now);

}  // namespace feedrelay
