# Which companions belong to a file that was compressed or decompressed

**Problem.** `gzip` and `zstd` move content between `a.dfa`, `a.dfa.gz` and `a.dfa.zst`, and leave the symbol table and the label
file behind. Testers, which are models, got wrong answers from each rule that guessed the owner from names and file times.

| option | outcome |
| --- | --- |
| Change times | Built, and removed. `mv`, `cp` and `chmod` defeated it, and its special cases caused four regressions. |
| A content hash in each companion | Not built. A label file has no room for it that every CSV reader skips, a table gains a symbol for OpenFst, and a writer would have to edit the tables of other files. |
| Refuse whenever companions of siblings differ | Not built. `-o a.dfa` and then `-o a.dfa.zst` would leave both unreadable. |
| A hidden record | Not built. `mv a/* b` leaves it behind. |
| A visible record, only where companions differ | Chosen. It pairs the hash of each sibling's content with those of its companions, and is replaced in the output's file group. |

**Cost.** One more file where siblings differ, and then one more read of each sibling by the writer, and of the input by a reader.
Writers of siblings share one lock. Edited rows beside a sibling with other companions are refused, because they may be an edit of either.

**What content cannot decide.** Let two siblings have equal rows and other names or labels.

- `gzip -f a.dfa` and `rm a.dfa` then leave the same content in every file, with different right answers. Reading exits with 2,
  until the outdated companion is removed.
- `zstd -df a.dfa.zst`, which keeps its input, changes no byte at all. It does give both files one modification time, and reading then exits with 2.
  Once that time is lost too, the files are exactly as dfamin wrote them, and are read so. The one such case that a script repeats,
  `-o a.dfa; zstd -f a.dfa`, is refused: the writer sees that the sibling is a copy of the output whose names it changes.

**Tests.** `test_sibling_record.py`.
