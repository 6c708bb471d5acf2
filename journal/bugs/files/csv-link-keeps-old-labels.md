# An output through a link kept the old labels

- **Found by:** a tester, which is a model.
- **How it showed:** The edges went to the target, and the labels beside the link.
- **Cause:** Only the main file resolved its link.
- **Fix:** The writer resolves the link once, puts all companions beside the target, and removes those beside the link. A reader
  looks in both places, and refuses files that differ.
- **Test:** `test_companions_are_beside_the_target_of_a_link` in `test_output_groups.py`.
- **Cost:** Another program that opened `LINK.syms` must open `TARGET.syms`.
- **Other options:** Reading only beside the target would lose the companions where each file is a link into a content store.
