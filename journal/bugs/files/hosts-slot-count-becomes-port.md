# The slot count of an MPI hosts file became the port

Found by a tester, which is a model. `worker-1:8` gave `api_port = 8`.

**Cause.** Any port from 1 was accepted.

**Fix.** A port below 1024, other than 443, needs a `port` column.

**Tests.** `tests/integration/membership/test_hosts_file.py`: `test_doubtful_file_is_refused`.
