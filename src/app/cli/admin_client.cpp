#include "app/cli/admin_client.h"

#include <httplib.h>

namespace feedrelay {

Result<std::string> fetch_admin_page(const std::string& url, const std::string& path,
                                     const std::multimap<std::string, std::string>& parameters, Duration read_timeout) {
  httplib::Client client(url);
  client.set_connection_timeout(3s);
  client.set_read_timeout(read_timeout);
  httplib::Result response = client.Get(path, parameters, httplib::Headers{});
  if (!response) return make_error("no answer from {} ({})", url, httplib::to_string(response.error()));
  if (response->status != 200)
    return make_error("{}{} returned HTTP status {}: {}", url, path, response->status, quote_text(response->body));
  return std::move(response->body);
}

}  // namespace feedrelay
