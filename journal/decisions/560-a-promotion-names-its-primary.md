# 560. A repeated promotion names its primary

## The problem

`promote`, sent by a wrong `--url` to a primary that was once a standby, said that the cluster serves, and exited 0. The standby that was meant stayed closed, in the middle of a region's loss.
The node took the order for a repeat of its own promotion, which must succeed when an answer was lost. The two requests had the same bytes.

## The decision

A request may name the primary that it `replaces`. A cluster that already serves refuses one that names none, and every standby refuses one that names another.
The command fills the name in when it has seen the standby unpromoted, so its own retries pass. A second run, after the cluster has opened, exits 1 and prints the flag that makes it a repeat.

| Option | Why not |
| --- | --- |
| Refuse only in the command | A program that uses the API would still get 200. |
| Refuse once the promotion is some minutes old | A guess, and wrong for a cluster that was promoted a moment ago. |
| Refuse once the cluster has an archive of its own | It misses the primary of an unrelated pair. |

`TestAStandbyServesOnlyOnceItIsPromoted` has both refusals. The tests that repeat a promotion now name the primary.
