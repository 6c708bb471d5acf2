# Beside two voters and a learner, each etcd call waited for a silent witness

Found by a developer, which is a model, in a stall of 46 s in the schedule `reboot_beside_broken_link`.

**Cause.** Two voters need no witness, but with three endpoints the client learned that only after a witness had timed out, on every call.

**Fix.** For 10 s after such a timeout, it first counts the voters. The effect on that schedule is not measured.

**Test.** `EtcdGatewayTest.TwoVotersDoNotWaitForASilentWitnessOnEachCall`.
