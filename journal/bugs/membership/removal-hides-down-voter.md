# `cluster remove` did not name the down voter that it waited for

A lead of a tester, which is a model. With one of three voters down, the removal of another said only "it is still an etcd voter".

**Cause.** A running voter leaves only if the quorum can spare it, and the message looked at no other node.

**Fix.** The message names the other voters that have no lease.

**Cost.** One more read of the membership for each poll while the node is a voter.

**Test.** `test_removal_of_a_voter_names_the_down_voter_that_it_waits_for`.
