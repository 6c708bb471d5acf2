# Concurrent uploads to full disks ignored --retry-timeout

Found by a tester, which is a model. 15 of 16 still ran after 300 s.

**Cause.** Failing writes held the transfer memory for 20 s each, and every resulting 429 restarted the timeout.

**Fix.** After a transfer has failed slowly on a node, its 429s count as that failure until a transfer succeeds there. A quick 503 does not
count, since a job may pause all transfers for long just after an election.

**Cost.** After one slow failure, a client can time out on a node that is merely busy.

**Test.** `FailoverTest.NodeThatIsBusyWithFailingTransfersDoesNotExtendTheRetryTimeout`.
