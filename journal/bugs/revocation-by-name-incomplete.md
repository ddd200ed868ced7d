# Three places missed a node's revocation

- **Found by:** the independent rights and operator tests (model-run) for the first row; code review (model-run) for the others.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `revoke --force NODE` confirmed, and the removed archive still received the feed | A name in neither `grants/` nor network.toml was taken for a client | It is revoked as both | `test_a_node_without_record_or_entry_is_revoked_by_force` |
| An edge accepted the resumption tokens of a gateway that was revoked by name alone | A token has only its issuer's serial | The edge records the identity of each gateway that it gives a key. An unrecorded issuer counts as revoked if any node's name is | `ResumptionTest.Revoking*Name*` |
| `delete` and `prune` trusted an archive that only network.toml revoked | They did not load the file's signed revocations | They do | `test_delete_trusts_no_archive_that_only_the_file_revokes` |

- **Cost:** in a network with a revoked node name, a restarted edge uses full handshakes for a gateway's tokens until it has connected to that gateway.
