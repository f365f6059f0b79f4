# A review of the tests that this work changed

A reader who wrote none of it went through every change to an existing test from `d9f558c` to `736e9e5`. The question was whether what users see is tested as strictly as before.
No check of an answer was weakened. Three checks of how load is spread were, and **two of them hid a real regression**.

## Looser, and restored

| Change | What was lost | Now |
| --- | --- | --- |
| `0e06783` deleted `TestAHostOfHotShardsShedsOthers` with heat | Among 30 nodes, one with three shards of 200 turns a second, none may end a quarter above the mean of 273 | Back, with that limit. **It failed**: two nodes rested at 400 and 380. |
| It also raised the busy actor of `TestHostOfABusyActorShedsShardsUntilItCools` from 143 to 333 turns a second | That an actor of 143 is relieved | Back at 143. **It failed**: nothing was shed under 150. |
| `f5873e9` counted a shed shard as its first replica's in the drills of operations | Under load, a stand-in could host any number | The old upper bound is back, beside the new figure. |
| `f017940` rewrote the id filter's test | Asking for every id after each unsaved one; at most 50 reads for 1,000 new ids once all are learnt | Both back, and they pass. |

**The regression.** The [balancer](133-the-healthiest-replica-hosts.md) compared a node only with a shard's own replicas, whose mean rises with all that they are given. And it moved a shard only if the gap was one and a half times its rate,
so the second busy shard stayed. We first tried other constants: with that factor at 1.5, 1.25 or 1.1 and a margin of 100 or 60 turns, some node always rested at 380 or more.
`bcb5aa1` holds the host of a shard with 100 turns a second to the cluster's mean, as heat did, and lowers the factor to 1.25. Both tests pass, and no transcript changed.

The restored bound of the drills is tight. These are on 12 nodes and a busy machine, one run each ([raw](../../bench/results/hosting.jsonl)):

| Drill, and its load | Shards beyond the mean | Limit |
| --- | --- | --- |
| `join`, `drain` and `hot` at 1,200 a second, before `568298e` and `bcb5aa1` | 0.15, 0.33, **1.82** | 1.48, 1.6, 1.68 |
| `hot` with no load, and at 1,200, after them | 0.33, 0.33 | 1.6 |
| `rolling` and `join` at 3,200, after them | 1.7, 1.6 | 1.7, 2.01 |

In the run that missed, the victim never got its shards back, which is what `568298e` mends. The bound has not been tried on more nodes. A slow machine that sheds everything to six peers may well miss it.

## Looser, and left so

- A node that has cooled gets its shards back in about 135 s, since it now serves a probation of two minutes. The test allowed 120 s, then 180, and now 150.
- Under load, the drills no longer bound how *few* shards a node hosts. An even count is no longer the aim.

## As strict, or stricter

| Commits | What | Verdict |
| --- | --- | --- |
| `f8d2330`, `f25ed27` | The audit's forgeries | The checks are unchanged, and the forged answer is late by less. |
| `79de8c2` | Changes of host in a split | Stricter: 1, 3 and 4, where all had 5. |
| `c455fe1`, `c720209`, `12b99e9`, `169e408`, `74ce750` | New types, callbacks and paths; a lock; scripted servers | Same faults, same checks. |
| `1531549`, `8c36c68`, `57e75c7` | The disk's tests, for the new log | Each attack is made on the new format. One write may pass for torn, not three. Damage is aimed at what a start replays, and `TestDamageNeverGoesUnnoticed` still flips bytes all through the log. |
| `013ee90`, `c4ec292`, `4bfa7f5` | No wrappers for `ReuseForWrite`; tiny segments in the simulator | Nothing calls it. The log opens its files by `OpenReadWrite`, which all three faulty file systems cover. |
| `b93f8ee` | The simulator no longer draws `Crowded` | It was its stream's last draw, so no seed's faults moved. |
| `cf27b40` | The test of the sweep is gone | So is the sweep. Erasure has the same test. |
| `1daa9a2`, `f7f3960`, `a7a69ac`, `a33a026` | Eras, clients, distant followers, three audit plans | Additions. |
| `b5f2e72`, `e131432` | Loosened for cells | `8f12d70` undid both. Those two files are as they were. |

No limit, workload or seed changed in the memory tests, the chaos faults or the checker. No test skips that did not.

`make sabotage` lost four entries, with the code that they broke: three of Pebble's log and one of the sweep. Each has a successor. At `e179e26` every one of its 193 entries was caught by its test, and all 29 that are tried in the simulator were caught there too.
The majority lease is now first caught by seed 244, so that search, which starts at 167, takes some minutes.

