# Contradictions between the documents of 0.2.0

A model listed these while it collected the promises. The stronger statement, named first, binds unless it cannot hold.

| | Statements | Resolution |
|---|---|---|
| 1 | A failed output affects no other. `subscribe` exits with 1 when the reader of its standard output leaves | The first holds (`test_another_output_continues_when_an_anonymous_pipe_is_closed`). The second was true of an only output, and now says so |
| 2 | A standby takes over within half a second. With another stream it needs 625 ms | The first was about a standby with the same stream, and holds (417 ms). With another stream the promise is one keyframe interval, which does not depend on the timeout. The guide states both |
| 3 | A failed publisher, or a failed or slow uplink, costs no packet. Some simulations of both miss packets | The first binds. The failures are open bugs in the README |
| 4 | A replaced publisher's backlog stays saved. It discards a part of it | The first binds. See the README's known issues for what archives decline |
| 5 | SIGKILL loses about 10 ms of input. The lab excuses 5 s | The first binds. The lab now excuses 250 ms, for a busy host, and 5 s only if no publisher ever reads the spool, or after a power loss |
| 6 | A removed node is disconnected after 30 s, and removal includes revocation. It keeps its archive connections, and one guide omitted the revocation | It gets nothing over those connections: an archive checks each request against its current configuration, and closes its own link at the reload. Both guides now revoke the key, which closes everything at once |
| 7 | With status 4, `gap` events say what is missing. Status 4 also occurs without a gap | The first cannot hold: a replay must also fail when it cannot tell whether anything is missing, and then there is no range to name |
| 8 | Subscribers write identical RTP. They may disagree after a jump back | The first binds. The jump is an open bug in the README |
| 9 | Priority ranks first. The newest subscriptions are suspended | The first holds (`FullRegionTest`). The second omitted the priority |
| 10 | `epoch_changed` also means a takeover or an input overflow. It means a restart or a clock correction | Every list now has all four causes |
| 11 | An MTU of 1400 avoids splitting. A packet has 1,407 bytes over IPv6 | The first cannot hold for IPv6: 1,316 + 43 + 48 bytes. Split packets are still delivered. The guide now asks for 1420 there |
| 12 | A link needs 1.25 times the bitrate. Bonded uplinks need over twice that below a delay of 2.5 s | The first binds. The second is a workaround for the open bug of row 3, and now says so |
| 13 | The lab counts every owed packet unless a scenario says `gaps_allowed`. It searches for a healthy chain | Both hold. The search only withholds the excuse of `gaps_allowed`, so it makes the check stricter |
| 14 | An edge is saturated at 90%. The lab accepts refusals from 70% | Both hold. The edge takes its recent peak, up to 1.25 times the mean, and includes its wait for a core. The lab sees only the mean CPU time, which is then 72% or less |
| 15 | Stalls of a machine excuse nothing. A test that sees a gap during one is skipped | The first binds: such a test never passes, and the gaps are an open bug in the README. No process can release a packet while its host does not run it, so the test cannot judge the product then |
