// Makes a UDP socket report what the kernel otherwise hides: drops in the host's own queues, and the path MTU.
#pragma once

namespace feedrelay {

// A send that the queueing discipline drops then fails with ENOBUFS. Datagrams are never fragmented, whatever ICMP has
// reported, and one above the interface's MTU fails with EMSGSIZE. As a side effect, an ICMP error about any peer makes
// the next send or receive fail, and stays in the error queue until drain_error_queue.
void enable_send_errors(int descriptor);
// After enable_send_errors, for a protocol that does not probe the path MTU: lets this host and IPv4 routers fragment.
void allow_fragmentation(int descriptor);
// Returns true if the queue held an ICMP error.
bool drain_error_queue(int descriptor);
// True if some of the socket's datagrams have not left the host yet.
bool has_unsent_datagrams(int descriptor);

}  // namespace feedrelay
