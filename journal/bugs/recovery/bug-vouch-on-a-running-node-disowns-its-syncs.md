# After a needless vouch, a sound disk disowned its own syncs

`vouch_on_a_running_node_disowns_its_syncs`. It came with [the boot that every vouch begins](bug-vouch-after-reboot-is-convicted.md), and was in no release.

**Who found it.** One of our testers.

**How it showed.** Three running nodes were vouched for, killed 0.1 s later, and started. All three disks were set aside, each as a copy that had run elsewhere.

**The cause.** A disk records which sync numbers it has used in each boot. For the boot in which it was opened, that record ended where it was opened, since a boot used to end only there.
So the syncs between the start and the vouch counted as skipped, and a peer's mark of one as proof of another disk.

**The fix.** The record of that boot is extended to its last sync when the next begins.

**Test.** `TestBugVouchOnARunningNodeDisownsItsSyncs`.

**Cost.** None.
