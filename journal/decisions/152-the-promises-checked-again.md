# 152. The promises, checked again

This repeats the check of [the list of promises](../../test/record/PROMISES.md) on commit `f9e6931`, by someone who wrote none of the fixes.
Every node was its own process, built once from that commit. There were 25 minutes and 8 cores, shared by up to four recorder runs, the audit
and the reproductions, so the cores were mostly over 90% busy. That is far from the quiet machine that the time limits ask for.

**No run gave a wrong answer, or lost or repeated anything. Limits of time were missed, and two runs found a new bug that keeps shards down.**
Of the 126 promises, 78 held, 32 are broken, 11 were partly checked, and 5 were not checked.
The broken ones are P5, P6, P8, P9, P13, P15, P19, P21, P22, P24, P26, P27, P28, P29, P30, P32, P33, P34, P40, P46, P51, P67, P68, P70, P73, P84, P85, P93, P94, P96, P100, P124.
That counts the bugs that were open at that commit, though some are fixed since, and those found just after it. One of those, `node_vouches_for_any_site`, fits no row. Most are broken by the tests of the README's known issues, some of which are wrong answers that these runs do not provoke.

## The recorder

Seeds from 201 are new. The runs also checked 463,527 reads.

| Options of `test/record/run.sh` | Faults | Messages | Cores busy | Violations |
| --- | --- | --- | --- | --- |
| `-seed 5 -nodes 3 -tls -seconds 180 -faults empty,old,old-cold,kill-all-empty,kill-all,term-all,chase` | 52 | 153,260 | 96% | none |
| `-seed 6 -nodes 5 -shards 20 -hold 21 -seconds 160 -faults stutter:1300,stutter:1500,stutter:1330,stutter:1600` | 7 | 81,665 | 96% | none |
| `-seed 7 -nodes 3 -tls -seconds 180 -faults grow,grow,drain,old,drain,kill-all,drain,drain` | 87 | 102,656 | 97% | none |
| `-seed 8 -nodes 7 -shards 28 -tls -seconds 200 -faults deaf,mute,link,cut,halve,flap,tcp,udp,dark` | 14 | 189,320 | 93% | none |
| `-seed 9 -nodes 3 -tls -seconds 170 -faults mtu,mtu-in,mtu-out,loss:50,loss-in:60,loss-out:60,narrow:1000` | 7 | 94,256 | 97% | `resume` 2 |
| `-seed 10 -nodes 5 -shards 20 -seconds 180 -faults old,empty,old-cold,kill-all-empty,chase,storm,kill-all` | 79 | 136,126 | 96% | none |
| `-seed 11 -nodes 3 -seconds 160 -faults slow-disk:400,slow-disk:2000,stammer:200,pause,dark,kill,term` | 7 | 105,862 | 94% | `resume` 1 |
| `-seed 11 -nodes 3 -seconds 160 -faults slow-disk:400,slow-disk:2000,stammer:200,pause,dark,kill,term` | 7 | 138,528 | 79% | none |
| `-seed 12 -nodes 3 -tls -pin 1 -seconds 20 -faults crowd:1500,crowd:3000` | 3 | 24,713 | 96% | `deadline` 2284 |
| `-seed 13 -nodes 5 -shards 20 -bulk 3000 -seconds 120 -faults kill,shatter:30,cut,kill-all,pause` | 9 | 470,456 | 90% | none |
| `-seed 14 -nodes 3 -tls -pin 2 -bulk 3000 -seconds 10 -faults shatter:50 -flags "--memory 256MiB"` | 3 | 174,691 | 92% | `resume` 1 |
| `-seed 31 -nodes 3 -odd -hold 5 -seconds 40 -faults kill,cut,pause,kill-all` | 6 | 44,586 | 94% | none |
| `-seed 32 -nodes 5 -shards 20 -hold 10 -seconds 60 -faults rewind` | 5 | 46,379 | 76% | none |
| `-seed 33 -nodes 3 -hold 6 -seconds 80 -faults quiet-rewind-cold,rewind-cold,quiet-rewind-cold,rewind` | 11 | 31,575 | 78% | none |
| `-seed 34 -nodes 3 -hold 8 -seconds 50 -faults old-most,old-all,old-most` | 4 | 42,159 | 73% | none |
| `-seed 35 -nodes 3 -hold 12 -seconds 80 -faults move-kill:100,quiet-move-kill:100,quiet-move-kill,move-kill` | 22 | 37,313 | 77% | none |
| `-seed 36 -nodes 3 -replicas 1 -hold 12 -seconds 70 -faults quiet-move-kill:150` | 9 | 9,689 | 92% | none |
| `-seed 37 -nodes 5 -shards 20 -seconds 60 -faults quiet-vanish,reject` | 3 | 45,894 | 94% | none |
| `-seed 38 -nodes 3 -tls -hold 14 -seconds 45 -faults strangers:1000,unread:600,spaces:50` | 3 | 72,020 | 95% | none |
| `-seed 39 -nodes 3 -seconds 40 -faults oversize,quiet-oversize` | 6 | 24,921 | 94% | none |
| `-seed 201 -nodes 3 -tls -odd -seconds 150` | 21 | 105,640 | 96% | none |
| `-seed 202 -nodes 5 -shards 20 -seconds 150` | 31 | 93,211 | 98% | none |
| `-seed 203 -nodes 3 -hold 8 -seconds 100 -faults rewind-cold,old-all,move-kill:100,old-cold,rewind,empty,old-most` | 20 | 86,993 | 79% | none |
| `-seed 204 -nodes 4 -hold 8 -seconds 10 -faults old-most` | 1 | 12,129 | 95% | none |
| `-seed 205 -nodes 4 -hold 8 -seconds 10 -faults old-most` | 1 | 10,416 | 95% | none |
| `-seed 206 -nodes 4 -hold 8 -seconds 10 -faults old-most` | 1 | 9,514 | 87% | none |
| `-seed 207 -nodes 4 -hold 8 -seconds 10 -faults old-most` | 1 | 9,088 | 86% | none |
| `-seed 209 -nodes 4 -hold 8 -seconds 10 -faults old-most` | 1 | 9,118 | 86% | none |
| **28 runs** | **421** | **2,362,178** | | `resume` 4, `deadline` 2284 |

