# Four wrong exit codes or verdicts

- **Found by:** a tester, which is a model.
- **How it showed:** No memory for a zstd window exited with 2. `verify` reported `minimality` before `reachability`. The other
  two are those of [standard output](../clients/stdout-error-exits-zero.md) and [standard
  error](../clients/stderr-error-aborts.md).
- **Cause:** Every zstd error counted as corruption. Without a state map, `verify` reported the first state that minimizing
  removes.
- **Fix:** That zstd error throws `std::bad_alloc`. `verify` looks for an unreachable state first.
- **Test:** `test_lack_of_memory_for_a_zstd_window_is_not_bad_input` in `test_input_integrity.py`, and
  `test_unreachable_state_is_reported_before_a_redundant_one` in `test_text_columns.py`.
- **Cost:** None known.
