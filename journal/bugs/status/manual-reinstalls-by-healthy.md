# A rolling reinstallation that followed the manual lost a result

- **Found by:** a tester, which is a model.
- **How it showed:** Three nodes were reinstalled in turn, each as soon as the previous one was `healthy`. A complete result was lost.
- **Cause:** One sentence of docs/reference/operations.md named only `healthy`, which precedes the repair. The status was right: `fully_redundant` was false.
- **Fix:** That sentence demands `fully_redundant`, like the other procedures.
- **Test:** The tester's control follows the new procedure, and downloaded the result. The schedule `loss_after_pack_damage` checks the flag.
- **Cost:** None.
