# An upload repeated its receipts instead of its rows

**Found by** a tester, which is a model, in the code.

**How it would show.** Above 31 nodes, a segment that was stored just before a partition can be unreadable when its part is finished. The node answered 503, so the
client repeated the same receipts until its timeout, and failed. Only a second command sent the rows again.

**Fix.** A client with `current_client=1` gets 410 for unreadable segments or tables, and starts the upload over, at most twice. Parts whose segments are all readable keep their receipts. Other clients get 422 or 503 as before.

**Cost.** If the nodes would have returned within the timeout, the rows of the affected parts are sent twice.

**Test.** `TransferTest.UploadSendsUnreadableSegmentsAgain` for the client, and the 410 in `test_node_removal.py` for the node.
