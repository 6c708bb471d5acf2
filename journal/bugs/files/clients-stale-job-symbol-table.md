# ./JOB.syms of a deleted job named the symbols of the next one

Found by a tester, which is a model. `download --symbol-table JOB.syms` gave `GET PUT` for the input `PUT GET`.

**Cause.** A job had only numbers, and nothing tied the local file to it.

**Fix.** The names are stored in etcd, compressed, and become the job's in the transaction that adds their parts. Other names are refused
like other rows. `download` uses the job's names, and refuses a table with others.

**Cost.** The names may have 1 MiB when compressed and encoded. `download` no longer renames the symbols of a job that has names, and `-o -`
writes AT&T text for such a job, as `minimize` does.

**Tests.** `test_job_symbols.py`.
