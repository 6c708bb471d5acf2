# A job of numeric AT&T text gave a .dfz file that matched the wrong bytes

Found by a tester, which is a model. After `submit rules.att --label-table`, `download -o sensor.dfz` exited with 0, and the rule for `bc` fired on `ab`. `minimize` refuses that output.

**Cause.** Number N of the text is symbol N - 1. Numeric text has no names, so the job did not know that its symbols are no bytes.

**Fix.** The job's stored tables record that, and `download` applies the check of `minimize`. The fact is outside the hash, so a job of 0.5.0 still recognizes its input.

**Cost.** None.

**Test.** `test_job_of_numeric_att_text_gives_no_dfz_file_without_byte_classes`.
