# A web page could read the delivery records through a loopback admin address

**Found by** a review of the admin server's threat model (model-run).

**Cause.** The server relies on loopback for access control, and answered whatever name a request had. A page whose DNS name is pointed at 127.0.0.1 has the same origin as the
server, in a browser on that host or at the end of an SSH tunnel.

**Fix.** On loopback, `/records`, `/report` and `/network` need a `Host` header with an IP address, `localhost` or the host's own name.

**Test.** `test_a_loopback_admin_address_serves_records_only_under_local_names`.

**Cost.** A reverse proxy in front of a loopback address must not pass on its public name.
