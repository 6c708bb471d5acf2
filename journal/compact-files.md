# A result that a sensor can run

**Problem.** A sensor needed the raw table, 260 bytes a state, and a separate label table that nothing tied to it. The stored row coding is smaller, but decodes
32,768 rows at a time, and refers only within a chunk: it takes 41 bytes a state in a scattered numbering.

**Decision.** A record is an earlier record anywhere in the file plus patches, with chains of at most four. The writer finds the reference through a hash table of
(symbol, target) pairs: it looks up a sample of the pairs in which the row differs from its best reference so far, and repeats that. Only rows with four or more
differences enter the table. In a breadth-first numbering that finds the failure state of an Aho-Corasick automaton, and in a scattered one a peer with the same suffix.

| option | verdict |
| --- | --- |
| a dictionary of symbol-to-patch maps, which needs no search in a record | Not built. Most rows of four or more patches would need a map of their own, of 64 bytes or more. |
| slots of a fixed size, which need no index | Not built. The widths of symbols and targets vary too much. |
| checking the whole file when it is opened | A sensor would read 30 GB before its first packet. Pages are checked at first use, and `check_files` does the rest on request. |
| exactly the six least features, by a partial sort | 29% of the writer's time. A threshold on the hash, and no second try of a candidate, took a third off the whole, for 1% more bytes. |
| scanning without a cache | 18 to 30 ns a byte where the table takes 3 to 5, because its hot rows fit the processor's cache: down to 0.14 of its speed. |
| **a direct-mapped cache of 65,536 transitions for each scanner** | Those cases reach 0.33 to 0.66, but one: uniform bytes on the Snort contents stay at 0.17. Misses cost 20 to 35% more than without it. |

[The manual](../docs/reference/compact-files.md#size-and-speed) has the figures. No constant was tuned on the samples. The packets are synthetic, and nothing larger than 9 million states was written.
