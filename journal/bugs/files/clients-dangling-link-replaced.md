# An output replaced a link whose target did not exist

- **Found by:** a tester, which is a model.
- **How it showed:** The link became a regular file.
- **Cause:** `weakly_canonical` does not follow such a link.
- **Fix:** `follow_links` reads one link after the other.
- **Test:** `test_companions_are_beside_the_target_of_a_link` in `test_output_groups.py`.
- **Cost:** None known.
