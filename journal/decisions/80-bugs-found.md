# Bugs found

The bugs that were found in code that we had thought finished. Where a number links to another entry, the story is there.

## By the simulator

| Symptom | Seed | Cause | Fix |
| --- | --- | --- | --- |
| Mail waited out a partial cut, 18.6 s. Real processes showed it too. | 87 | The router knew only the direct way. | A detour ([12](12-neither-dead-nor-well.md)). |
| A leader on a bad link answered nobody in time. | 442 | Enough got through for gossip and Raft. | It hands over ([12](12-neither-dead-nor-well.md)). |
| A power cut took a whole data folder. | 529 | A killed run had made it, and no later one synced its parent. | Always sync the parents. |
| Two working replicas had no leader for up to 44 s. | 778, 1173 | They split the vote in step. | Restore their order after a ballot, and jitter the wait. |
| Learners took snapshots for ever. | 2277 | The log was truncated just after each. | Keep it for 10 s. |
| A power cut during a start made a sound store unreadable. | 4347 | Pebble's marker outlived the manifest that it named. | Sync the folder before a marker. |
| A paid debit never got its sequel. | 12 | Calls were due by a wall clock that had stepped. | They go by the shard's age ([60](60-calls-to-the-outside.md)). |
| Pebble panicked on a range deletion outside its table's bounds. | 2821 | The simulator's own fault. A killed process, still winding down, opened its successor's table of the same number. A real one is gone, or still holds the folder's lock. | A killed process can open no file. |

## On real processes

