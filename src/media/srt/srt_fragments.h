// Lets an SRT input continue after the loss of one packet of a message that exceeds the MSS.
//
// libsrt neither releases nor drops the rest of such a message, and releases nothing behind it. So this module defines
// recvmsg, through which libsrt reads its sockets, and marks each fragment as a whole message. Other datagrams are not
// changed. SrtMessageJoiner restores the messages. journal/bugs/srt-fragment-blocks-input.md has the alternatives.
#pragma once

#include <srt/srt.h>

#include <optional>

#include "core/base/bytes.h"

namespace feedrelay {

class SrtMessageJoiner {
 public:
  struct Message {
    Buffer payload;
    uint32_t lost_count = 0;  // Messages since the previous one.
  };

  // Takes each result of srt_recvmsg2 for the connection `socket`, in order.
  explicit SrtMessageJoiner(SRTSOCKET socket);

  // Returns the message that the packet completes.
  std::optional<Message> add_packet(const SRT_MSGCTRL& control, Bytes payload);

 private:
  SRTSOCKET socket_;
  SRT_MSGCTRL last_message_;         // The numbers of its last packet.
  int32_t last_sequence_;            // Of the last packet.
  bool is_at_message_start_ = true;  // The last packet has ended a message.
  size_t fragment_bytes_ = 0;        // Of every fragment but a message's last. 0 until one arrives.
  std::optional<Message> partial_message_;
};

}  // namespace feedrelay
