# Nodes accepted etcd versions that lose writes, and systemd stopped a node with its etcd

Found by a reviewer, which is a model, by reading. None was reproduced.

| cause | fix |
| --- | --- |
| etcd 3.4.17 to 3.4.20, 3.5.3 and 3.5.4 can lose acknowledged writes with one member (etcd issue 14370), which each rebuild creates. | 3.4.21 is required. |
| In 3.5.3 to 3.5.5, a crash during defragmentation makes revisions inconsistent (etcd pull request 14730). | 3.5.6 is required. |
| By default, systemd stops a unit if the kernel kills one of its processes for lack of memory. | `OOMPolicy=continue` |
| With a `nofail` mount, a node could start on the empty mount point of its data disk. | The recipe adds `RequiresMountsFor`. |

The rebuild tests have still run only on etcd 3.4.23: no later build was available.

**Cost.** Those versions of etcd must be upgraded.

**Test.** `etcd_command_test.cpp`, `test_packaging.py`.
