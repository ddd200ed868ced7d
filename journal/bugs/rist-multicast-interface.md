# A RIST multicast input aired another network's encoder

**Found by** the independent connectors test (model-run). Two publishers with one group and different `miface` both carried
the first network's stream.

**Cause.** librist's socket is not bound to the interface, and keeps `IP_MULTICAST_ALL`. When it sends, librist does not read
`miface` at all (`rist_create_socket`).

**Fix.** The input opens the socket as a UDP input does, and its proxy passes the datagrams to librist. That adds IPv6
groups, an interface that is created again, and lossless restarts. An unknown interface is an error, where librist fell back
to the default route. An output exits with 2 if the group's route leads over another interface than `miface`.

**Test.** `RistInput.TakesAGroup*`, `RistOutput.AcceptsTheLoopbackInterfaceForAGroup`.

**Cost.** One more loopback hop and thread.
