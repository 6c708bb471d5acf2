# A member that hung before its first answer was never restarted

Found by a tester, which is a model. The next failure ended the quorum.

**Cause.** Unanswered checks counted only after a first answer, because a member serves no client before it has a leader.

**Fix.** While its node reaches a quorum, a member has 20 s for its first answer, and a learner 120 s. Each such restart adds as much again.

**Cost.** A member that loads its database for longer starts more than once.

**Test.** `test_status_names_a_voter_whose_member_cannot_start`.
