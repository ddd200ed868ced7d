# Accepted SRT and RIST options crashed the process or carried nothing

## Found by

The independent connector test (model-run).

## Symptom

`buffer=0` ended `subscribe` with SIGFPE. `timing-mode=1` aborted `publish` under jitter and loss. `aes-type=192`, and
`profile=simple` on a listening output or calling input, carried no packet.

## Cause

The ranges were those of the fields, not those that librist 0.2.7 and libsrt 1.5.1 can serve. Their source showed more:
`buffer-max` below `buffer-min` underflows, `virt-dst-port=65535` fails an assertion, `bandwidth` overflows, retry counts outside
2 to 100 are replaced, `timing-mode=2` compares two clocks, and `return-bandwidth` is never read. In libsrt, a small `sndbuf`
rounds to no packets, `mss` above 1,500 at both ends fails the handshake, `fc` sizes an allocation, and FEC buffers have the size
of the receiver's own `payloadsize`.

## Fix

Such values are refused with status 2. A default bound yields to a given one, `mss` is limited to 1,500, an input uses the largest
`payloadsize`, and an output uses the negotiated one.

The reproducer of `timing-mode=1` expects `publish` to keep running, and now sees status 2. The assertion is inside librist, and
running mode 0 in its place would ignore the option silently.

## Test

`Url.NamesTheCauseOfEachError`, `RistOptions.RefusesWhatAReceiverCannotServe`, and `OptionLimitTest` for the limits that remain.

## Cost

URLs with those values must be changed.
