# Callers mishandled host names

## Found by

The independent connector test (model-run).

## Symptom

A name that did not resolve at the start ended the process with status 2. SIGTERM froze `publish` for 7 s during a lookup. A RIST
input never delivered if DNS rotated two addresses. A dead first address was never left.

## Cause

The first lookup was part of reading the options. The destructor of a `std::async` future waits. Only the first address of an
answer was used, and a RIST input took its recovery buffer for silence.

## Fix

`RemoteAddress` does every lookup on a detached thread, keeps the order of known addresses, and tries each for 3 s. A RIST input
keeps its address while librist has a session.

## Test

`RemoteAddress.*` and `Url.ACallerOpensAlthoughItsHostDoesNotResolve`.

## Cost

A mistyped host name of a caller gives a warning instead of status 2.
