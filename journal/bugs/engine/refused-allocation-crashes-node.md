# A refused allocation inside a hash table crashed the node

Found by a tester, which is a model. A node above 92% of its limit died with SIGSEGV after 20 to 200 refusals.

**Cause.** Abseil's `resize` sets the new capacity before it allocates. After `std::bad_alloc`, the destructor freed slots beyond the old array. Any
other code on a rank's thread could meet the same refusal, including destructors, nlohmann's JSON and the shared state of the transport.

**Fix.** All hash tables are Boost's `unordered_flat_map` and `unordered_flat_set`, which allocate first. An allocator that is charged but never
refused would have let one large table exceed the limit. `operator new` also refuses nothing below 64 KiB any more: it records the shortage, which
interrupts the job. So what can throw is a `Buffer` or a large container.

Under ASan the new test found a second cause. `Buffer` had one `noexcept` assignment that took a value, so GCC made the copy assignment of `PackedRows`
`noexcept` too, and a refusal there called `std::terminate`. The optimized build had hidden that. `Buffer` now has both assignments.

The third was a double free in the verifier's `fetch_level`. In `Outer value{{{}, make()}, make()}`, GCC 12 destroys the inner aggregate twice if the last
call throws. A small program showed that it needs inner braces with a constant or omitted member beside a computed one. `clang-query` listed every nested
initializer of `src` with a class member, and no other one on a rank's thread has that form. Nothing checks new code for it but this test.

**Cost.** Boost's tables have no prefetch. Processor time on one thread of a busy machine, as medians of three alternating runs: `info` of 3 million
states in a shard file 2.45 s before and 2.69 after, `diff` of rule sets 2.96 and 3.18, `diff` of random automata 2.11 and 2.40, `convert` to `.dfz`
4.23 and 5.27, `minimize` 3.29 and 3.40. Runs of one program differed by up to 45%. Looking up all successors of a pair before inserting any gained
nothing in `diff`.

**Tests.** `tests/allocation` replaces the allocation functions, and refuses each allocation of a job with jumps and of a grouping, and evenly spaced
ones of three other jobs. `DFAMIN_REFUSE_ALL=1` takes all of them. The same jobs run on real transports and storage. With Abseil's tables, four of
these tests ended in `free(): invalid pointer`. `test_hash_tables_survive_a_refused_allocation` keeps those tables out.
