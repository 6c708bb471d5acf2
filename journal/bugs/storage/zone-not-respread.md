# A returning zone got no fragments back

**Found by** a tester, which is a model.

**How it showed.** One of three zones was away beyond the repair delay. After its return and `fully_redundant`, the loss of
another zone destroyed a result.

**Cause.** The placement took a third of the zones of the stripe, which is 0 for two zones. More generally, it moved slots by
heuristics and never checked the outcome.

**Fix.** `LossModel` states the tolerated losses of the members. After the earlier steps, a stripe gets parity slots outside
its worst loss until it survives that loss. A new slot takes nothing from any other loss, so this ends. The audit applies the
same model to the fragments that holders report.

**Test.** `ToleranceTest` applies random joins, removals and outages, with and without zones, and enumerates the losses with
code of its own. It rejects the earlier layout.

**Cost.** The placement log has format 3. Earlier logs replay to the same holders, and one new event then corrects them.
Slots are never taken away, so old segments grow with each large outage. Over 200 random histories, the worst large segment
of a history took 2.5 times its size after 10 changes in the median and 5.0 at most, against about 2 when written. After 40
changes the worst of 20 histories was 6.1.

Those 200 histories took minutes under the sanitizers, so the test has 60 of 10 changes.

**What did not work.** The first version of the test also bounded that factor by 6, a guess that one history exceeded. No
bound is proved or promised, so the test has none. Moving a slot would save no space, because its old holder keeps the
fragments until the job is deleted.
