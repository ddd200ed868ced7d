# A gateway or archive cannot start while the local address of one path is absent

**Found by** the independent core test (model-run).

**How it showed.** With the interface of its second path down, a restarted node exited with 1 and "Cannot assign requested address". A running node tolerates that fault.

**Cause.** A node binds every listen address at its start.

**Still open,** without an attempt. `IP_FREEBIND` would also accept a mistyped address, or the wrong host, without that error.
`test_a_gateway_starts_while_the_local_address_of_one_path_is_absent` is expected to fail.
