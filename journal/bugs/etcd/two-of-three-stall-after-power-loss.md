# Two of three voters did not resume after a power loss

Found by a tester, which is a model. Only `cluster recover --accept-data-loss` helped.

**Cause.** Let C be down while A and B acknowledge a write, and let B be rolled back. The disks of B and C are then those of a
history without the write, in which both merely rebooted. So no rule on their data can resume in one case and wait in the other.

**Fix.** The default still waits, because loss is worse than a stall. `cluster status` names the voters and `cluster resume
--no-disk-rollback`, by which the operator supplies the missing fact. The setting `no_disk_rollback` supplies it in advance.

**Cost.** A false statement can lose jobs.

**Test.** `test_rebooted_majority_resumes_only_when_no_rollback_can_lose_a_write[command]` and `[setting]`. `total_power_loss`,
`reboot_overlap` and `tolerated_reboot_overlap` run with and without the setting.
