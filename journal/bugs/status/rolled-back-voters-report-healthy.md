# Rolled-back voters reported no problem while the later nodes were disabled

Found by a tester, which is a model. The later nodes had the only copy of a job, and were no quorum.

**Cause.** The status asked only the nodes that its own history knew.

**Fix.** It also asks the unknown voters that a peer has named, and lists their lost writes with both remedies.

**Test.** `test_node_from_before_the_growth_reports_the_disabled_later_voter`.