- `resume` in seed 9 (16.8 and 16.7 s) is the open `go_client_waits_behind_bad_links`, and in seed 14 (23.4 s) the open `heal_with_backlog`.
- `deadline` in seed 12 is the open `late_answers`.
- `resume` in seed 11 is a Go client that waited 20.3 s while one node stammered, with the cores 96% busy. Sends over HTTP waited at most 11.6 s.
  It looks like the same wait behind the client's own backlog, but that was not shown. This seed passed at 4401034, on cores that were 44% busy.
  To tell the load from the system it was played once more with less beside it: the wait was 11.4 s at 79%. Both runs are in the table, and the first still counts.
- The first run of seed 203 failed, as told below. Its row is of a second run, made to get logs, in which the faults fell on other nodes.

## A new bug

Seed 203 found [`true_disk_waits_for_retired_disk`](../bugs/replication/bug-true-disk-waits-for-retired-disk.md), and seed 208 shows it with one fault. Seeds 204 to 209 were played to find such a short case.
Half of the shards stayed down after two true disks had been put back, while the other nodes counted them as available.
Each of the two runs had a violation of `whole`, and could not read the histories at its end. So neither is in the table, and their answers were not checked.

## The audit

With `-seed 1`. No plan failed any check but `deadline`.

| Plan | Faults | Sends answered 200 | Violations |
| --- | --- | --- | --- |
| `retention` | 11 | 23,288 | `deadline` 1 |
| `disks` | 7 | 17,997 | `deadline` 1 |
| `recover` | 8 | 7,944 | `deadline` 22 |
| `backup` | 8 | 15,911 | `deadline` 982 |
| `upgrade` | 14 | 40,518 | `deadline` 2 |
| `workflows` | 21 | 61,620 | `deadline` 79 |
| `libraries` | 15 | 40,163 | none |
| `resize` | 7 | 14,144 | none |
| `fatal` | 14 | 16,588 | `deadline` 3 |
| **9 plans** | **105** | **238,173** | 1,090 |

The late answers that were looked at were on new TLS connections just after a restart, with 2.6 to 13 s of run queue. That fits the open `late_answers`.
`retention` had once failed for a cause that was not found. Here it failed on one answer, 1,066 ms late; whether the earlier failure was the same is not known.
Played once more with four cores nearly to itself, it held, and no answer was late at all. That run is not in the table.

## The edges, the tests and the first cases

- All 16 checks of `edges.py` held. So did the 35 tests that the tables name, and the packages `actor`, `actortest`, `test/deploy`, `test/golden`, `test/sizes`, `test/tutorial`, `test/upgrade`.
- Of the ten cases of the round before, nine held. `large-timers` gave no verdict: it could not load its 300 large states in the 80 s that it allows.
- Of the 108 first cases of the bugs, as they were written for 4401034, 100 held. 4 failed, all of open bugs: `large_slow_actors`, `reboot_on_three_nodes`, `split_strands_actors`, `stranded_mail_throttles_others`.
  `slow_actor_holds_call_slots` no longer builds beside the other tests of its package; its present test passes.

## Not run

- The recorder's seeds 1, 2, 3, 4, which are the long shuffled decks. Seeds 201 and 202 are shorter ones.
- The audit's plans `three-restarting`, `six-zoned`, `backup-s3`, `secure`, `rolling`, `large`, `hostile-bytes`, `two-zones`, `slow-actors`, `watchers-2gib`, `single`, `slow-host`, `flood`, `flood-large`, `contract`.
- 3 first cases, all of bugs that were open: `go_client_waits_behind_bad_links`, `heal_with_backlog`, `late_answers`.
- `make bugs`: the open bugs are taken from `test/bugs/open.txt`. Nor the drills on 300 nodes, the benchmarks, or `make run`.