## Not in commits of their own

Each of these changed an existing test in a commit whose message does not begin "Fault test:".

| Commit | Change | Verdict |
| --- | --- | --- |
| `0e06783`, `f017940` | See above. The second also dropped the test of a full filter, which cannot fill now. | **Looser**; restored |
| `0a79136` | The Go client's transcripts `pipeline`, `window` and `heal` | They showed two habits that were [measured and deleted](119-which-mechanisms-are-needed.md). `heal` is no worse in goodput or refusals; its last line waits 304 ms, where it was 105. |
| `744527b`, `7b24748`, `70e6fcc` | The tests of pacing | The mechanism is another. They have three replicas and not seven, allow 300 syncs and not 260, and a wait of 4 ms and not 8. |
| `e131432`, `8f12d70` | Copying at a join; the disks that a repair loses | Undone |
| `0604651`, `7fb0fee` | The transcripts of hosting, which are newer than `d9f558c` | Since the second, a node that is flooded with reads keeps its two other shards, which used to flee. |
| `3f59b47` | An older store is refused, like a newer one | Stricter |
| `2c6cc88` | The body that must leave the express lane has 17,000 bytes, not 5,000 | The lane takes more, and a new test covers that. |
| `dcafe3f` | Clusters in virtual time no longer read the real machine's load | Right |
| `d9a17f9` | `MayEncode` need not travel to the sandbox | An exemption for a new field; all the old ones still must |
| `92ec01c`, `3943b8d`, `916dd39`, `896f766`, `8d37939` | Types, names and signatures; the frozen key and the golden files, for a new format | Same checks |
| `128fa46`, `f13b9b6`, `26d2658` | What the soak prints | It has no limit, and its load is the same. |
| Twenty or so | `test/sabotage` | Additions, and entries that follow their code |

## The record

Every commit that the entries from 113 on and `bench/results` name is in the history. The switches of the experiments are gone from the code. Their names remain in the raw results, and in the entries that say how to repeat a run at its commit.

## The review's own changes

Another reader, who wrote none of these, compared them with the tests at `d9f558c`. The tests of the first and third rows were run and pass. The drills and the three plans were only read.

| Commit | Verdict |
| --- | --- |
| `9543b03` | The hot shards have their old cluster, rates and limit, and the busy actor its old load. Stricter than its parent. Cooling is still allowed 150 s, where `d9f558c` allowed 120. |
| `1d747c9` | It only adds a target, which is the old upper bound with the old leeway. |
| `abff478` | It asks after each of 20 unsaved ids, where the old test had 15. The limit of 50 reads is the old one, and applies to the one case of four whose budget has room for all. |
| `a33a026` | It only adds plans, and a field that no older check reads. |
| `bcb5aa1` | Sound. `TestSteadyConditionsComeToRest` held for 4,000 cases. A new leader's mean is zero for its first 30 s, which can only put off a shard's return. |

One doubt about `bcb5aa1`: when it judges whether a busy shard may go back, it does not count that shard as making its first replica the host of a busy one. So the shard might return and be shed again, as often as the growing probation allows.
In the one case that we built it returned and stayed. Counting it kept a shard from returning in the transcript `relapse`, so we left the rule as it is.

## The last changes

A third reader, who wrote none of these, read them at `3e3fb17`, and then [repeated the campaign](145-the-campaign-after-the-new-core.md#the-repeat-after-the-last-fixes).

| Commit | Verdict |
| --- | --- |
| `59f577a`, the journal tests' log | Right, and as strict. A session proposes under its lock, and counts on the log to keep that order. The test stopped holding before it had handed over what it held, so an entry proposed meanwhile could pass those. No check, count or fault changed, and the tests that reorder appends on purpose still do. |
| `3e3fb17`, the audit's `contract` | Right, and as strict. The 500 requests, their bytes and time-outs, the kill, the limit of a second and what is recorded are the same. Only the audit's own work on each body is gone, which was done after that request's end had been noted. The node does get the two seconds of processor time that the audit no longer takes. |
| `db1099d`, reading ahead | No wrong answer found. A range ends just after the last row of a full page, or else after all names, so a name in it without a row has none. Every name sorts before that end, since a collection's name begins with a letter. Ranges last for one call, and lie under its own changes. |
| `bfc2b64`, `5fcb4a2`, memory | They change only when work runs. A node never gets fewer than four processors by this rule, and no reservation went with the wait. |

Reading ahead has a price that we did not measure. From its ninth trip on, a `Get` may step over any number of deleted rows, and fetch one value of up to 64 KiB in vain. An unreadable row among those that follow would fail the turn.
