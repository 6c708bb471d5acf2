# The bytes of a compressed result depended on the worker count

- **Found by:** a tester, which is a model.
- **How it showed:** `.dfa.zst` files of different sizes for one renumbered input.
- **Cause:** Each chunk becomes a zstd frame, and chunks were cut from the start of each window, whose count follows the workers.
- **Fix:** `WindowAssembler` carries an incomplete chunk into the next window.
- **Test:** `RestoresAnyRangeAndDigestsTheOtherRows` in `sorted_rows_test.cpp`.
- **Cost:** The compressed bytes of a renumbered result differ from those of earlier releases, which had no single form.
- **Other options:** Cutting frames in `PartWriter` would also change the bytes of all other results, which are equal in every
  release.
