# The promises checked for the release

[The last check](512-the-promises-checked-at-version-13.md) left out most of `make promises`, the small clients and the standby. Somebody who wrote no product code
recorded what clients sent and got from real processes, and held that against [the promises](../../test/record/PROMISES.md): once before the last changes, and again on the sealed version 13.

**No answer was wrong, and nothing acknowledged was lost or repeated.** Time limits were missed while several clusters shared the cores.

## Method

Everything had four cores of a busy machine, so no time here is a benchmark. Besides `make promises` and `make audit` there was the second recorder of the last check, which replays every history through a model.
Its additions had been lost, and were written again: a Go flood on uneven keys, plain HTTP callers in waves, and the upgrade from `5002eb52`.
New are the Python and TypeScript clients, a standby whose nodes fail too, and a new boot id at each loss of power.

## After the last changes, at `9f4e7206`

The first row ran on `54d658b2`, which has the same code. The full CI ran beside most of the others.

| Second recorder | Modelled attempts | Counted sends | Longest wait outside an outage |
| --- | --- | --- | --- |
| From `5002eb52`: upgrade, rollback, upgrade, power cuts, growth, a backup and its restore; TLS; all three clients | 55,000 | 159,000 | under 3 s |
| From `5002eb52` with large states: growth, upgrade, a storm, an old disk, a drain | 33,000 | 78,000 | under 3 s |
| Full, old, empty and corrupt disks, failing syncs, power cuts; all three clients | 41,000 | 77,000 | 8.0 s |
| Kills, pauses, cuts of four shapes, a rotation of the keys; all three clients | 38,000 | 97,000 | 7.2 s |
| A standby through faults on both sides, then promoted | 24,000 | 34,000 | 3.3 s |
| A fatal handler, a provider that dies slowly, handlers that hang: two deaths in all | 44,000 | 61,000 | 4.7 s |
| Five replicas: a split, two kills, a storm, old and empty disks, a power cut | 36,000 | 47,000 | 4.1 s |
| A retention of 40 s, even halves, a forced recovery, a vouch | 20,000 | 3,000 | under 3 s |

`test/record` had no violation in 12 runs, with 357 faults and 1,182,000 messages: the seeds 5, 7, 8, 31 to 35, 37, 39 and 401, and an upgrade from `5002eb52`. All the edges held.
The audit's `workflows` and `secure` **failed on 16 and 7 late answers,** beside the CI, and on nothing else. Those that it printed came just after a kill of all nodes. The worst was 1.9 s late.

| The brief's promise | Result |
| --- | --- |
| 1. Applied once | Held |
| 2. Saved on a majority before anything shows; reads are current | Held |
| 3. One history | Held |
| 4. Order, and timers | Held |
| 5. A minority stops, and actors resume within 15 s | Held here; missed under overload before, as below |
| 6. An old or empty disk catches up first | Held |

The second recorder flagged five of these runs, each through a fault of its own:

- Three for what the manual promises: an unnamed call that is parked after a restore, a planned panic whose value is not logged, and `wrong_cluster` for a client from before a forced recovery.
- Its TypeScript driver gave `trusting` a text and not a function, and so could not follow the rotation. The table has the repeat.
- It mounted one node's file system again while that was still shut down. With all rebooted and that node away, 16 of 20 shards of five replicas waited, as the fault model says. The table has the repeat.

## Before them

**All of `make promises` at `03962789`:** 25 runs, with 907 faults and 3.7 million messages, and the edges. Two or three clusters shared the cores. Seed 34 did not build, as the build cache was being trimmed, and held at `c0ba5d36`.

| Seeds | Missed | Since |
| --- | --- | --- |
| 12, 14 | Answers over a second late; waits of 16 and 28 s after a heal | The open `late_answers` and `heal_with_backlog`, as at version 9 |
| 3, 4 | 52 and 2 answers over a second late, on cores that were 99 to 100% busy | Not repeated, so sharing as the cause is a guess |
| 13 | Waits of 21 and 22 s in a cut | Held alone at `81476416`, whose Go client has also changed |

**Sixteen plans of the audit at `780bf0fa`,** with 512,000 acknowledged sends. Five had late answers beside other clusters. Four of those were repeated alone at `ad71ed85`, and held; the fifth is `workflows`.
`disks` and `secure` failed on stale expectations, which are below.

| Trial of a change | Result |
| --- | --- |
| The small clients' quicker failover | Sends with time enough waited up to 5.5 s through kills, pauses, cuts and power cuts, and 10.3 s with all disks nearly full. Beside a slow disk and a kill TypeScript waited 10.9 s, and Python 16.7 s, which includes its driver's queue. |
| Gathered plain sends | Two tokens, time-outs of 2 ms to 2.5 s, and faults: no answer crossed, and no 503 came before its caller's time. One came 1.03 s late. A steady 8,000 a second was out of reach, so callers came in waves, and one run had a build that gathers nearly everything. |
| Workers | Three power cuts started none. A provider that took 1.9 s to die killed two nodes. |
| An omitted enum | 30,700 `Ask`s through kills and a balancer, with up to four builds at once: none misread. |
| A crowd of TypeScript watches | None ended `Unavailable` on a sound cluster. In a client that was stopped three quarters of the time, 4 to 38% began too late for a turn sent a second after the call, against 5 to 29% before. Only a watch after a read is exact. |
| `promote --at` and `--replaces` | All that was acknowledged before the stated time was kept, and only the right repeat was taken. |

## Tests that had gone stale

| Test | Was | Now |
| --- | --- | --- |
| The host's tests of recovery | They have one place for reads, so that a read within another hangs. Since reads from memory take no place, a planted one passed. | They use `coldStore`, and it hangs. That wrapper had loosened nothing itself. |
| The edges' `health` | About 350 series, and the steps without asking for them | The manual's 400, and 11 for each handler |
| The audit's `disks` | No shard short after a repair. But with one of four nodes dead the count stays at 1, so that nobody stops another. | Exactly 1, and no replica on the dead node |
| The audit's `secure` | Only 403 for an internal message | Also 429 or `minority`, since its host is asked for a first answer. Neither applies it. |

Nobody else has checked these four changes. A wrong guess: `disks` looked like a repair that had stuck, until `status` showed every replica in its place. None of the last three runs in CI, which is how they went stale.

## Not checked

The audit's other plans, and so floods, slow actors, crowds of watchers and zones. `make chaos`. Torn writes. Actors in Python and TypeScript, the connector and the console. A standby on S3. More than seven nodes, and any speed.
After the last changes, the seeds of `make promises` that are not named above.
