# Four names had two definitions each

**Found by** the first [unity build](../ci-on-eight-cores.md) and a search of the headers for further cases.

**How it showed.** Only as compiler errors there. `feedrelay` linked two classes `EventWriter`, two classes
`VerifiedPackets`, two functions `get_critical_margin`, one of them inline, and `kSrtHeaderBytes` as both 16 and 44.

**Cause.** Different modules chose the same name in one namespace. The linker keeps one copy of each inline definition, such
as a destructor, so the program was right only where the compiler had inlined the other one. The release binary had one
`~EventWriter` for both classes.

**Fix.** `LedgerEventWriter`, `VerifiedPacketRanges`, `get_shortage_margin` and `kSrtOverheadBytes`. No cost.

**Test.** The sanitizer builds do not compile with three of the old names. They see only the
definitions that meet in one target, which the two `VerifiedPackets` need not.
