# A damaged temporary file gave the result of another automaton

- **Found by:** a tester, which is a model.
- **How it showed:** One flipped bit in the file of the edge sort, and a complete, verified job with another language.
- **Cause:** The input checksum was computed from the records that came back from that file.
- **Fix:** `SpillBlock` keeps an XXH3 of each block in memory. The edge sort, the copies of standard input and output, and the
  records of a compressed edge list all use it. A mismatch exits with 1.
- **Test:** `test_damaged_temporary_file_is_an_error` in `test_input_integrity.py`.
- **Cost:** One hash at each write and read, and 24 bytes of memory a block. The copy for standard output is read twice, because a
  prefix of AT&T text is valid.
