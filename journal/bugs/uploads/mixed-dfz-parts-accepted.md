# Separate uploads mixed the .dfz parts of two results

Found by a tester, which is a model. The halves of two results, uploaded by two commands, gave a complete job of an automaton that was neither. The halves of two `generate` seeds passed even one command.

**Cause.** Only a command that opened both files compared their result digests, and `generate` wrote 0.

**Fix.** An upload of some parts sends the digest. Their records keep it, and the coordinator refuses a part with another. `generate --part` writes a hash of its options there.

**Cost.** Up to 35 bytes in a part's record. Such an upload to an older cluster exits with 2. Parts that `generate` of 0.5.0 wrote still all have 0.

**Test.** `test_dfz_parts_of_two_automata_do_not_mix`.
