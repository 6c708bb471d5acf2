# A pack that was truncated during an append counted as whole

**Found by** a tester, which is a model, in the [fix for deleted packs](missing-pack-counts-as-present.md).

**How it showed.** The packs of two of five nodes were truncated during an upload. After `fully_redundant`, two more losses destroyed the input.

**Cause.** An append read the pack's stamp after its sync, so any change until then became the expected state.

**Fix.** The stamp is read before the sync, and must have the expected size. `O_APPEND` makes a truncation between two writes show in that size.
Bytes that are overwritten during the writes themselves are still found only by a read or the scrub.

**Test.** `PackDamageTest.TruncationDuringAnAppendIsFound`.

**Cost.** None.
