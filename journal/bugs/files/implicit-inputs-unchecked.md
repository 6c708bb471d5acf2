# Implicit inputs were not checked or protected

- **Found by:** a tester, which is a model.
- **How it showed:** An edge file named `NAME.labels.csv` gave every state label 0, and `--state-map` overwrote the
  `--symbol-table`.
- **Cause:** Only positional arguments counted as inputs.
- **Fix:** An implicit label file must have that header. Tables and label files are `protected_files`, which no output replaces. A
  table at `OUTPUT.syms` that is an input stays untouched if it has all names of the output, and is otherwise an error.
- **Test:** `test_table_of_the_user_is_kept` in `test_output_groups.py`.
- **Cost:** `--symbol-table out.att.syms -o out.att` exits with 2 if the result has a label that the table lacks.
