# A heal that fed on itself

**Problem.** In the closing checks after [68](68-a-refusal-is-dear.md), `drill split-directory --hold 5m --load 6000` took **15.9 s** to serve everything after the heal. It had passed three times at 13 to 14 s.
We had put its misses on fewer cores down to a lack of processor time, and left them. This time we asked what the time was spent on.

With 24 cores and a cut of 140 s it fails every time. We profiled the whole machine, and had each node log every dial, search and probe.

| In the 20 s after the heal | Two runs before | After the first step below |
| --- | --- | --- |
| Deliveries of mail, which is the work | 38,000 and 31,000 | 30,000 |
| Probes in search of a host | 153,000 and 261,000 | 28,000 |
| Handshakes that succeeded | 28,000 and 36,000 | 20,000 |
| Handshakes that ran out of time | 4,000 and 21,000 | 0 |
| Detours | 19,000 in the second | 230 |
| Leases lost | 157 in the second | 0 |

It went round like this. Gossip showed the stranded shards' majorities, and all mail woke at once, a second before the shards had hosts. Every node then searched for every shard that it had mail for,
which is three connections in place of one. The handshakes queued behind each other until they passed their 1.2 s, and were thrown away. A peer that fails a handshake counts as out of reach,
so its probes took a detour, through a new connection to a random node. The lease's packets waited behind all that, and a node that loses its lease gives up its shards, which starts more searches.

Mail did have a pace, of 128 shards every quarter of a second. But that was made for the target load. Here a node has mail for about a hundred, and woke them all at its first look.

## What we changed

One run each, on 24 cores with a cut of 140 s, profiled. The first three changes went in together, so we cannot say what each earns.

| | Served after the heal |
| --- | --- |
| Before (`8d8564f`) | **21.5, 16.9, 25.6 s** |
| Mail sleeps on for 2 to 6 s, by its shard's place in the table. A handshake has longer while others are slow too. A large cluster makes fewer views | **16.2 s** |
| And quiet shards put off their replay too | 13.3 s |

- **Mail.** The wait grows with the number of shards, so a small cluster has next to none. It spends up to 6 of the 15 s that mail may take. A new message for a shard wakes its mail at once.
- **Handshakes.** It is the lesson of [54](54-after-a-long-cut.md) again, a layer down: do not throw away what is only late. One slow peer still has 1.2 s. In a slow crowd, a paused one is left after up to 4.8. If no handshake at all ends in time, nothing is learnt.
- **Views.** Making the list of members anew for nearly every rumour was 5% of all the work. The pause after each view also held up the lease's beat. Gossip's news now takes up to 250 ms to show on 300 nodes, where it took 45.
- **Replay.** It was [put off](54-after-a-long-cut.md) only for a replica that had missed 1,000 entries. Of 4,096 shards at 6,000 events a second hardly any has, so nearly all of it came in the midst of the backlog.
  The limit is now 64, just above what an idle shard's own checks add. Our first version then called a restarted node whole while its replay still waited, and a test for quiet shards caught that.
  A reader then found an older fault that the lower limit made likely: a replica that had caught up at once could still be put off, after any hiccup in the next 45 s, while its shard was called whole. That is mended too.

## Not built

- **Sending sparse mail through a go-between**, on a grid, so that a node needs 34 connections and not 300. It was our first plan, as handshakes were the largest item that we could name. The counts showed that mail itself
  needs only the 20,000, which cost 6% of the work. It may be worth having at 1,000 nodes.
- **A bound on handshakes at a time.** Paused or cut-off peers would fill its places just when the others are needed.
- **A cheaper key exchange.** Dropping its post-quantum half would save about a quarter of a handshake, by the profile.

## The result

No answer was wrong in any run. All are from one machine, and the first and last drills were run in turn.

| Served after the heal | Before (`8d8564f`) | Now (`c5a8331`) |
| --- | --- | --- |
| The drill that failed, on 32 cores | **15.9, 16.0, 16.7 s** | 14.9, 12.4, 10.9 s |
| Its whole backlog | 17, 18, 18 s | 16, 14, 13 s |
| The same on 24 cores | | **18.2 s**, profiled, a few changes earlier |
| With a cut of 140 s, on 24 cores | **21.5, 16.9, 25.6 s**, profiled | 12.8 s |
| The 100 overloaded nodes of 68, on 24 cores | 11.1, 11.8 s | **15.1**, 10.7, 13.8 s |
| Their whole backlog | 22, 23 s | 22, 19, 22 s |
| With no load: the longest wait in `drain`, and in `rolling`; one run each | 118, 66 ms, at earlier code | 219, 154 ms |

**The 300 nodes now keep the promise on 32 cores, once by a hair. The 100 missed it once, and may be worse off.** Runs of like code have differed there by 6 s, so five runs do not settle that, and we know of no
way in which these changes would slow them. The longer waits in `drain` and `rolling` are probably the price of the later views.

**What is left for the 300 is the work itself.** The profile is flat, and 18 of the 32 cores are busy even before the heal. The eighteen clients are one process, and get a core or two among 300 busy nodes.
Their requests took up to 5 s, much of it, we think, inside that process.
