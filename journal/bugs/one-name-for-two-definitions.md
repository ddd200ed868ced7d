# Five names had two definitions each

**Found by** the first [unity build](../ci-on-eight-cores.md), and a search of the headers for further cases.

**How it showed.** Only as compiler errors there. `feedrelay` linked two classes `EventWriter`, two classes
`VerifiedPackets`, two functions each of `get_critical_margin` and `is_wildcard`, and `kSrtHeaderBytes` as both 16 and 44.

**Cause.** Different modules chose the same name in one namespace. The linker keeps one copy of an inline definition, so
the program was right only where the compiler had inlined the other one. The release binary had one `~EventWriter` for
both classes, and `get_critical_margin` had two formulas.

**Fix.** `LedgerEventWriter`, `VerifiedPacketRanges`, `get_shortage_margin`, `kSrtOverheadBytes`, and a single
`is_wildcard`. No cost.

**Test.** The sanitizer builds do not compile with four of the old names. They see only definitions that meet in one
translation unit, which the two `VerifiedPackets` did not.
