# What a send waits for

**Problem.** On 300 nodes p99 was 87 ms, and [followed the steal](308-figures-of-earlier-engines.md#the-target-load). On the machine that lost most, a sync took 5.6 ms and a request 38, seven
times as long; on the one that lost least, 0.8 and 8.2. And with 30 ms added to every sync, p99 was 106 ms, where waiting for two syncs explains 60.
Slow things were being waited for one after another. The work was done on one machine, and [tried on virtual ones](#on-virtual-machines) only afterwards.

**A model.** 16 nodes at 267 events a second each, two to a core, with `GOMAXPROCS=2`. A real-time process took 3 to 30% of each core, in bursts of 3 ms on average, and
each sync was put off by a random time, on average 0.5 ms on the best cores and 4 on the worst. Commit `72cfd4f` times each turn's stages, and switches variants every 4 s.
The slowest 2% of turns spent their time so, in ms (run 2 below):

| | Waiting for an earlier entry | Until a majority has synced | Then for the leader's own sync | Applying |
| --- | --- | --- | --- | --- |
| As it was, without [rounds](55-the-tail.md) | 1.0 | 10.2 | **14.9** | 1.3 |
| As it was, in rounds | 2.4 | 21.9 | **5.3** | 2.1 |
| Now, without rounds | 0 | 13.9 | 0 | 0.7 |
| Now, in rounds | 0 | 20.2 | 0.3 | 1.0 |

## Three waits that were not needed

- **The leader's own disk.** Raft applies only what its own log calls stable, and we said so after the sync. So a commit took the slower of the leader and the faster follower. Now the
  writer says so once the entry is in the store, and only the *acknowledgement* waits for the sync, the leader's to itself too. Any two disks of three will do.
  This is safe because log and rows share [one write-ahead log](07-where-the-log-lives.md): a crash that loses the entry loses its rows. Sync numbers still leave a node only when they are on its disk.
- **A third sync.** The writer took nothing new while it waited, and its sync could itself be queued behind one that saves [marks](26-old-disks.md). It now hands each batch to Pebble at once.
- **The entry before.** With three turns under way, later ones [gathered](08-larger-entries.md) behind them. A quiet shard has that many only when a commit is slow, so this doubled just the longest waits.
  Now turns gather only on a busy shard, or when they come together. The last clause was added after runs 1 to 3, when a test found 200 turns in 33 entries.

Each cell is p50 / p99 in ms, over 3, 6 and 8 spells of a variant. Only run 3 had its data on a real disk. In run 1 the changed variants with the writer also saved marks later, and all gathered at 32 turns.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| As it was, in rounds | 8.4 / 33 | 8.6 / 36 | 9.1 / 43 |
| The writer alone | 7.9 / 28 | 8.4 / 58 | |
| The gathering alone | 8.3 / 30 | 8.7 / 39 | |
| **Both** | 7.7 / 23 | 7.8 / 25 | 8.6 / 36 |
| and appends not held for the round | 5.9 / 43 | 5.6 / 23 | 6.4 / 34 |
| and rounds of 2 ms | | 5.2 / 22 | 5.9 / 24 |
| and `GOMAXPROCS=1`; `4` | | 8.4 / 62; 7.7 / 24 | |
| **and a timer slack of 1 ms** | | 7.9 / 23 | 8.3 / 24 |
| As it was, without rounds | 4.4 / 51 | 4.0 / 33 | 5.4 / 38 |
| Both, without rounds | 3.9 / 57 | 3.4 / 18 | 4.8 / 23 |

Single spells of 55 to 138 ms make most of the high cells, so the two changes cannot be ranked. Where we looked, in run 2, both nodes of one core had suddenly needed half as much CPU again,
which we put down to the machine's other work.

## The result

Commits `fe11117` and `4554ac1`, run in turn, three times each, on ten cores. No answer was wrong.

| | Before | After | and slack |
| --- | --- | --- | --- |
| The model on a real disk, 40 s: p99, ms | 47, 39, 34 | **25, 25, 28** | **24, 22, 23** |
| p99.9 | 71, 67, 49 | 41, 42, 45 | 41, 34, 39 |
| CPU an event, µs | 984, 1,003, 962 | 1,069, 1,082, 1,098 | 943, 886, 959 |
| `drill storm-slow-disks --nodes 60 --rate 200 --crowd 2000 --hold 5s`: p99 before the fault | 90, 93, 90 | **59, 60, 60** | |
| in the 10 s after it | 95, 98, 112 | 62, 72, 61 | |
| `make bench`: saturated, thousands a second | 79, 87, 79 | 89, 82, 80 | 78, 83, 84 |
| p99 at 20,000 a second | 20, 15, 18 | 25, 15, 22 | 19, 13, 16 |

An event costs a tenth more, probably from more entries and fewer rounds. An earlier series of the model, on slightly older code, gave 36, 37 and 39 ms before, and 28, 30 and **39** after.

**Timer slack** slows Go's monitor thread. It took a quarter off the CPU and two fifths off the context switches in runs 2 and 3, and an eighth off the CPU above. A process
cannot set it for that thread without privilege, so it is [the operator's](../../docs/operating.md), and is in the systemd unit.

**The gauge** for rounds counted threads that waited for each other. It now leaves out as much as could be that. With one node to a core and `GOMAXPROCS=4`, rounds went from 159 a second
to none (one run each). The simulator's clusters are too small to choose rounds, so half of its runs now force them.

## On virtual machines

40 nodes on five machines of eight cores, at 10,700 events a second, with timer slack. Old (`1fbce49`) and new (`73c0c03`) took turns, 40 s each.
No reply was wrong, but our script ended each run before it had checked the totals, so only figures by the second are left.

| | Old | New |
| --- | --- | --- |
| p99 of the median second, ms | 21, 22, 25 | 21, 19, 25 |
| p99 of the worst second | 38, 29, 49 | 26, 26, 36 |
| Stolen from the worst machine, % | 10, 12, 28 | 14, 13, 34 |

The worst seconds are better, and the usual one is no different. On 300 nodes p99 went [from 87 ms to 31](308-figures-of-earlier-engines.md#the-target-load), but with half as much stolen.

**On an idle machine the tail seemed worse.** In `make bench` at 20,000 a second, three runs each in turn, p50 fell from 4.7-4.9 ms to 3.7-4.2. But p99 went from 14, 18 and 15 ms
to 40, 13 and 29, and p99.9 from 39-45 to 99-116. Each new run had a longest wait of 116 to 133 ms, twice the old. Saturated, the rate was the same (128-137 and 127-145 thousand) and
p99 was lower in each pair. More runs showed that [both commits had that stall](63-a-regression-that-was-a-lottery.md), by chance, and it is now gone.

## Wrong guesses, and what is not done

- **We blamed the marks' syncs**, and put them off while others pick the marks up. Alone that took the slow disks from 89 to 73 ms; with the new writer it gave 61 either way. It is out.
- **Hand-offs between goroutines** were not the tail here: from the commit to the answer is 1 ms of the slowest turns. Under real steal a wake-up may cost more. We removed none.
- **50 ms on slow disks is still missed.** Only syncs that overlap could meet it. Pebble writes nothing during one, and to return early would falsify what its log says was synced,
  by which [damage is told from a torn write](25-when-the-disk-fails.md#the-newest-log).
- **Rounds now mostly cost time in the model**, whose packets and syncs are cheap. They stay, because on virtual machines they were measured to help. That should be tried again.
- **A slow host keeps its shards.** Its disk no longer matters, but its processor does. Handing over would break even hosting, and we could not test it against real steal.