| Symptom | Found by | Cause | Fix |
| --- | --- | --- | --- |
| A lossy host kept its shards for 13.4 s. | Chaos, seed 103 | Stray beats kept followers loyal. | It falls silent ([41](41-real-faults.md)). |
| 425 for a message, or a predecessor, that was applied. | The audit | A replaced host answered from what it last knew. | Confirm the lead first ([81](81-an-audit-from-outside.md)). |
| A node on an old disk was counted as sound again. | The audit | Its crashed life stood in for the one that left. | Remember the later life ([81](81-an-audit-from-outside.md)). |
| The same, on one peer of five. | The audit, repeated | The verdict on the later life came before its word that it had left. | Count it as left all the same ([81](81-an-audit-from-outside.md#the-repeat)). |
| `make sabotage` did not compile. | The audit | Its guard test only looked for text. | The test builds it. |
| 503 just after `/healthz` passed. | Contract test | The port opened before the disk. | Hold such requests ([33](33-what-the-contract-test-found.md)). |
| One send broke a history for good. | Contract test | Its body nested 9,999 deep. | A limit of 100 ([33](33-what-the-contract-test-found.md)). |
| A 12 MB history timed out. | Contract test | Escapes for HTML made it six times as long. | No escapes ([33](33-what-the-contract-test-found.md)). |
| 1,000 gossiping processes never settled. | A cold start | All kept joining the overloaded seeds. | Ration joins; see [16](16-gossip-at-scale.md) for how far that is confirmed. |
| Starved nodes dropped healthy peers. | Spinning goroutines | A fixed reprieve. | It grows with the round trip ([16](16-gossip-at-scale.md)). |
| A cgo build overshot `--memory` by 80%. | A flood | The C allocator kept freed blocks. | Make it return them ([73](73-memory-with-cgo.md)). |
| A saturated node exited when handed a shard. | A soak | The log was truncated past Raft's own applied mark. | Truncate by that mark. |
| At three times capacity, goodput fell below a tenth. | An overload | Admission counted only bytes, so work expired in Go's run queue. | A turnstile at the gateway. |
| A wiped node would have silenced the alerts. | A real Prometheus | It exported zeros, and the rules take the minimum. | It exports nothing ([77](77-metrics-alerts-and-logs.md)). |
| After a long cut, a busy cluster took 30 s to serve everything. | `drill split-long` | Late answers were retried in small requests, while every laggard replayed its log. | Time-outs that stretch, a paced backlog, a later replay ([54](54-after-a-long-cut.md)). |
| It still took 17 s. | `drill split-long` on 300 nodes | Backlogs slipped their pacing, and the turnstile then refused small sends at random. | Small requests pass large ones ([49](49-sharing-a-host-at-a-heal.md)). |
| With 100 nodes it took 19 s. | `drill split-long --load` | Every client's backlog stayed in the lane of the same seed. | Lines move to their hosts ([49](49-sharing-a-host-at-a-heal.md)). |
| With 300 nodes and keys on one machine it took 26 s. | `drill split-directory --hold 5m --load` | Slow clients opened ever more connections, and kept their batches small. | They recognise congestion ([64](64-a-heal-with-no-time-to-spare.md)). |
| A drill counted 80,000 turns on a cut-off side that had stopped. | Only runs that were out of file descriptors | A reading that failed was taken for zero. | It is left out, and fails the drill as before. |
| A node that woke from a pause counted as caught up for 0.2 s. | The outside audit | It refuted its death with its old profile. | Its peers count it as behind for 2 s ([22](22-repair.md)). |
| The heal of a long cut began to move dozens of replicas. | The directory's log, in that drill | The stretched grace ended before the last nodes were seen again. | A return leaves the others half the grace. |

## By tests, fuzzers and benchmarks

| Symptom | Found by | Cause | Fix |
| --- | --- | --- | --- |
| One wiped disk lost a shard. | `TestChurn` | A move had left two voters. | Voters leave last ([22](22-repair.md)). |
| Two live voters never elected a leader. | `TestChurn` | One had missed a split, and had no replica. | A candidate sends one ([22](22-repair.md)). |
| Pebble panicked after any disk failure. | `TestEachWriteMayFail` | We set a limit to 0, and it divides by that. | Keep the limit ([25](25-when-the-disk-fails.md)). |
| Two kinds of bad row panicked at every start, and a third made the relay spin. | `FuzzRow` | They were not validated. | They count as corruption ([46](46-reading-the-core-as-an-enemy.md)). |
| A hung actor delayed a client's sends to others. | `TestStuckActorSlowsNoOtherInItsShard` | Any 503 made the whole shard suspect. | Only if nothing has worked there since. |
| One death put 6 more shards on one node. | A property test | The choice of host fell into step with the replica sets. | Break ties ([20](20-placing-replicas.md)). |
| Willingness took over 500 ms to spread in 74 of 4,000 runs. | `TestWillingnessSpreads` | Probably a missed rumour. | Small clusters swap lists at once. |
| A small, busy collection scanned five times slower than a huge one. | `BenchmarkMillion` | The scan stepped through old versions. | Skip them ([66](66-collections-and-ending.md)). |
| Generated clients would send no token. | An OpenAPI linter | A struct dropped the `security` field. | Keep it ([87](87-documents-that-run.md)). |
| Soon after a start, a busy node might stop writing for 100 ms. | `make bench` | Go cleared a new write buffer while all writes waited. | They are allocated at the start ([63](63-a-regression-that-was-a-lottery.md)). |

## By reading

| Symptom | Cause | Fix |
| --- | --- | --- |
| A shard had no host for good. | A leader that only gossip had lost kept beating. | It falls silent ([46](46-reading-the-core-as-an-enemy.md)). |
| Likewise, after one failure. | A removed replica stopped voting before the others knew. | It votes until dropped ([46](46-reading-the-core-as-an-enemy.md)). |
| One slow receiver delayed unrelated mail. | Its senders took every delivery slot. | 256 a receiver ([46](46-reading-the-core-as-an-enemy.md)). |
| A log could quote a message. | Panic values and decoding errors were logged. | Log their types ([70](70-keys-and-tokens.md)). |
| After a recovery, one sender's mail waited for ever. | Retrying parked mail used up the one forgiven gap. | It leaves the gap ([47](47-where-features-meet.md)). |
| A page of history had no bound. | Sequels' results were not counted. | Count them ([47](47-where-features-meet.md)). |
| A handler's failure could quote an unsaved turn. | It was answered at once. | It waits for that turn ([47](47-where-features-meet.md)). |
| One slow actor held up its shard's timers. | Its own took every slot. | Those behind another have slots apart ([47](47-where-features-meet.md)). |
| Waiting mail could fill memory. | Each route kept up to 1 MiB. | Large mail stays on the disk ([47](47-where-features-meet.md)). |
| A state that embedded a `time.Time`, or two structs with a field of one name, lost fields on every turn. | `encoding/json` drops them without an error. | Rejected at start-up. |
| A `big.Int` in a message, a reply or a map was saved as `{}`. | Its marshaler is on the pointer, and was not called. | Encode through a pointer. In a map, rejected at start-up. |
| A state whose `UnmarshalBinary` kept its argument could lose acknowledged turns. | The handler changed the old state too, so the journal saw no change to write. | It is given a copy. |
| A node whose disk stalled during a flush never stopped, even on SIGTERM. | It waited for the chore that shrinks its cache, and that for the store's manifest. | Wait for it only within the limit on stopping. |
| A pending call was due in 1970. | The shard's age was shown as a date. | Convert it ([47](47-where-features-meet.md)). |
| "Not applied" after a try that may have been. | An older host's 404 was passed on. | It becomes 503 ([47](47-where-features-meet.md)). |
| A token limited to one type could learn other types' keys. | A listing's cursor was the next row's key, whatever its type. | It is the place that the listing would seek to. |
| A watch outlived its token's right to the type. | Only the token's existence was checked again. | Authorize each page. |
| One read of three turns could switch the turnstile on. | A history was charged by its `limit`. | Charge one page. |
| One message failed everyone else's in its batch. | Its body, nested 9,999 deep, was valid JSON only by itself. | The Go client applies the limit of 100 too. |
| A saturated node exited when it was handed a shard. | The log was truncated past what Raft counted as applied. | Truncate by Raft's count ([83](83-thirty-minutes-at-full-cpu.md)). |
| Three times too much load left under a tenth of the goodput. | Queues were bounded by bytes alone. | The turnstile ([82](82-overload.md)). |
| A cut-off host could tell an operator 404 for a parked message, or a client 500 for an id that its successor had applied. | Both came of its own state, and commit nothing. | A majority confirms the host first. |
| A cut-off node could accept a drain or a resume that did not happen, or refuse one wrongly. | The name was looked up in a copy of the table, and an edit that changed nothing was answered without a commit. | The directory's leader looks it up, once a majority has confirmed it. |
| A node that was opening its disk said 503 where 401 or 403 was due. | Tokens were judged by a part that did not exist yet. | The listener's front judges them too. |
| Slow actors made others' timers and mail minutes late. | Shared limits counted messages. | They count actors ([48](48-slow-actors.md)). |
| A dozen slow receivers made a node shed all sends. | Their mailboxes filled its budget. | Mail far back in a mailbox has its own ([48](48-slow-actors.md)). |
| One flipped bit made a cluster of one forget acknowledged turns, or start empty. | Pebble took damage in the newest log for a torn write. | We read past it, for syncs that came later ([25](25-when-the-disk-fails.md#the-newest-log)). |
| A volume that did not mount could cost a shard, while another of its nodes was down. | The old disk was retired because that node's replica still counted. | Only running replicas count. |
| In an upgrade, a message was told 404 and applied 25 s later. | Its first try was held up in a cut, an older host denied the second, and the first then reached a newer one. | After a doubtful try, every denial that rests on no saved turn becomes 503. |
| A cold start of 1,000 nodes took 31 s. | Each dialled all others, and waited for two rumours of each. | Single packets, and a view filled from the lease ([56](56-starting-a-thousand-nodes.md)). |
| An idle node's memory grew after a restart. | Comparing replicas filled the store's cache. | An idle node keeps little cache ([57](57-what-an-idle-node-costs.md)). |
| On slow disks a send took three syncs, not two. | The writer took nothing new while its sync waited behind one for marks. | It no longer waits ([58](58-what-a-send-waits-for.md)). |
| A node passed its `--memory` by 11 MiB. | Go's limit was the whole budget, and does not count the program's code. | Headroom ([59](59-keeping-to-the-memory-budget.md)). |
| Under packet loss, actors waited up to 25 s. | What a lossy leader had queued kept trickling through, and kept its followers loyal. | Followers give up a leader whose news is stale ([12](12-neither-dead-nor-well.md#a-leader-whose-words-come-late)). |
| A shard was called whole up to 30 s before its returning replica had caught up. | The count knew only who was alive. | A node is *behind* from when it drops out ([22](22-repair.md#a-replica-that-is-back-but-behind)). |
| A third of a growing cluster's copies were needless. | Balancing counted shards while only some had been halved. | It waits for the splits ([23](23-growth.md#fewer-peers-and-fewer-copies)). |
| A node that was back from a cut said for 3 s that it was not ready, and clients went round it. | It waited for shards that it could not host until it had caught up. | Their stand-ins count as hosts ([68](68-a-refusal-is-dear.md)). |
| A far Go client's backlog went 32 messages to a round trip, and busy actors might never catch up. | Its pace took distance for load, and its lane had two requests at any distance. | Both allow for distance ([68](68-a-refusal-is-dear.md)). |
| A Go client 800 ms away never got a first answer without TLS. | Connecting counted as silence. | The wait begins anew with the connection. |
| A heal of 300 starved nodes took up to 26 s, and cost 157 leases. | Mail woke before its shards had hosts, and late handshakes were begun again. | Mail sleeps on, and a slow crowd has longer ([69](69-a-heal-that-fed-on-itself.md)). |
| A replica that had been called whole could be left behind for up to 45 s after a hiccup. | The time until which its replay could wait was never cleared. | It is, once the replica is told that it has caught up. |
| A node that was back from minutes away could be behind for longer than the documented 45 s. Its test failed 6 times in 150. | The wait alone could take all of that. | It ends at 41 s. No failure in 300. |
| A long refusal stopped its shard for good, and a shorter one broke every backup. The doctor saw nothing. | Nothing measured a refusal's reason, and no check looked for a shard that commits nothing. | One chain of limits ([96](96-one-chain-of-limits.md)), and a report of stalls ([97](97-a-shard-that-stops-in-silence.md)). |
| With one replica, a moved shard could stop answering reads. | Raft never answered a read that was under way as the other voter left. | It is asked again ([97](97-a-shard-that-stops-in-silence.md)). |
