# A node that was cut off from its peers held an upload

Found by a tester, which is a model. The client waited for up to 89 s, although the majority was healthy.

**Cause.** The quorum was checked only when a request began.

**Fix.** `RequestStores` aborts the stores of all requests when the node loses its quorum, so the client gets 503.

**Cost.** A brief loss of the quorum also aborts the transfers in flight, which clients repeat.

**Test.** `test_request_ends_when_it_cannot_succeed`.
