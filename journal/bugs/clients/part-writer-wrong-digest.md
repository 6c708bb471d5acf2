# write_parts.py computed a wrong digest when adapted to other alphabets

- **Found by:** a tester, which is a model, by reading it.
- **How it showed:** With 2 symbols, or an odd count below 60, its digest differed from that of `info`, so `submit` would refuse a right input.
- **Cause:** The example had only the case of the formula that its 10 symbols need.
- **Fix:** It has both.
- **Test:** `test_part_writer_computes_the_digest_of_any_shape`, of whose 16 cases 8 failed.
- **Cost:** None known.
