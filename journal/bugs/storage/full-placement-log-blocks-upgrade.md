# A full placement log blocked the upgrade

**Found by** a tester, which is a model, in the code.

**How it showed.** With a log of 1.5 MiB, as after about 39,000 long outages, the rebuild that ends an upgrade from 0.4.0 failed with `request is too large`.

**Cause.** Earlier releases let the log grow to etcd's request limit. An upgrade imports it and adds the event that adopts the current layout, without which a cluster of over 31 nodes stores nothing.

**Fix.** etcd's request limit is 2 MiB. All other transactions keep their limit of 1.5 MiB. A release that adds another layout must again leave room for its event.

**Cost.** None below 1.5 MiB.

**Test.** `test_migration_faults.py::test_full_placement_log_adopts_the_current_layout`.
