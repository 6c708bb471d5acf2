# With a trailing slash in an endpoint, delete succeeded and deleted nothing

Found by a tester, which is a model. It reported `existed: false`.

**Cause.** The 404 for the unknown route was taken for an unknown job.

**Fix.** Trailing slashes are removed, and any other path is refused.

**Cost.** None known.

**Test.** `test_endpoint_with_a_path_denies_no_job`.
