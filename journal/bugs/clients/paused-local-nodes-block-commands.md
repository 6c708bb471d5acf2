# A faulty minority on the client's machine ended its commands

- **Found by:** a tester, which is a model.
- **How it showed:** With the 8 local nodes of 17 paused, `create` and `status` exited with 1 while the others ran jobs. By the code, 5 nodes with
  an internal error or a foreign certificate, or 8 with an old token, ended any command at once.
- **Cause:** The client tried all local nodes first, and each of its limits was below a majority of 31 nodes. Each silent node also extended
  the silence timeout of all later requests by a quarter, up to 20 s.
- **Fix:** After a failure, the client prefers another host. No failure is final before a majority, or 16 nodes, have been tried.
  A request extends only its own silence timeout, and later requests keep that only if the node that answered was slow too.
- **Test:** `NoErrorOfAMinorityIsFinal`, `OnlyASlowAnswerExtendsTheSilenceTimeoutOfLaterRequests` and `LeavesTheHostOfAFailedNodeUnlessThatWasOnlyBusy`.
- **Cost:** If 16 or more nodes are all silent, a command makes 8 more attempts, of 1 to 2 s each, before it gives up.
- **Other options:** Concurrent attempts would need a thread or a multi handle for each request, and would repeat bulk data.
  Extending the timeout in all 16 attempts would take over two minutes to report a silent cluster.
