# The commit's hand-overs, and what a peer costs

**Problem.** On 36 machines a commit takes six times a bare replicated sync, and one cluster of 24 takes 144% of the CPU of eight of three ([603](603-the-rate-that-holds.md), [481](481-what-a-commit-costs.md)).
The aims are twice, and 120%. **Both are missed.**

## Each hand-over

We stamped every entry on all nodes of a quiet machine of 32 cores, and followed it by the follower that answered first. Cells are means in ms, of one run each. The rigs and all the trials are at ffca3c06.

| | 3 nodes of 8 cores, 16,500 a second | 24 of one core, 40,000 | 9 of three with a zone down, 100,000 | Its slowest 2% |
| --- | --- | --- | --- | --- |
| The wait for a round | 1.1 | 4.5 | 4.1 | |
| The round's other proposals | 0.11 | 0.11 | 0.26 | 0.4 |
| Until the connection's writer runs | 0.05 | 0.47 | 0.44 | 1.6 |
| The write, and the follower's reader | 0.21 | 0.77 | 0.71 | 3.2 |
| Into its store | 0.11 | 0.12 | 0.47 | 2.9 |
| The sync before | 0.18 | 1.67 | 1.31 | 5.0 |
| **The sync** | 0.54 | 2.53 | 2.43 | 8.4 |
| Until its writer runs | 0.07 | 0.26 | 0.47 | 3.6 |
| The write, and the leader's reader | 0.21 | 0.69 | 0.55 | 1.8 |
| The leader's own sync, or a second follower | 0.04 | 0.41 | 0.57 | 1.3 |
| Until the applier runs | 0.15 | 0.20 | 0.72 | 2.5 |
| Applying | 0.05 | 0.04 | 0.11 | 0.7 |

So with idle cores, replication takes 1.7 ms, of which the sync and the two trips are 1.0. With busy ones, half is the disk, which all nodes shared. The rest is six waits for a processor, none over 0.8 ms.

## What we tried

All nodes and loads switched variants each second, by the clock. A cell is the µs an event, the p50 and the p99 in ms, as medians of six seconds. No answer was wrong.
The first row's own spread is about 3% of the CPU, and a third of the p99. Two more sittings are left out, since the machine's host took much of their time; they showed no gain either.

| | 24 nodes | 9, with a zone down |
| --- | --- | --- |
| As it is | 457; 9.8; 37 | 130; 13.5; 45 |
| One sync for a round, after 3/16 of it; or 5/16 | 452; 10.2; 41 | 127; 15.3; 31 |
| Each node's rounds at a phase of its own | 484; 10.7; 49 | 131; 12.8; 33 |
| Rounds of at most 4 ms | 474; 9.8; 48 | |
| One goroutine writes to all of a cork's peers; and with one sync | 448; 10.4; 43 | 131; 14.8; 39 |
| The client has half as many requests out; or lingers half as long | 452; 9.2; 28 | 139; 15.1; 44 |
| Early answers leave after 1 ms, and not 4 | | 134; 13.6; 35 |
| Mail gathers for 16 ms, and its receipts for 30 | 461; 9.7; 38 | 128; 12.9; 31 |

None stands clear of the noise. A hop that is removed only waits for the same processors elsewhere.

## What is counted

| For an event | Requests | Entries | Packets between nodes | Syncs | Context switches | Reads; writes |
| --- | --- | --- | --- | --- | --- | --- |
| 24 nodes, in rounds of about 8 ms | 0.74 | 0.52 | 1.83 | 0.15 | 1.4 | 4.3; 2.7 |
| 9, with a zone down | 0.04 | 0.17 | 0.23 | 0.02 | 0.24 | 1.0; 0.6 |

In a profile of thin batches, requests were 18% of the CPU, all under a group's lock 16%, applying 14% and peers' sockets about 10%. It was flat within those. At the target's shape, Raft is 4% and TLS writes 3%.

**Mail may make most of the packets.** That is inferred, and not counted. On the nine nodes a node wrote 31 in a round, of which Raft needs 6 and reads about 5. A kind of mail gathers for 2 ms, so on 36 machines nearly every piece would travel alone.
Commit 43f12dc0 lets a busy node's mail gather for up to two rounds, until its parcels have 8 deliveries. **It is not in,** since the last row above shows no gain, and a fee's charge should come about 7 ms later.
On three nodes, with three times the usual fees, a fixed 16 ms took the packets for an event only from 0.67 to 0.60, in one pair of runs.
Packets cost far more on virtual machines than on loopback, so it is the first thing to try on those.

## What stands in the way

- **Half a round, and then half a sync,** are waited for before the sync itself. Shorter rounds cost processors, which is where the other waits come from. Syncs that overlap would break the log's rule that only its last frame can be torn.
- **The 36 machines' tunnels and stolen time** do not show on one machine. We had no such cluster.
- **A large cluster's batches are thin.** To feed one follower a round late would save about 8% on 24 nodes, by the counts, and nothing with a zone down. Clients that time their requests to the host's rounds might save 7%. Neither is built.
