# A node did not start with addresses that `check` accepts

**Found by** a model-run tester. One had an IPv4 and an IPv6 wildcard on one port. In another case, the address of one
path was absent.

**Cause.** Every listen address got a socket of its own, and each `bind` had to succeed.

**Fix.** `list_bindings` omits an address that a wildcard of the list covers, and binds an absent one with
`IP_FREEBIND`, so that its path works once the address appears. A node without any of its addresses still exits with 1.
`check` refuses a bulk or SRT address that conflicts with a listen address.

**Test.** `test_a_node_starts_with_listen_addresses_that_a_wildcard_covers`,
`test_a_gateway_starts_while_the_local_address_of_one_path_is_absent`,
`test_check_refuses_an_archive_that_cannot_bind_both_of_its_ports`.

**Cost.** A mistyped address of one path is a warning and a path that is down.
