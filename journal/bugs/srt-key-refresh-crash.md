# A small `kmrefreshrate` crashed an SRT output

**Found by** the independent client test (model-run).

**Symptom.** With 16 to 500 packets, `subscribe` died of SIGSEGV in libsrt's send thread, or delivered a corrupt payload.

**Cause.** libsrt creates the next key only if it gets an acknowledgement within the last `kmpreannounce` packets of the current one
(`hcryptCtx_Tx_ManageKM`). After a longer burst it switches to a key that does not exist.

**Fix.** `kmpreannounce` is raised to the 65,536 packets of the send buffer, and `kmrefreshrate` to twice that, with a warning. A refusal would break documented URLs.

**Test.** `SrtOutput.ABurstThatIsLongerThanTheKeyRefreshRateArrivesIntact`.

**Cost.** A key lasts at least 50 s at 27.5 Mbit/s.
