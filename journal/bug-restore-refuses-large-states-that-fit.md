# Restore refuses large states that fit

`restore_refuses_large_states_that_fit`. Open; no fix has been tried. [Its script](../test/bugs/real/restore_refuses_large_states_that_fit/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

**Harm.** The restore gives up, and the cluster stays closed. Nothing is lost, and the error says to enlarge the disks.

**Needs.** States of megabytes, and small disks that end up near their reserve: by the formula, under about 400 MiB with three replicas, or 650 with five.

**A regression** of 1ffc8afc: 79a1140c does not have it (`run --old`).

**Promise.** docs/backup.md: "The nodes take no more once under a quarter of their reserve is free". docs/limits.md: whatever Keelhaul saves, it can restore.

**Trigger.** 79a1140c stores 27 states of 7 MB on three disks of 256 MiB. Its backup is restored onto the same disks.

**Seen.** In 2 of 2 runs it gave up after a minute, with 75 to 88 MiB free on each disk. The reserve is 64, and the documented limit 16. 79a1140c restored it in 6 s. The control holds.

**Cause** (read). `internal/node/room.go`, `roomToLoad`, uses `Spend`, which refuses anything of which `replicas*copiesOnDisk` times (84 MB here) is not free. Waiting never changes that.

**Fix to try.** Ask a load for `copiesOnDisk` times its size only, and keep large loads from overlapping in another way, as by having the command send them one at a time after a 429.
