#include "media/output.h"

#include "media/file_output.h"
#include "media/rist_output.h"
#include "media/rtp_endpoint.h"
#include "media/srt_endpoint.h"
#include "media/udp_output.h"

namespace feedrelay {

Result<std::unique_ptr<Output>> open_feed_output(Url url, std::string_view feed, bool appends) {
  switch (url.scheme) {
    case Scheme::kUdp:
      return open_udp_output(url);
    case Scheme::kRtp:
      return open_rtp_output(url, feed);
    case Scheme::kSrt:
      return open_srt_output(url);
    case Scheme::kRist:
      return open_rist_output(url);
    case Scheme::kFile:
      break;
  }
  return open_file_output(url.path, appends);
}

}  // namespace feedrelay
