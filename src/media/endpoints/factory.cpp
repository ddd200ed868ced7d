#include "media/endpoints/factory.h"

#include "media/common/single_source_input.h"
#include "media/file/file_input.h"
#include "media/file/file_output.h"
#include "media/rist/rist_input.h"
#include "media/rist/rist_output.h"
#include "media/rtp/rtp_endpoint.h"
#include "media/srt/srt_endpoint.h"
#include "media/udp/udp_input.h"
#include "media/udp/udp_output.h"

namespace feedrelay {

Result<std::unique_ptr<Input>> open_input(Url url, EventLoop& loop, InputListener& listener) {
  switch (url.scheme) {
    case Scheme::kUdp:
      return SingleSourceInput::open(loop, listener,
                                     [&](InputListener& selector) { return open_udp_input(url, loop, selector); });
    case Scheme::kRtp:
      return open_rtp_input(url, loop, listener);
    case Scheme::kSrt:
      return open_srt_input(url, loop, listener);
    case Scheme::kRist:
      return SingleSourceInput::open(loop, listener,
                                     [&](InputListener& selector) { return open_rist_input(url, loop, selector); });
    case Scheme::kFile:
      break;
  }
  return open_file_input(url.path, loop, listener);
}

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
