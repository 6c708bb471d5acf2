# `cluster remove` failed at once if it started during a rebuild

Found by a tester, which is a model. The command exited after 0.1 s with `etcd call kv/txn failed: 404 page not found`. A repetition worked.

**Cause.** The importing member swaps its ports, so its peer listener answers clients. The client took that 404 for a refusal that
any member would repeat. The first step of `add` and `remove` was repeated only if the rebuild had already ended, and just after one,
`remove` could find "no other node is healthy".

**Fix.** That reply counts as an unprocessed request, so every client tries the next member. Both commands repeat their first step while a node
reports a rebuild: `remove` until its timeout, and `add` for 120 s. `remove` waits 15 s for another member to become healthy.

**Cost.** If all other members are down, the refusal of `remove` comes 15 s later. A failed command asks the nodes once more, for up to 2 s.

**Test.** `test_command_that_starts_during_an_import_succeeds`, and `EtcdGatewayTest.WriteFailsOverFromThePeerListenerOfAnImportingMember`.
