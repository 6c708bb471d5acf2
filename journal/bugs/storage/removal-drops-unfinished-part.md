# `cluster remove` dropped the segments of an unfinished part, and `upload` then confirmed it

**Found by** a tester, which is a model.

**How it showed.** The only holder was down for seconds during its removal. Both commands exited with 0, and `submit` found the input lost.

**Cause.** The removal surveyed only finished parts, and finishing a part trusted its receipts.

**Fix.** The removal also surveys the segments of the saved receipts. Receipts are saved with a delay, so in a cluster that has a removed node,
finishing a part also asks the holders. If its segments are lost, it is refused, and a repetition sends them again.

**Test.** `test_unfinished_part_holds_up_a_removal_and_is_not_finished_once_lost`.

**Cost.** One round of calls for each batch of finished parts, in such a cluster.
