# wait never returned for a job whose input was lost

Found by a tester, which is a model. It printed the advice to delete the job, and kept waiting. Two testers found this independently.

**Cause.** It examined `data_status` only after the job had ended.

**Fix.** `data_status: lost` ends the wait, with exit code 1.

**Cost.** None known.

**Test.** `test_lost_input_is_neither_accepted_nor_awaited_nor_resumed`.
