# The field's own words

## The problem

A review of the code found names that only their author could read, such as plodders, cramps and gait. It also found that
`moment`, `flight` and `lane` each named three unrelated types. Older entries of this journal keep the old words, so this table is their key.

| Where | Was | Is | File |
| --- | --- | --- | --- |
| replication | gait; limp | `leaderHealth`; degraded | `leader_health.go` |
| | stutter | `pauseStreak` | `starved.go` |
| | heir | transferee | `transferee.go` |
| | lull | `heartbeatCoalescer` | `coalesce.go` |
| | descent, descends | incarnation check | `incarnation.go` |
| | moment | `peerSeq`, a peer sequence number | `peerseq.go` |
| | flight | `inflight`, as in etcd's raft | `feed.go` |
| directory, placement, replication | cramps, cramped | `lowDisks`, `LowDisk` | `low_disk.go` |
| directory | governor | `controller` | `controller.go` |
| placement | heir | successor | `balance.go`, `repair.go` |
| membership | moment | `timeBound` | `clocks.go` |
| host | plodders | `slowActors` | `slow_actors.go` |
| | bells | `watchers` | `watch.go` |
| | untold | `failureCache` | `failure_cache.go` |
| | courier | `mailSender` | `mail_sender.go` |
| | flight; take off, land | `pendingWrite`; `beginWrite`, `endWrite` | `commit.go` |
| | moment | `clockReading` | `lane.go` |
| admission | bell, ring | `broadcast`, `notify` | `broadcast.go` |
| gateway | flight | `pendingResults` | `send.go` |
| transport | lane | `outbound`, the other end of an `inbound` | `outbound.go` |
| client | arrears | `oldestFirst` | `oldest_first.go` |
| | caution | `stopAndWait` | `stop_and_wait.go` |
| | lane | `handshakeQueue` | `dial.go` |

Tests that had one of these words in their names have the new one.

## Choices

The review proposed three words that were not taken. *Backlog*, for arrears, already names another type of the client.
*Sender*, for courier, already means the actor that sent the mail. *Pending turn*, for flight, would leave out asides.

The host keeps `lane`, which ARCHITECTURE.md explains. These also stay:

- The wire's fields `limping`, `moment` and `seen_moment`, which are in the recorded schemas, and the text of errors and logs.
- `placement.Descent` and the connector's `descent`, which are a history's ancestry, and the memtable's, which is a search down a tree.
- The names of faults (`limp`, `stutter`), which are arguments of commands, and of open bugs (`untold_death_repeats`).
- `express.Lane`, the lanes of a restore, and a lull where it means a quiet time.
- The review's other words: order, feed, audit, boot, aside, sequel, parcel and line. Some are in stored schemas or the API, and the rest were not tried.

## How we know that nothing else changed

A replacement of text would have been wrong: `moment` is also plain English, and `untold` named four things.
So a script on `go/types` renamed by declaration, loaded the packages again, and compared what each of 271,610 identifiers referred to.

The first try failed that check. It named every variable of type `controller` `c`, and two tests already had a cluster of that name.
The second left the tests' variables alone, and no identifier changed its meaning. Comments were edited apart from that.
