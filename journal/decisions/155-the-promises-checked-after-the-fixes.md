# 155. The promises, checked after the fixes

This repeats [the check](152-the-promises-checked-again.md) of [the promises](../../test/record/PROMISES.md) on commit `bcbf6e4`, by someone who wrote none of the code.
Every node was its own process. There were twelve minutes and 20 cores. Most runs had three cores, and seeds 32 and 35 to 38 had two. Other work shared them at first.

**No run gave a wrong answer, or lost or repeated anything. One plan of the audit failed:** beside a flood, a light caller was refused too often.
That is the new open bug [`light_caller_refused`](../bugs/replication/bug-light-caller-refused.md), against P84, which was broken already.
The states in the list of promises are still those of `f9e6931`. These runs do not provoke the wrong answers of the README's known issues, and say nothing of them.

## The recorder

Seeds 301 and 302 are new. Seed 14 had its nodes on core 27, where `runs.txt` says 2. Each seed ran once. The runs also checked 514,702 reads.

| Options of `test/record/run.sh` | Faults | Messages | Cores busy | Violations |
| --- | --- | --- | --- | --- |
| `-seed 1 -nodes 3 -seconds 480` | 103 | 462,073 | 63% | none |
| `-seed 5 -nodes 3 -tls -seconds 180 -faults empty,old,old-cold,kill-all-empty,kill-all,term-all,chase` | 56 | 235,190 | 85% | none |
| `-seed 9 -nodes 3 -tls -seconds 170 -faults mtu,mtu-in,mtu-out,loss:50,loss-in:60,loss-out:60,narrow:1000` | 7 | 132,934 | 43% | none |
| `-seed 11 -nodes 3 -seconds 160 -faults slow-disk:400,slow-disk:2000,stammer:200,pause,dark,kill,term` | 7 | 145,772 | 45% | none |
| `-seed 14 -nodes 3 -tls -pin 27 -bulk 3000 -seconds 10 -faults shatter:50 -flags "--memory 256MiB"` | 3 | 179,417 | 23% | none |
| `-seed 25 -nodes 4 -shards 24 -hold 30 -bulk 200 -seconds 150 -faults loss:50,mtu` | 5 | 138,672 | 45% | none |
| `-seed 31 -nodes 3 -odd -hold 5 -seconds 40 -faults kill,cut,pause,kill-all` | 6 | 60,736 | 53% | none |
| `-seed 32 -nodes 5 -shards 20 -hold 10 -seconds 60 -faults rewind` | 5 | 51,980 | 43% | none |
| `-seed 33 -nodes 3 -hold 6 -seconds 80 -faults quiet-rewind-cold,rewind-cold,quiet-rewind-cold,rewind` | 11 | 57,354 | 25% | none |
| `-seed 34 -nodes 3 -hold 8 -seconds 50 -faults old-most,old-all,old-most` | 4 | 56,230 | 53% | none |
| `-seed 35 -nodes 3 -hold 12 -seconds 80 -faults move-kill:100,quiet-move-kill:100,quiet-move-kill,move-kill` | 23 | 44,071 | 43% | none |
| `-seed 36 -nodes 3 -replicas 1 -hold 12 -seconds 70 -faults quiet-move-kill:150` | 11 | 12,037 | 11% | none |
| `-seed 37 -nodes 5 -shards 20 -seconds 60 -faults quiet-vanish,reject` | 3 | 60,774 | 46% | none |
| `-seed 38 -nodes 3 -tls -hold 14 -seconds 45 -faults strangers:1000,unread:600,spaces:50` | 3 | 100,941 | 84% | none |
| `-seed 39 -nodes 3 -seconds 40 -faults oversize,quiet-oversize` | 8 | 35,452 | 32% | none |
| `-seed 301 -nodes 3 -tls -odd -seconds 110` | 22 | 125,262 | 52% | none |
| `-seed 302 -nodes 5 -shards 20 -hold 10 -seconds 100 -faults link,mtu,pause,old-cold,deaf,kill-all,loss:50,rewind,empty` | 12 | 119,720 | 72% | none |
| **17 runs** | **289** | **2,018,615** | | |

**Seed 14 passes, but its backlog takes about 2.6 times as long to drain.** The longest wait of a message after the heal was 61.8 s.
It was 23.6 s at `f9e6931`, and 21.0 and 23.8 s at 4401034. The cores were only 23% busy, so other work is not the reason, and the 1.7 times of
[`heal_with_backlog`](../bugs/clients/bug-heal-with-backlog.md) is too low for this case. That bug stays open.

`resume` counts, as it did at 4401034, a Go client's wait only while its actor takes none of that client's messages, which in seed 14 was at most 7.6 s.
By the whole wait of a message, seed 14 would still fail, and so would seeds 1 (18.7 s), 9 (15.8 s) and 11 (17.7 s). Seed 25 would not (7.2 s).

## The audit

With `-seed 1`. `retention`, `disks`, `recover` and `backup` had failed `deadline` on starved cores at `f9e6931`, and held here.

| Plan | Faults | Sends answered 200 | Violations |
| --- | --- | --- | --- |
| `backup-s3` | 18 | 41,899 | none |
| `backup` | 8 | 17,929 | none |
| `disks` | 7 | 16,938 | none |
| `fatal` | 14 | 15,995 | none |
| `flood-large` | 2 | 20,060 | `flood` 1 |
| `flood` | 2 | 52,332 | none |
| `hostile-bytes` | 4 | 36,721 | none |
| `large` | 7 | 16,634 | none |
| `libraries` | 17 | 43,175 | none |
| `recover` | 8 | 8,452 | none |
| `retention` | 11 | 23,193 | none |
| `secure` | 13 | 31,279 | none |
| `slow-actors` | 1 | 20,976 | none |
| `three-restarting` | 9 | 20,164 | none |
| **14 plans** | **121** | **365,747** | |

## The edges and the first cases

All 16 checks of `edges.py` held. So did all ten cases of the round before, `large-timers` among them.

## Not run

- The recorder's seeds 2, 3, 4, 6, 7, 8, 10, 12, 13. Seed 12 is the case of the open `late_answers`.
- The audit's plans `six-zoned`, `workflows`, `upgrade`, `rolling`, `resize`, `two-zones`, `watchers-2gib`, `single`, `slow-host`, `contract`.
- The first cases of this round's bugs, the tests that the tables name, and `make bugs`. No run here steps a clock or tears a write.
