# Archives declined payloads that only a replaced publisher had

**Found by** the model test of replay, and by comparing the manual's promises with each other.

**How it showed.** A publisher was cut off, its standby took over, and the standby's input then lacked 20 datagrams. The first publisher had them in its spool and
discarded them on its return. The replay lacked them and was `complete`. `--epoch` returned only the last second of that publisher's backlog. The second independent test of the core (model-run) also
found that the declined range became a false gap if the ingests were down meanwhile.

**Cause.** To spare the backbone, an archive declined a replaced epoch's packets wherever it held the successor at the same time. A time proves nothing about content.

**Fix.** Nothing is declined. The archive asks for timestamps and digests first, completes the packets from its own copy of the successor, and fetches the payloads that it lacks.

| Option | Problem |
|---|---|
| Fetch the whole backlog | 8 s in a minute add 0.13 to the backbone overhead, and the backlog shares the venue's uplink with the live feed |
| Decline what digests prove to be equal | The replaced epoch keeps gaps, and replay must place its few remaining packets without their neighbours |
| **Store all, and transfer digests** | Chosen. Replay sees two whole epochs |

**Tests.** `ReplayCompleteness.AReplacedPublishersBacklogFillsAHoleInTheInputOfItsStandby`, and
`SupersededTest.AReplacedPublisherSavesAllAndSendsOnlyThePayloadsThatItsSuccessorLacks`. The latter replaces a test that limited the number of saved packets, and applies that limit to the bytes sent.

**Cost.** The overlap is stored twice, and a replay of it reads both epochs. Each packet takes 26 bytes on the network, and one or two reads from the archive's disk.
