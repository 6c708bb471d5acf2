# A 429 of one etcd member failed the request

A lead of a tester, which is a model, from reading the code.

**Cause.** Every 4xx status counted as a refusal that all members would repeat. But a member answers `too many requests` when it alone
lags in applying its log, before it proposes the request.

**Fix.** That reply counts as not processed, so even a write fails over. The 429 of a full database stays final.

**Cost.** If all members lag, a request fails at its timeout instead of at once.

**Test.** `EtcdGatewayTest.WriteFailsOverFromAnOverloadedMember`, with a fake member.

**Related.** From 1 GiB of data, each check of a member compacts it. Compacting a revision again throws, which skipped the damage check
that followed. That check now comes first. This is from reading the code, and has no test, because it needs such a database.
