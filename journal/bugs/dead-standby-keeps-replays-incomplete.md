# Open: a standby that is gone for good keeps replays incomplete

**Found by** reading; the manual lists it.

**Symptom.** After a standby is killed and never returns on its spool, each replay with a pause after that time exits with 4. The time between two matches is such a pause.

**Why the doubt stays.** Take a standby that is killed, and one that is cut off at the same instant and goes on recording. In both cases the active publisher's input then ends. All nodes have received the
same messages. In the second case the standby's input may go on, and its spool then has the rest of the match, which is what it exists for.

| Option | Problem |
|---|---|
| End a run after a timeout | An earlier release did that for epochs, after one hour. A spool can return later, and the replay was then complete without it |
| End it when the active publisher stops in order | An operator stops that one when its input has failed |
| End it when another standby starts | A feed can have several, and a spare host does not prove that the first one's disk is lost |
| Doubt no pause after an orderly end | The replay of a match is then `complete` with its first half, while the cut-off standby has the second. That trades a false status 4 for a false status 0 |
| The same, only if the standby had no input when it was last heard | At half time it has none |
| The same, only if the active publisher's input ended by itself | UDP has no end, and a piped decoder that crashes closes its pipe too |
| End it at an ICMP error from the standby's host | A host that is gone sends none, and a firewall that rejects, or a NAT that has lost its binding, sends one for a live standby |

**What changed.** Only holders used to see the command that ends the run. `delete` now names it to the operator too.

**Test.** `StandbyRuns.ARangeBeyondAMatchIsCompleteAfterAStandbyIsGoneForGood` is expected to fail. `StandbyRuns.APauseThatSuchAStandbyMayFillIsIncomplete` has the second history.
