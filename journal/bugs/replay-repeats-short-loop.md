# Replay repeats payloads of a short loop

**Symptom.** The input is a loop of 1 s or less, and the two publishers get it 0.2 s or more apart. After a takeover, replay can repeat payloads, with status 0.

**Cause.** Only a payload that does not recur within 0.5 s aligns two epochs. A loop of up to 0.5 s has none, so the overlap is returned from both.
Periods between 0.5 and 1 s were not traced.

**Not attempted.** A smaller `kNearRadius` would tolerate less arrival jitter in every stream.

**Since [the chain](../replay-chain.md) replaced the merger.** The chain is returned whole, and the exact link aligns the replaced epoch's tail. `ReplayAssembler.RepeatsNoPayloadOfAShortLoop`.
