# A record that the uploader wrongly dropped as a duplicate passed every check

**Found by** a reviewer, which is a model, by reading the code. No input is known to cause it.

**Cause.** The code that dropped duplicates also subtracted them from the record checksum.

**Fix.** It now only names them. `DuplicateCheck` finds each in a piece before it subtracts it, and the node compares the pieces with that checksum as before. Finding the duplicates a second time would take a hash table of every window, also for a few of them.

**Cost.** None without duplicates. For a file of 32 million transitions, half of them duplicates, `estimate` encodes in 2.2 to 2.4 s of processor time, against 1.9 to 2.0 s in 0.5.0 (three alternating runs).

**Test.** `DuplicateCheckTest`.
