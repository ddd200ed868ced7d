# A damaged SRT handshake made libsrt allocate over 500 MB

**Found by** a model-run tester.

**Symptom.** Under random damage, a `subscribe` with an SRT output grew past 500 MB at a reconnection.

**Cause.** By the source of libsrt 1.5.1, it allocates a loss list for twice the flow window that a handshake states, before it checks the passphrase. The datagram was
not captured.

**Fix.** A socket filter drops handshakes whose window exceeds 2,097,152 packets, the limit of the option `fc`.

**Test.** `SrtInput.IgnoresAHandshakeWithAnExcessiveFlowWindow`.

**Cost.** A peer with a larger window cannot connect.
