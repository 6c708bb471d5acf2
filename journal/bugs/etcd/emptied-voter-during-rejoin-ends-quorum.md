# One reboot and one emptied voter of three end the quorum

Open. Found by a tester, which is a model. A voter lost its directory just after a rebooted one had removed its member. All three nodes ran, but had no quorum until `cluster recover`.

**Cause.** A rebooted voter removes its member and erases its log before the new member votes. The other two are then a quorum only together.

**Fix.** None was tried. The last intact voter of two has every committed write, and could restart alone. But that is an automatic
`--force-new-cluster`, on the word of a member list that may lag: if the new member was promoted meanwhile, it loses writes. We chose the stall over that risk.

**Cost.** The operator must run `cluster recover` on the intact voter.

**Test.** `test_quorum_returns_if_a_voter_is_emptied_while_a_rebooted_one_rejoins`, which is expected to fail.
