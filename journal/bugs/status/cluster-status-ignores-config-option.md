# `cluster status --config` reported the cluster of `DFAMIN_CONFIG`

Found by a developer, which is a model. A test that asked one node got the answers of the others.

**Cause.** `status` and `wait` share the option's variable, and CLI11 applies the environment also for the subcommand that does
not run.

**Fix.** The environment is only the initial value.

**Cost.** None.

**Test.** `test_config_option_overrides_the_environment`.
