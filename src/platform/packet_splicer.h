// Sends untagged media datagrams without copying them: the kernel takes references to the pages of the packet memory.
#pragma once

#include <sys/socket.h>

#include <span>

#include "core/wire/datagram.h"

namespace feedrelay {

inline constexpr size_t kMaxGsoSegments = 64;  // UDP_MAX_SEGMENTS in Linux 6.1.

// False before Linux 6.5, where a splice to an IPv6 socket ends the datagram after one page, and in a sandbox that
// forbids vmsplice.
bool can_splice_packets();

// Sends `segments` as one UDP GSO batch, with the address and control messages of `header`. Returns false if too few
// of them can be spliced, or the kernel refuses them.
//
// The kernel reads the pages until a network card has sent them, or a receiver on this host has read them. If the
// packets have expired and their memory was reused by then, the receiver gets other packets' bytes and rejects them.
// A process with untrusted receivers therefore calls prevent_packet_page_reuse first.
bool splice_segments(int socket_descriptor, msghdr header, std::span<const Datagram> segments);

}  // namespace feedrelay
