# Concurrent `cluster add` commands shared a node ID

Found by a tester, which is a model. Concurrent `up` commands also mixed their credentials, and concurrent removals removed the
last node.

**Cause.** The commands read and wrote without a lock or a condition.

**Fix.** They lock the directory. `add` claims its ID in etcd before it writes, and `remove` is conditional on no other removal
since its check.

**Cost.** An `add` that loses against another copy of the directory fails, and must be repeated.

**Test.** The tests `test_concurrent_*` in test_operator_commands.py.
