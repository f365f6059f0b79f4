# Journal

One entry for each decision: the problem, the options, what was measured, and the
wrong guesses. Entries tell what happened at the time. For the code as it is, see
[ARCHITECTURE.md](../ARCHITECTURE.md).

## Start here

There are over 900 entries, and most are of one bug each. These thirty explain why Keelhaul is as it is.

| To learn | Read |
| --- | --- |
| How the parts fit | [01](01-how-the-parts-fit.md) gossip, a fenced journal and consensus; [02](02-keys-and-entries.md) keys and entries; [03](03-replicas-and-elections.md) replicas and elections; [04](04-the-host.md) the host |
| Who may serve, and where | [15](15-the-majority-lease.md) the majority lease; [20](20-placing-replicas.md) placing replicas; [133](133-the-healthiest-replica-hosts.md) which replica hosts |
| What a program looks like | [30](30-the-actor-api.md) the actor API; [196](196-naming-calls.md) named calls; [202](202-one-stream-from-many-shards.md) the feed |
| How stored data outlives a deploy | [181](181-the-runtime-writes-values.md) values by their fields; [184](184-the-gate-on-deploys.md) the gate on deploys; [190](190-one-planned-stop.md) one planned stop |
| What happens when disks lie or die | [26](26-old-disks.md) old copies; [193](193-a-power-cut-that-kills-a-machine.md) a power cut; [194](194-every-recovery-founds-a-history.md) histories; [199](199-a-scan-for-forgotten-mail.md) forgotten mail; [78](78-backup-cut.md) backups |
| Where the time goes | [120](120-a-log-of-our-own.md) a log of our own; [124](124-partitions-that-expire-whole.md) partitions that expire whole; [129](129-group-commit-across-shards.md) group commit; [149](149-at-full-size-again.md) 300 nodes |
| How overload is met | [104](104-one-admission-queue.md) one admission queue; [105](105-keeping-within-memory.md) memory; [102](102-handlers-that-kill.md) handlers that kill |
| How it is tested | [11](11-the-simulator.md) the simulator; [40](40-checking-histories.md) checking histories; [45](45-breaking-the-safeguards.md) breaking the safeguards |
| What all that testing missed | [an election won twice](bug-leader-elected-twice-in-one-term.md); [180](180-the-second-attacks-at-version-10.md) fixes that bred bugs |

The rest are by subject below, then [those of cluster version 11](#cluster-version-11), then [the bugs](#bugs).
**Superseded** marks an entry whose mechanism is gone, and names what replaced it. Its measurements and mistakes still stand.
An entry's figures are of the commit that it was written at, and paths in older ones are from before `internal/` was divided into folders.

## The design

- [01](01-how-the-parts-fit.md) How gossip, a fenced journal and consensus fit together.
- [02](02-keys-and-entries.md) Keys and entries: the choices that every disk depends on.
- [03](03-replicas-and-elections.md) Replicas, and who notices that a leader is gone.
- [04](04-the-host.md) The host, and why an activation keeps bytes.

## Speed

- [05](05-the-baseline.md) The baseline that later versions are timed against.
- [06](06-not-asking-the-store.md) Removing the two reads that every turn made.
- [07](07-where-the-log-lives.md) Where the log lives, and how the store is tuned. **Partly superseded**: the log by [120](120-a-log-of-our-own.md).
- [08](08-larger-entries.md) Larger entries, by fewer shards and fewer in flight.
- [09](09-past-net-http.md) A short cut past `net/http` for small, plain requests.
- [34](34-what-is-left-under-zipf.md) What is left under Zipf keys: seven rivals, and one gain.
- [37](37-the-benchmark.md) A benchmark that knows the right answers.

## Network and membership

- [10](10-transport.md) Connections between nodes.
- [12](12-neither-dead-nor-well.md) Partial cuts and bad links: nodes that are neither dead nor well.
- [15](15-the-majority-lease.md) The majority lease, which makes a minority refuse.
- [16](16-gossip-at-scale.md) Making memberlist quick, and keeping it right.

## Placement and repair

- [20](20-placing-replicas.md) Placing replicas over machines and zones.
- [21](21-the-table-and-its-copies.md) The table, and how every node gets a copy.
- [22](22-repair.md) Repair without a to-do list.
- [23](23-growth.md) Growing from three nodes to three hundred.
- [24](24-forced-recovery.md) Recovering when consensus is lost. **Partly superseded**: histories by [194](194-every-recovery-founds-a-history.md), tokens by [195](195-tokens-by-the-date.md), and forgotten mail by [199](199-a-scan-for-forgotten-mail.md).

## Nodes and disks

- [25](25-when-the-disk-fails.md) When the disk fails.
- [26](26-old-disks.md) Finding out that a disk is an old copy.
- [27](27-starting-and-stopping-a-node.md) Starting and stopping a node.
- [67](67-upgrades.md) Upgrades, the cluster version and golden files. **Partly superseded**: the gates of old versions by [190](190-one-planned-stop.md), and deploys by [184](184-the-gate-on-deploys.md).
- [73](73-memory-with-cgo.md) Why a cgo build overshot its memory.

## Actors

- [30](30-the-actor-api.md) The API: a message is its own handler.
- [60](60-calls-to-the-outside.md) Calls to the outside world, and their keys. **Partly superseded**: keys by [causes](bug-restore-pays-twice.md) and [196](196-naming-calls.md), and endless retries by [197](197-holding-and-ending-calls.md).
- [61](61-asks-and-repeating-timers.md) Asks, and timers that repeat.
- [62](62-parking.md) Parking the messages that keep failing.
- [65](65-watching-and-listing.md) Watching an actor, and listing a type.
- [66](66-collections-and-ending.md) Collections, and ending an actor.
- [Stamps](stamps-on-stored-values.md) Each stored value says what type wrote it. **Superseded** by [181](181-the-runtime-writes-values.md).

## Gateway and clients

- [31](31-json-at-the-gateway.md) JSON at the gateway.
- [32](32-bounding-the-gateway.md) Bounding the gateway's memory and time.
- [82](82-overload.md) Three times too much: letting work in at the pace of the processors. **Superseded** by [104](104-one-admission-queue.md).
- [85](85-cheaper-refusals.md) Cheaper refusals, and sends behind a refused predecessor. **Partly superseded**: the limits by [104](104-one-admission-queue.md).
- [35](35-order-in-the-client.md) Order in the client, without a round trip for each message.
- [36](36-batches-and-lanes.md) Batches and lanes in the client. **Partly superseded**: lanes by [107](107-a-client-that-is-told.md).
- [86](86-clients-in-other-languages.md) Clients in Python and TypeScript.

## Security

- [70](70-keys-and-tokens.md) Keys and tokens, and replacing them.
- [71](71-sealing-the-network.md) Sealing the network, not each protocol.
- [72](72-what-tls-costs.md) What TLS costs.

## Operating

- [74](74-figures-on-demand.md) Figures only while somebody looks.
- [75](75-drawing-the-console.md) Drawing the console.
- [76](76-traces-without-the-sdk.md) Traces without the SDK.
- [77](77-metrics-alerts-and-logs.md) Metrics, alerts and logs as a whole.
- [78](78-backup-cut.md) Cutting a running cluster for a backup.
- [79](79-restore.md) Restoring, which is a forced recovery. **Partly superseded**: tokens by [195](195-tokens-by-the-date.md), and calls after it by [197](197-holding-and-ending-calls.md).

## Scale

- [50](50-real-power-loss.md) Real loss of power.
- [51](51-packets-are-the-cost.md) Why packets are the cost, and three ways to send fewer.
- [52](52-what-broke-at-each-size.md) What broke at each size.
- [53](53-hot-shards.md) Shedding shards from a hot node. **Superseded** by [133](133-the-healthiest-replica-hosts.md).
- [54](54-after-a-long-cut.md) Why a heal took 30 s, and what stranded work may cost. **Partly superseded**: the client's lanes by [107](107-a-client-that-is-told.md).
- [49](49-sharing-a-host-at-a-heal.md) Why it still took 17 s, and how clients now share a host. **Partly superseded**: the turnstile by [104](104-one-admission-queue.md), and the client's pacing by [107](107-a-client-that-is-told.md).
- [64](64-a-heal-with-no-time-to-spare.md) Why it took 26 s on one crowded machine, and what a client does under congestion. **Partly superseded**: the client's guesses by [107](107-a-client-that-is-told.md).
- [68](68-a-refusal-is-dear.md) Why a small backlog waited for the large ones, and refusing the largest requests first. **Partly superseded**: the client's stride by [107](107-a-client-that-is-told.md).
- [69](69-a-heal-that-fed-on-itself.md) Mail that woke too soon, handshakes that were thrown away, and the replay of quiet shards. **Partly superseded**: mail's sleep by [108](108-mail-that-is-pulled.md).
- [55](55-the-tail.md) The tail at a low rate: zeros ahead of the log, and rounds on a crowded machine. **Partly superseded**: zeros ahead of Pebble's log by [120](120-a-log-of-our-own.md).
- [56](56-starting-a-thousand-nodes.md) Starting a thousand nodes, with no weaker a check of their disks.
- [57](57-what-an-idle-node-costs.md) What wakes an idle node, and why its memory grew.
- [58](58-what-a-send-waits-for.md) Three waits that a send did not need, the leader's own disk above all.
- [59](59-keeping-to-the-memory-budget.md) What fills `--memory`, keeping within it, and giving it back.
- [63](63-a-regression-that-was-a-lottery.md) A stall of 100 ms that we took for a regression, and why write buffers are allocated at the start.

## Testing, and what it found

- [11](11-the-simulator.md) The simulator, and making it repeat.
- [33](33-what-the-contract-test-found.md) What testing the API from outside found.
- [40](40-checking-histories.md) Checking histories against the promises.
- [41](41-real-faults.md) Faults on real processes.
- [45](45-breaking-the-safeguards.md) Breaking each safeguard, to show that a test notices.
- [46](46-reading-the-core-as-an-enemy.md) Reading the core as an enemy.
- [47](47-where-features-meet.md) Reading it again, for the places where features meet.
- [48](48-slow-actors.md) Why limits count actors and not messages: what slow actors did to bystanders.
- [80](80-bugs-found.md) Every bug that a test, a fault run or a review found.
- [81](81-an-audit-from-outside.md) An audit from outside.
- [83](83-thirty-minutes-at-full-cpu.md) Thirty minutes at full CPU.
- [84](84-memory-for-an-actor.md) What an idle actor costs.
- [87](87-documents-that-run.md) Documents that run as tests.
- [88](88-the-whole-load-on-one-machine.md) The whole load on one machine, and why it misses.
- [89](89-a-full-store.md) Making a full store cheaper: learned filters, the shape of the tree, and pages. **Partly superseded**: the filter by [142](142-a-filter-for-any-number-of-ids.md), and expiry by [124](124-partitions-that-expire-whole.md).
- [90](90-the-last-campaign.md) The last campaign, and a seed where the test was wrong.
- [Slow disks](the-slow-disks-get-their-rounds-back.md) Simulated seeds with a slow disk that had been loosened, and what was put back.
- [Pairs](pairs-of-releases.md) Generated pairs of releases, to find what a deploy loses. **Partly superseded**: the stamps that it tested by [181](181-the-runtime-writes-values.md).

## Hostile work

- [91](91-a-log-that-users-cannot-forge.md) A log that users cannot forge. **Superseded** by [120](120-a-log-of-our-own.md).
- [92](92-when-every-disk-is-condemned.md) When every disk is condemned: taking back, and salvage.
- [93](93-restarting-on-three-nodes.md) Restarting one of three nodes on the word of one peer. **Partly superseded**: what a waiting node does by [193](193-a-power-cut-that-kills-a-machine.md).
- [94](94-values-that-come-back.md) Acknowledging only what will be read back, and a timer that drifted. **Partly superseded**: the checks of values by [181](181-the-runtime-writes-values.md).
- [95](95-changing-a-type.md) Changing a type without losing a value. **Superseded** by [181](181-the-runtime-writes-values.md) and [184](184-the-gate-on-deploys.md).
- [96](96-one-chain-of-limits.md) One chain of limits on size, from a refusal's reason to a backup's page.
- [97](97-a-shard-that-stops-in-silence.md) A shard that stops in silence: a read that Raft dropped, and noticing a stall.
- [98](98-a-message-in-doubt.md) A message in doubt, whose retry is rejected.
- [99](99-a-missed-split-and-a-flood.md) Two suspicions confirmed: recovering from a replica that missed a split, and running out of file descriptors.
- [100](100-a-hostile-workload.md) A hostile workload for the simulator and for chaos runs, and which known bugs it finds.
- [101](101-a-search-by-the-front-door.md) A search for what else a client or a handler can break: forged hashes, timers that never end, and runaway mail.
- [102](102-handlers-that-kill.md) Handlers that kill their process: a flight recorder and a sandbox. **Partly superseded**: for providers by [198](198-providers-are-not-rehearsed.md).
- [109](109-a-review-of-the-hostile-work.md) A review of this work: were the fault tests kept as strict, and what got past the sandbox.

## Overload

- [103](103-an-outage-of-questions.md) An outage at full size, whose cause was not its backlog, and its smallest form.
- [104](104-one-admission-queue.md) One admission queue, paced by the network poller, and a light caller that it cannot get under 50 ms.
- [106](106-the-follower-decides.md) A window from follower to leader, catching up as background work, and lateness that is not a link's.
- [105](105-keeping-within-memory.md) Keeping within `--memory`: sizes that are known too late, and what the store takes besides.
- [108](108-mail-that-is-pulled.md) Mail that is pulled from the disk by credit, and searches for a host that wait for news.
- [107](107-a-client-that-is-told.md) A client that is told: one window for each host and one breaker for each shard, and which old habits mattered.
- [110](110-a-review-of-the-overload-tests.md) A review of the tests that this work changed: what was restored, and what is still looser.
- [111](111-late-answers-in-a-flood.md) Late answers in a flood of costly handlers: a cost for each handler, and runs that wait in the queue.
- [112](112-the-campaign-after-hostile-work-and-overload.md) The campaign after this work: what it found, and the heals that still miss 15 s.
- [113](113-when-to-refuse.md) When to refuse: a prompt 429 is nearly free for a batch, and costs single sends a third of the rate.
- [114](114-shares-and-time-outs.md) Shares and time-outs on a slow machine.
- [115](115-a-limit-that-go-gives-up.md) A limit that Go gives up: why a small node passed `--memory` now and then, and a wait that was not needed.
- [116](116-a-lease-that-was-read-too-seldom.md) A lease that was read too seldom: how a starved node answered 5.8 s after a cut.
- [117](117-a-margin-for-memory.md) A margin for memory: slow handlers that all write at once, and whether to wait for the collector.
- [118](118-two-tests-made-strict-again.md) Two tests made strict again: a send whose predecessor was refused, and changes of host in a split.
- [119](119-which-mechanisms-are-needed.md) Which mechanisms are needed: each of the smaller ones switched off under the load that it was made for.

## Close to the floor

- [120](120-a-log-of-our-own.md) A write-ahead log of our own: recycled segments, entries that stay out of the tree, and checkpoints.
- [121](121-logging-applied-rows.md) Why applied rows are logged, though leaving them out is faster.
- [122](122-power-loss-and-the-new-log.md) Power loss and the new log: in a model, in the simulator and on real machines.
- [124](124-partitions-that-expire-whole.md) Partitions that expire whole: a full store was slow not for its many rows, but because new ones fell among old. **Partly superseded**: ids are [kept by default](bug-id-forgotten-after-retention.md).
- [125](125-a-feed-that-splits.md) A shard's turns in commit order, by an index that splits with its slices.
- [126](126-erasing-an-actor.md) Erasing an actor, and where its bytes hid.
- [128](128-where-an-event-goes.md) Where an event's processor time goes: timer slack, and defaults that made no difference.
- [129](129-group-commit-across-shards.md) Group commit across a leader's shards, paced by its commits.
- [130](130-hand-offs-that-cost-nothing.md) Hand-offs between goroutines that cost nothing, and followers that apply in bulk.
- [132](132-cells-that-lost.md) Cells of three nodes: what they save, and the heals that they break.
- [133](133-the-healthiest-replica-hosts.md) The healthiest replica hosts, and no shard goes round.
- [134](134-three-machines-with-the-same-shards.md) Three machines that had nearly all their shards in common.
- [136](136-what-the-extra-hop-costs.md) What the extra hop costs: packets, and not the processor.
- [137](137-cheap-reads.md) Cheap reads: no goroutine of their own, and one follower's confirmation.
- [138](138-designs-for-the-hop.md) Designs for the hop: datagrams, running to completion, and a writer that yields.
- [139](139-python-and-typescript-find-the-host.md) The Python and TypeScript clients find the host and batch: when a request leaves, and what a stuck actor costs its batch.
- [140](140-two-ways-a-client-slowed-itself.md) Two ways in which a client slowed itself: a queue for a lock in Python, and handshakes in Node.js.
- [141](141-restates-other-two-nodes.md) Restate's other two nodes: we had timed only the failover of its worst.
- [142](142-a-filter-for-any-number-of-ids.md) A filter for any number of ids: a cache of ranges, in place of one that gave up at 700,000.
- [143](143-what-a-large-state-costs.md) What a large state costs: a nil slice, and replicating only what changed.
- [144](144-reading-the-new-core-as-an-enemy.md) Reading the new core as an enemy: a purge that could panic, an old folder taken for a corrupt one, and what was ruled out.
- [145](145-the-campaign-after-the-new-core.md) The campaign after the new core: no wrong answer, three misses of time, and a repeat that held.
- [146](146-a-review-of-the-changed-tests.md) A review of the tests that this work changed: two that hid an uneven load, and the rest.
- [147](147-the-final-figures.md) The final figures on one machine: every target missed, and where the time goes.
- [148](148-two-misses-of-time.md) Two misses of time: a round trip for each item in the sandbox, and a late answer that seems to be the audit's own.
- [149](149-at-full-size-again.md) At full size again: how much of the gain is ours, and where the rest of the time goes.
- [150](150-a-paused-host-and-its-retries.md) A paused host, and retries that each wait for it: the one drill that missed its aim.

## Cluster version 11

Where the runtime had guessed, it now records the missing fact, has the user state it, or refuses.

- [181](181-the-runtime-writes-values.md) The runtime writes stored values by their fields, in place of stamps and probes.
- [182](182-the-22-bugs-of-stored-values.md) What that makes of the 22 open bugs of stored values, and what no system could see.
- [183](183-freezing-the-old-reader.md) Freezing the old reader.
- [184](184-the-gate-on-deploys.md) The gate on deploys: a bad release stops at its first node.
- [185](185-redeliveries-by-digest.md) Knowing a redelivery by the digest of its decoded message.
- [186](186-typed-reads-ask-the-node.md) A typed read asks the node whether a field has moved.
- [187](187-the-sweep.md) The sweep, which changes rows that no turn comes to.
- [188](188-a-schema-once-in-a-slice.md) Keeping a schema once in a slice.
- [189](189-the-bottom-levels-filters.md) The bottom level's Bloom filters, which nothing read.
- [190](190-one-planned-stop.md) One planned stop, and a folder that waits for its peers.
- [191](191-the-first-releases-backups.md) Restoring the first release's backups.
- [193](193-a-power-cut-that-kills-a-machine.md) A power cut that kills one machine.
- [194](194-every-recovery-founds-a-history.md) Every recovery founds a history.
- [195](195-tokens-by-the-date.md) After a recovery, tokens go by the date.
- [196](196-naming-calls.md) The program names its calls.
- [197](197-holding-and-ending-calls.md) Calls that wait for an operator, and calls that end.
- [198](198-providers-are-not-rehearsed.md) No sandbox runs a provider.
- [199](199-a-scan-for-forgotten-mail.md) A recovered shard scans for the mail that it has forgotten.
- [200](200-the-shape-of-the-list.md) Where the list of that mail lives, and how mail is numbered after it.
- [202](202-one-stream-from-many-shards.md) The feed: one stream from many shards.
- [203](203-what-the-feed-costs.md) What the feed costs. **Partly superseded**: its figures by [212](212-version-11-on-a-quiet-machine.md).
- [205](205-checking-the-books.md) The books after restores and recoveries, checked on real processes.
- [206](206-an-independent-check-of-deploys.md) An independent check of stored values and deploys.
- [207](207-the-proofs-and-the-histories-checked.md) The proofs and the histories, checked.
- [208](208-a-review-of-the-tests-at-version-11.md) A review of the tests that version 11 changed.
- [209](209-one-clusters-life.md) One cluster's life, and the broad checks at version 11.
- [210](210-the-way-back-with-the-new-command.md) The way back to an earlier release, with the new command.
- [211](211-a-process-for-each-test.md) A process for each test, and a seed for each bubble.
- [212](212-version-11-on-a-quiet-machine.md) Version 11 and the feed, measured on a quiet machine.
- [213](213-an-order-that-was-carried-out.md) An order that was carried out, and reported as failed.

## The engine, indexes and erasure

- [214](214-lanes.md) The batch is the host's unit of work.
- [215](215-a-queue-for-late-timers.md) A queue for each type's late timers.
- [218](218-a-turn-encoded-once.md) A turn is encoded once.
- [219](219-cold-heads-unread.md) Replicas skip the read of a cold head.
- [220](220-one-entry-a-shard-for-each-batch.md) One entry a shard for each batch.
- [222](222-a-memtable-that-keeps-each-row-once.md) A memtable that keeps each row once.
- [223](223-huge-pages.md) Huge pages for the heap.
- [224](224-pacing-compaction-and-cold-heads.md) Pacing compaction, and cold heads.
- [226](226-history-and-receipts-in-sorted-runs.md) History and receipts in sorted runs.
- [227](227-finding-an-id-in-the-runs.md) Finding an id in the runs.
- [230](230-sends-in-batches-from-gateway-to-host.md) Sends go from the gateway to the host in batches.
- [231](231-a-refusal-costs-milliseconds.md) A refusal costs milliseconds.
- [232](232-a-busy-actors-backlog.md) The Go client sends a busy actor's backlog in proportion.
- [234](234-no-cache-of-decoded-states.md) 234. No cache of decoded states.
- [235](235-the-handlers-path.md) 235. The handler's path.
- [237](237-where-an-index-lies.md) Where an index lies.
- [238](238-building-an-index.md) Building an index, whoever hosts.
- [239](239-a-page-from-every-shard.md) One page from every shard.
- [240](240-an-erasure-is-a-turn.md) An erasure is a turn.
- [241](241-a-types-own-retention.md) A type's own retention.
- [242](242-ids-after-an-actors-end.md) Ids after an actor's end.
- [243](243-the-new-store-checked.md) The new store, checked by somebody else.
- [244](244-the-request-path-under-faults.md) The rewritten request path, under faults.
- [245](245-the-simulator-after-the-new-store.md) The simulator after the new store.
- [246](246-a-review-of-the-tests-after-the-new-engine.md) A review of the tests after the new engine.
- [247](247-the-new-engine-measured.md) The new engine, measured against its goals.
- [248](248-indexes-and-erasure-from-outside.md) Indexes, erasure and retention, tried from outside.
- [249](249-fewer-copies-of-the-largest-turns.md) Fewer copies of the largest turns.
- [250](250-a-busy-node-works-in-rounds.md) A busy node works in rounds.
- [251](251-what-the-collector-did-to-the-tail.md) What the collector did to the tail.
- [255](255-one-clients-ceiling.md) One client's ceiling.
- [256](256-what-the-gateway-still-costs.md) What the gateway still costs.
- [257](257-a-retry-behind-its-own-successors.md) A retry behind its own successors.
- [260](260-a-courier-for-each-kind-of-mail.md) A courier for each kind of mail.
- [261](261-lanes-on-a-starved-node.md) Lanes on a starved node.
- [262](262-one-hot-actor.md) One hot actor.
- [263](263-a-calls-answer-goes-to-its-sequel.md) A call's answer goes straight to its sequel.
- [265](265-heads-in-the-sorted-runs.md) Heads in the sorted runs.
- [266](266-finding-a-place-in-the-memtable.md) Finding a row's place in the memtable.
- [267](267-the-deep-store-measured.md) The deep store, measured.
- [268](268-the-speed-of-copies.md) The speed of rebuilds, backups and restores.
- [269](269-entries-that-are-never-rewritten.md) Entries for an absent replica are never rewritten.
- [270](270-a-zones-return.md) A zone's return.
- [271](271-the-longest-wait.md) The longest wait when a zone falls silent.
- [272](272-repair-within-capacity.md) Repair within capacity.
- [275](275-grey-nodes.md) A grey node sheds its shards in seconds.
- [276](276-a-backlog-of-chains.md) Why a backlog of chains never ended.
- [277](277-a-light-caller-beside-large-turns.md) A light caller beside a flood of large turns.
- [278](278-two-tests-made-strict-again.md) Two tests made strict again.
- [279](279-from-kafka-to-sql.md) From Kafka to SQL.
- [280](280-the-feed-on-the-new-engine.md) The feed on the new engine.
- [281](281-other-peoples-json.md) Other people's JSON.
- [282](282-bulk-commands.md) Bulk commands.
- [283](283-rehearsal-on-nine-machines.md) A rehearsal on nine machines.
- [285](285-finer-tokens.md) Finer tokens.
- [286](286-a-lone-reader-of-states.md) A lone reader of states.
- [287](287-three-fixes-of-wrong-answers-checked.md) 287. Three fixes of wrong answers, checked.
- [288](288-the-faster-engine-under-faults.md) The faster engine under faults.
- [289](289-new-features-from-outside.md) Tokens, webhooks, bulk commands and the connector, tried from outside.
- [290](290-a-review-of-the-tests-after-rounds-and-parcels.md) A review of the tests after rounds and parcels.
- [291](291-a-window-for-mail-and-watchers-that-read-nothing.md) A window for mail, and watchers that read nothing.
- [292](292-the-lineage-measured-and-three-paths-on-real-nodes.md) 292. The lineage measured, and three paths on real nodes.
- [293](293-the-faster-engine-measured.md) The faster engine, measured.
- [294](294-what-held-up-the-backlog.md) What held up the backlog.
- [295](295-an-eviction-for-nobody.md) An eviction for nobody.
- [296](296-the-full-size.md) The full size.
- [297](297-a-module-of-ones-own.md) A module of one's own.
- [298](298-a-release-without-a-registry.md) A release without a registry.
- [299](299-a-chart-that-knows-zones.md) A chart that knows zones.
- [300](300-fitting-the-platforms.md) Fitting the platforms.
- [301](301-settings-as-people-type-them.md) Settings as people type and save them.
- [302](302-the-console-in-a-strangers-hands.md) The console in a stranger's hands.
- [303](303-stored-values-attacked.md) Stored values and the upgrade, attacked.
- [304](304-hosting-at-the-peak.md) Hosting at the peak.
- [305](305-what-writes-wait-for.md) What writes wait for.
- [306](306-where-the-time-goes-with-a-zone-down.md) Where the time goes with a zone down.
- [307](307-the-release-measured.md) The release, measured.
- [308](308-figures-of-earlier-engines.md) Figures of earlier engines.
- [309](309-a-manual-by-task.md) A manual by task: the pages on building.
- [310](310-a-manual-for-whoever-is-on-call.md) A manual for whoever is on call.
- [311](311-the-promises-checked-for-the-release.md) The promises, checked for the release.
- [312](312-why-the-full-size-did-not-heal.md) Why the full size did not heal.
- [313](313-checking-the-fixes-of-convert.md) Checking the fixes of `Convert`.
- [314](314-the-releases-tests-reviewed.md) The release's changed tests, reviewed.
- [315](315-where-version-12-starts.md) Where version 12 starts, and what its first fixes cost.
- [316](316-changed-fault-tests-reviewed.md) Changed fault tests, and four promises, as a reviewer sees them.
- [317](317-the-last-checks-of-version-12.md) The last broad checks of version 12.
- [320](320-mail-waits-for-a-release.md) After a forced recovery, mail waits for a release.
- [324](324-parking-calls-in-doubt.md) A call that may be wrong either way is parked.
- [325](325-checking-the-books-against-the-calls.md) The services' keys are checked against the cluster's.
- [328](328-an-index-answers-once-it-is-checked.md) An index answers only once its executable has checked it.
- [329](329-the-order-of-an-actors-timers.md) The order of an actor's timers, and what it costs to know it.
- [336](336-sources-that-do-not-guess.md) Kafka sources refuse or park where they cannot know.
- [337](337-abort-and-write-again.md) A hanging page is aborted and written again, and a refill leaves nothing unclaimed.
- [340](340-nothing-below-a-bad-line.md) `import` sends nothing below a bad CSV line.
- [341](341-a-webhook-before-its-look-up.md) What a webhook may say before its look-up.
- [342](342-a-lobby-that-never-waits.md) The port for peers never waits.
- [343](343-a-watch-that-asks-late.md) A watch that asks late has the host look back.
- [348](348-the-release-brought-over.md) The release, brought over.

## Bugs

The reviews and attacks come first, and then one entry for each bug that they found: how it showed, its cause, the fix, the test and the cost.
Only the [known issues](../docs/known-issues.md) say which are open, whatever an entry says.

### Reviews and attacks

- [151](151-what-the-fixes-cost.md) What the fixes cost, taken together.
- [152](152-the-promises-checked-again.md) The promises, checked again.
- [153](153-changed-fault-tests-checked.md) The changed fault tests, checked.
- [154](154-loosened-tests.md) Tests that had been loosened.
- [155](155-the-promises-checked-after-the-fixes.md) The promises, checked after the fixes.
- [156](156-a-stricter-simulator.md) A stricter simulator.
- [157](157-the-promises-checked-with-several-faults-at-once.md) The promises, checked with several faults at once.
- [158](158-version-4-beside-version-3.md) Version 4 beside version 3. **Superseded** by [190](190-one-planned-stop.md).
- [159](159-splits-on-saturated-cores.md) Splits on saturated cores.
- [160](160-the-promises-checked-after-the-last-fixes.md) The promises, checked after the last fixes.
- [161](161-a-true-disks-fix-and-four-test-changes-checked.md) The fix for true disks attacked, and four changes of fault tests checked.
- [162](162-the-promises-checked-where-they-were-least-tried.md) The promises, checked where they were least tried.
- [163](163-turns-at-handshakes-and-six-test-changes-checked.md) The client's turns at handshakes attacked, and six changes of fault tests checked.
- [164](164-the-request-path-and-the-tools-reviewed.md) The request path and the operator's tools, reviewed.
- [165](165-the-promises-checked-at-version-5.md) The promises, checked at version 5.
- [166](166-the-rest-of-the-promises-checked-at-version-5.md) The rest of the promises, checked at version 5.
- [167](167-the-core-reviewed-and-eight-fixes-attacked.md) The core reviewed, and eight fixes attacked.
- [168](168-the-go-client-attacked-and-leftovers-sorted.md) The Go client attacked, and the leftovers of fixed bugs sorted.
- [169](169-the-first-cases-again.md) The first cases, again.
- [170](170-three-test-changes-the-balancer-and-listings.md) Three test changes checked, the balancer attacked, and a flood of listings.
- [171](171-the-drills-on-300-processes-at-version-5.md) The drills on 300 processes, at version 5.
- [172](172-the-promises-checked-at-version-6.md) The promises, checked at version 6.
- [173](173-safeguards-that-were-caught-by-luck.md) Safeguards that were caught by luck.
- [174](174-how-the-promises-stood.md) How the promises stood, up to cluster version 6.
- [175](175-the-attacks-at-version-7.md) The attacks at version 7.
- [176](176-what-version-7-costs.md) What version 7 costs.
- [177](177-the-attacks-at-version-8.md) The attacks at version 8.
- [178](178-the-attacks-at-version-9.md) The attacks at version 9.
- [179](179-the-attacks-at-version-10.md) The attacks at version 10.
- [180](180-the-second-attacks-at-version-10.md) The second attacks at version 10.

### By name

Those whose mechanism has been replaced [follow these](#superseded-stamps-and-probes).

- [`abandoned_disk_agrees_with_page`](bug-abandoned-disk-agrees-with-page.md) The page cleared a disk that had been given up for an old copy.
- [`aborted_webhooks_exhaust_a_typescript_heap`](bug-aborted-webhooks-exhaust-a-typescript-heap.md) Aborting a backlog of webhooks exhausted a TypeScript heap.
- [`absolute_name_keeps_a_node_from_starting`](bug-absolute-name-keeps-a-node-from-starting.md) A node with an absolute name could not start under new keys.
- [`actortest_admits_a_changed_request`](bug-actortest-admits-a-changed-request.md) `actortest` admitted a release that a cluster refuses.
- [`actortest_clock_passes_what_nodes_fail`](bug-actortest-clock-passes-what-nodes-fail.md) actortest's clock passed handlers that fail on a node.
- [`actortest_depends_on_its_machines_zone`](bug-actortest-depends-on-its-machines-zone.md) `actortest` depended on its machine's zone.
- [`added_field_gets_500_from_old_host`](bug-added-field-gets-500-from-old-host.md) An old host said 500 for an added field.
- [`added_field_undoes_same_meaning`](bug-added-field-undoes-same-meaning.md) An added field undid `SameMeaning`.
- [`added_name_stops_a_source_at_its_next_start`](bug-added-name-stops-a-source-at-its-next-start.md) An added name stopped a source at its next start.
- [`added_partition_is_not_read`](bug-added-partition-is-not-read.md) A new partition went unread for five minutes.
- [`address_within_methods_grows`](bug-address-within-methods-grows.md) Within a ByMethods type, an address of four bytes comes back in sixteen.
- [`address_without_a_text_stops_its_actor`](bug-address-without-a-text-stops-its-actor.md) An address without a text stops its actor.
- [`advertised_name_is_resolved_once`](bug-advertised-name-is-resolved-once.md) A node looked up its own name only once.
- [`after_expired_id`](bug-after-expired-id.md) A sender was told to send again what had been applied.
- [`after_loss_misses_an_earlier_recovery`](bug-after-loss-misses-an-earlier-recovery.md) `AfterLoss` missed a recovery under an earlier release.
- [`after_repeated_id`](bug-after-repeated-id.md) A message overtook an earlier one, if the one between them was a redelivery.
- [`alias_hides_a_renamed_field`](bug-alias-hides-a-renamed-field.md) A Go client that also wrote a field's old name read 0 for 900.
- [`all_founders_restart_during_init`](bug-all-founders-restart-during-init.md) A new cluster never serves if all founders restart during `init`.
- [`answer_behind_a_parked_one_times_out`](bug-answer-behind-a-parked-one-times-out.md) An answer behind parked mail lost to its time-out.
- [`answer_behind_failing_mail_times_out`](bug-answer-behind-failing-mail-times-out.md) An answer lost to its time-out although it was ahead of it in the mailbox.
- [`answer_behind_many_parked_times_out`](bug-answer-behind-many-parked-times-out.md) An answer behind parked mail timed out, if thousands of routes had failed.
- [`answered_call_ends_unanswered`](bug-answered-call-ends-unanswered.md) A full mailbox threw away a service's answer.
- [`any_200_passes_for_stored`](bug-any-200-passes-for-stored.md) A backup took any 200 to mean that a part was stored.
- [`appended_tokens_are_ignored`](bug-appended-tokens-are-ignored.md) What followed the list in tokens.json was ignored.
- [`applies_outgrow_memory`](bug-applies-outgrow-memory.md) A follower with a slow disk took twice its memory.
- [`asides_in_no_account`](bug-asides-in-no-account.md) Asides put a shard behind, and no caller answered for it.
- [`backlog_delays_mail_of_other_kinds`](bug-backlog-delays-mail-of-other-kinds.md) A burst from very many senders delays mail of other kinds.
- [`backlog_of_erasures_outgrows_memory`](bug-backlog-of-erasures-outgrows-memory.md) Backlog of erasures outgrows memory.
- [`backlogs_use_up_their_memory`](bug-backlogs-use-up-their-memory.md) Slow receivers took all the memory for backlogs, and so slowed other mail.
- [`backup_copies_a_stranger`](bug-backup-copies-a-stranger.md) A backup copied another cluster, and reported success.
- [`backup_fails_without_the_right_to_list`](bug-backup-fails-without-the-right-to-list.md) Backup fails without the right to list.
- [`backup_stays_on_one_bad_link`](bug-backup-stays-on-one-bad-link.md) A backup stayed with the one node whose link was bad.
- [`backup_takes_a_cut_off_nodes_schemas`](bug-backup-takes-a-cut-off-nodes-schemas.md) A backup took its record of schemas from a node that was cut off.
- [`backup_takes_an_empty_200_for_the_end`](bug-backup-takes-an-empty-200-for-the-end.md) A backup took a proxy's empty 200 for the end of a shard.
- [`backup_trusts_a_cut_off_nodes_routes`](bug-backup-trusts-a-cut-off-nodes-routes.md) A backup kept asking a cut-off node for the routes.
- [`backups_at_once_fail_each_other`](bug-backups-at-once-fail-each-other.md) Of two backups that began together, the slower failed.
- [`bad_canary_holds_the_sound_nodes`](bug-bad-canary-holds-the-sound-nodes.md) A bad canary had its handler held on the sound nodes.
- [`bad_certificate_blocks_revocation`](bug-bad-certificate-blocks-revocation.md) A bad certificate for the API held back every revocation.
- [`bad_large_block_takes_minutes`](bug-bad-large-block-takes-minutes.md) A bad block under a large row took minutes to report.
- [`bad_release_holds_sound_nodes_by_its_sandbox`](bug-bad-release-holds-sound-nodes-by-its-sandbox.md) A bad release's sandbox holds the handler on sound nodes.
- [`bare_watch_skips_turns`](bug-bare-watch-skips-turns.md) A watch from a bare position skips turns after a recovery.
- [`batch_of_floats_stops_the_node`](bug-batch-of-floats-stops-the-node.md) A batch of tiny floats ended a node.
- [`batch_with_an_id_twice`](bug-batch-with-an-id-twice.md) A chain that came back to one of its ids lost its order in a batch.
- [`batches_queue_for_handshakes`](bug-batches-queue-for-handshakes.md) Behind a load balancer, the Go client starved on its turns at handshakes.
- [`binary_form_resizes_mixed_addresses`](bug-binary-form-resizes-mixed-addresses.md) A binary form does not keep addresses of both lengths.
- [`binary_state_shares_buffer`](bug-binary-state-shares-buffer.md) A binary state that used its buffer again overwrote the host's copy.
- [`binary_views_outgrow_memory`](bug-binary-views-outgrow-memory.md) Reads of binary states were counted by their stored size.
- [`blocked_log_stops_repair_and_sigterm`](bug-blocked-log-stops-repair-and-sigterm.md) A log that was not read stopped repairs and SIGTERM.
- [`bodies_swell_past_memory`](bug-bodies-swell-past-memory.md) Bodies that swell as they are decoded took a node past its `--memory`.
- [`bodies_wait_for_a_sandbox_to_start`](bug-bodies-wait-for-a-sandbox-to-start.md) Sound bodies waited for a sandbox to start.
- [`body_field_behind_unmarshaler_is_applied_as_zero`](bug-body-field-behind-unmarshaler-is-applied-as-zero.md) A field that an unmarshaler did not read was applied as zero.
- [`both_ends_forget_a_listed_loss`](bug-both-ends-forget-a-listed-loss.md) A loss is not listed again once both ends have forgotten it.
- [`both_sides_hold_the_lease`](bug-both-sides-hold-the-lease.md) Both sides of a cut held the lease.
- [`box_leaves_with_a_fee_unpaid`](bug-box-leaves-with-a-fee-unpaid.md) In the example, a box left with a fee unpaid.
- [`breaker_stays_open_for_good`](bug-breaker-stays-open-for-good.md) A shard that had recovered got no message.
- [`bulk_delete_overruns`](bug-bulk-delete-overruns.md) A turn that deleted many large items overran.
- [`burst_of_large_turns_fills_the_disks`](bug-burst-of-large-turns-fills-the-disks.md) Burst of large turns fills the disks.
- [`burst_of_sound_timers_stops_a_node`](bug-burst-of-sound-timers-stops-a-node.md) A burst of sound timers ended a node.
- [`busy_actors_erasure_never_ends`](bug-busy-actors-erasure-never-ends.md) An actor that was erased again and again was never purged.
- [`busy_actors_hold_parked_crash_retries`](bug-busy-actors-hold-parked-crash-retries.md) Busy actors held up the retries of parked crashes.
- [`busy_actors_timers_fire_out_of_order`](bug-busy-actors-timers-fire-out-of-order.md) Beside busy clients, an actor's timers fired out of order.
- [`busy_node_is_taken_for_spinning`](bug-busy-node-is-taken-for-spinning.md) A busy node took two blocked calls for endless loops.
- [`busy_pair_keeps_its_topic`](bug-busy-pair-keeps-its-topic.md) A pair that never pauses keeps the topic of its first mail.
- [`bytes_field_lets_a_vast_number_through`](bug-bytes-field-lets-a-vast-number-through.md) A field of bytes let a vast number through.
- [`cached_webhook_refuses_a_sound_event`](bug-cached-webhook-refuses-a-sound-event.md) After a deploy, a new webhook called a sound event invalid.
- [`callers_behind_a_stuck_message_fill_a_go_client`](bug-callers-behind-a-stuck-message-fill-a-go-client.md) Callers behind a stuck message fill a Go client.
- [`callers_that_wait_for_room_slow_a_go_client`](bug-callers-that-wait-for-room-slow-a-go-client.md) Callers that wait for room slow a Go client.
- [`calls_under_way_outgrow_memory`](bug-calls-under-way-outgrow-memory.md) Calls under way outgrew a node's memory.
- [`cancelled_write_spoils_a_clean_stop`](bug-cancelled-write-spoils-a-clean-stop.md) A cancelled write made a source's stop unclean.
- [`cascade_drops_a_live_actors_row`](bug-cascade-drops-a-live-actors-row.md) An unrelated refusal set off a cascade.
- [`catching_up_eats_the_ballast_on_ext4`](bug-catching-up-eats-the-ballast-on-ext4.md) Catching up used the ballast's room on ext4.
- [`catching_up_fills_a_disk`](bug-catching-up-fills-a-disk.md) A node with little room filled its disk again as it caught up.
- [`ceiling_of_calls_stops_a_quick_service`](bug-ceiling-of-calls-stops-a-quick-service.md) At the ceiling for calls a quick service all but stopped.
- [`certificate_lacks_a_services_names`](bug-certificate-lacks-a-services-names.md) The manifest's certificate lacked two names of its Service.
- [`chains_of_timers_starve_a_later_one`](bug-chains-of-timers-starve-a-later-one.md) Chains of timers in the past starved a later timer.
- [`changed_index_keeps_old_values`](bug-changed-index-keeps-old-values.md) An index whose function had changed answered from old values for good.
- [`changed_methods_misread_their_form`](bug-changed-methods-misread-their-form.md) A release with changed ByMethods methods read 0 for 900.
- [`changed_rule_drops_a_renamed_sources_letter`](bug-changed-rule-drops-a-renamed-sources-letter.md) After a change of `key`, a source dropped a letter from before it had begun.
- [`changed_rule_hides_a_restore`](bug-changed-rule-hides-a-restore.md) A changed rule hid a restore, and the source's advice lost records.
- [`check_holds_up_another_types_index`](bug-check-holds-up-another-types-index.md) The check of a large type's index held up the build of a small one.
- [`check_on_two_machines_hides_a_hung_node`](bug-check-on-two-machines-hides-a-hung-node.md) A risk of the layout hid a hung node from the check.
- [`check_passes_for_a_node_that_just_died`](bug-check-passes-for-a-node-that-just-died.md) `status --check` passed for a node that had just died.
- [`clean_stop_then_new_id_counts_twice`](bug-clean-stop-then-new-id-counts-twice.md) The documented change of a source's ids counted fees twice.
- [`client_crawls_after_a_short_cut`](bug-client-crawls-after-a-short-cut.md) After a short cut, a far client's backlog crawled.
- [`client_is_slow_to_find_a_node_again`](bug-client-is-slow-to-find-a-node-again.md) A Python or TypeScript client was slow to find a node again.
- [`client_reads_zero_behind_methods`](bug-client-reads-zero-behind-methods.md) A Go client read 0 for a moved field of a ByMethods type or an embedded struct.
- [`client_reads_zero_for_a_field_inside_a_marshaler`](bug-client-reads-zero-for-a-field-inside-a-marshaler.md) A client read 0 for a renamed field inside a marshaler.
- [`client_reads_zero_for_a_field_moved_out_of_a_struct`](bug-client-reads-zero-for-a-field-moved-out-of-a-struct.md) A client read 0 for a field that had moved out of an omitted struct.
- [`client_resends_a_forgotten_id`](bug-client-resends-a-forgotten-id.md) A client repeated a message whose id had expired.
- [`clients_keep_to_the_first_address_of_a_name`](bug-clients-keep-to-the-first-address-of-a-name.md) Clients keep to the first address of a name.
- [`clients_starve_an_actors_mail`](bug-clients-starve-an-actors-mail.md) Mail waited for as long as clients kept its receiver's mailbox full.
- [`clients_stay_on_a_removed_node_behind_balancer`](bug-clients-stay-on-a-removed-node-behind-balancer.md) Clients stayed on a removed node behind a balancer.
- [`clock_ahead_fires_early`](bug-clock-ahead-fires-early.md) One wrong clock fired a day's timers early.
- [`clock_step_silences_beat`](bug-clock-step-silences-beat.md) Three seconds of wrong clock silenced a repeating timer for a day.
- [`command_stops_at_its_first_url`](bug-command-stops-at-its-first-url.md) The command stopped at its first address.
- [`command_watch_skips_behind_its_health_check`](bug-command-watch-skips-behind-its-health-check.md) The command's watch began late, behind its health check.
- [`compaction_beside_a_stalled_copy_fills_a_disk`](bug-compaction-beside-a-stalled-copy-fills-a-disk.md) A compaction filled a disk while a copy waited for its next chunk.
- [`compaction_debt_outgrows_memory`](bug-compaction-debt-outgrows-memory.md) A follower whose compaction was slow went far past its memory.
- [`compaction_fills_a_disk`](bug-compaction-fills-a-disk.md) A compaction under a backup's snapshot filled the disk.
- [`confirmed_plan_keeps_less`](bug-confirmed-plan-keeps-less.md) A recovery could keep less than the plan that was confirmed.
- [`connector_errors_show_passwords`](bug-connector-errors-show-passwords.md) The connector's errors showed passwords.
- [`convert_back_never_runs`](bug-convert-back-never-runs.md) A conversion back to the first type never ran.
- [`convert_misses_client_body`](bug-convert-misses-client-body.md) A client's fee under an old name, inside a marshaler, was applied as zero.
- [`copies_take_over_the_original`](bug-copies-take-over-the-original.md) A copy of a node had the original's good disk retired.
- [`copy_at_the_same_address`](bug-copy-at-the-same-address.md) A copy that had run elsewhere made two sound nodes set their disks aside.
- [`copy_from_one_node_keeps_its_fork`](bug-copy-from-one-node-keeps-its-fork.md) A copy from when the cluster was one node kept its own history after the others were back.
- [`copy_from_one_node`](bug-copy-from-one-node.md) A copy from when the cluster was one node forked the history.
- [`copy_never_catches_up`](bug-copy-never-catches-up.md) A large, busy shard was copied again and again.
- [`copy_never_ends_on_a_quiet_cluster`](bug-copy-never-ends-on-a-quiet-cluster.md) A copy never ended on a quiet cluster.
- [`corrupt_gzip_is_imported`](bug-corrupt-gzip-is-imported.md) Import applied the rows of a damaged gzip file.
- [`crash_logs_the_numbers_of_a_body`](bug-crash-logs-the-numbers-of-a-body.md) A stack overflow logged the numbers of a message.
- [`crash_of_two_calls`](bug-crash-of-two-calls.md) A handler that crashed only beside itself killed nodes for ever.
- [`crash_on_a_failed_disk_leaves_no_report`](bug-crash-on-a-failed-disk-leaves-no-report.md) A crash on a failed disk leaves no report.
- [`crash_on_a_full_disk_leaves_no_report`](bug-crash-on-a-full-disk-leaves-no-report.md) A crash on a full disk left no report.
- [`crashes_keep_sound_handlers_in_the_sandbox`](bug-crashes-keep-sound-handlers-in-the-sandbox.md) Crashes kept sound handlers in the sandbox for days.
- [`cross_site`](bug-cross-site.md) Any web page could operate a cluster without keys.
- [`crowd_keeps_a_watch_on_a_full_node`](bug-crowd-keeps-a-watch-on-a-full-node.md) A crowd keeps a watch on a full node.
- [`crowd_of_watches_fails_on_a_sound_cluster`](bug-crowd-of-watches-fails-on-a-sound-cluster.md) A crowd of watches failed on a sound cluster.
- [`csv_header_with_line_break_is_refused`](bug-csv-header-with-line-break-is-refused.md) A heading of two lines was refused.
- [`csv_import_rewrites_text`](bug-csv-import-rewrites-text.md) Csv import rewrites text.
- [`csv_keyed_by_email_takes_a_row_for_a_header`](bug-csv-keyed-by-email-takes-a-row-for-a-header.md) Csv keyed by email takes a row for a header.
- [`csv_missing_column_is_no_longer_zero`](bug-csv-missing-column-is-no-longer-zero.md) A fix of the import made up texts.
- [`csv_row_is_taken_for_a_header`](bug-csv-row-is-taken-for-a-header.md) A fix of the import took rows for headers.
- [`ctrl_c_imports_half_a_number`](bug-ctrl-c-imports-half-a-number.md) An interrupted pipe had half a number imported.
- [`cursor_outlives_its_key_prefixes`](bug-cursor-outlives-its-key-prefixes.md) A cursor outlives its key prefixes.
- [`cut_link_starves_a_replica`](bug-cut-link-starves-a-replica.md) A replica behind a cut link got no entries.
- [`cut_loses_news_of_a_hang`](bug-cut-loses-news-of-a-hang.md) A node that was out of reach when a call overran never told of it.
- [`cut_of_gossip_alone_passes_the_check`](bug-cut-of-gossip-alone-passes-the-check.md) A link that dropped only gossip passed the check.
- [`cut_off_broker_rewinds_a_topic_sink`](bug-cut-off-broker-rewinds-a-topic-sink.md) A cut-off broker gave a sink an old cursor.
- [`cut_off_connector_reorders_a_compacted_topic`](bug-cut-off-connector-reorders-a-compacted-topic.md) A cut-off connector applied a compacted topic's old records after the newest.
- [`damaged_file_keeps_revoked_tokens`](bug-damaged-file-keeps-revoked-tokens.md) A mistake in a file of keys held back a revocation.
- [`damaged_log_is_not_replayed`](bug-damaged-log-is-not-replayed.md) A recovery drops turns that only a damaged disk's log has.
- [`dead_host_is_never_forgotten`](bug-dead-host-is-never-forgotten.md) A gateway answered 503 for ever after a host had lost power.
- [`dead_letter_loses_its_headers`](bug-dead-letter-loses-its-headers.md) A dead letter lost its producer's headers.
- [`dead_log_reader_kills_nodes`](bug-dead-log-reader-kills-nodes.md) Nodes died when their log's reader had gone.
- [`dead_machine_keeps_its_tables`](bug-dead-machine-keeps-its-tables.md) A dead or paused connector kept its tables.
- [`dead_newcomer_retires_its_successor`](bug-dead-newcomer-retires-its-successor.md) The request of a newcomer that had died retired the one that ran in its place.
- [`deadly_only_in_a_node`](bug-deadly-only-in-a-node.md) A message that is deadly only in a node kills three times.
- [`decimal_comma_column_loses_its_thousands`](bug-decimal-comma-column-loses-its-thousands.md) One column was read with both decimal marks.
- [`decimal_loses_its_last_zeros`](bug-decimal-loses-its-last-zeros.md) A decimal loses its last zeros.
- [`deferred_constraint_stops_a_sink`](bug-deferred-constraint-stops-a-sink.md) A deferred constraint or a foreign key stopped a whole PostgreSQL sink.
- [`deleted_letter_is_written_again`](bug-deleted-letter-is-written-again.md) A refusal's letter is written again once the first has been deleted.
- [`departure_is_taken_for_a_false_death`](bug-departure-is-taken-for-a-false-death.md) A node that had left stayed in a peer's view.
- [`derived_member_fails_a_newer_client`](bug-derived-member-fails-a-newer-client.md) A newer Go client could not read a state whose marshaler adds a member.
- [`dev_announces_a_removed_node`](bug-dev-announces-a-removed-node.md) `dev` announced a removed node.
- [`dev_cannot_resume_after_a_removal`](bug-dev-cannot-resume-after-a-removal.md) `dev` could not resume after a removal.
- [`dev_drops_the_value_of_a_flag`](bug-dev-drops-the-value-of-a-flag.md) `dev` dropped the value of a flag.
- [`digest_spells_out_a_vast_decimal`](bug-digest-spells-out-a-vast-decimal.md) A body of a few bytes made its node write out a vast decimal.
- [`disk_that_a_vouch_gave_up_is_superseded`](bug-disk-that-a-vouch-gave-up-is-superseded.md) A disk with the only copy of what a vouch had given up was marked for deletion.
- [`disk_without_a_size_is_never_merged`](bug-disk-without-a-size-is-never-merged.md) A file system that reports no size was never merged.
- [`doctor_hides_a_second_plan`](bug-doctor-hides-a-second-plan.md) `doctor` did not say that a shard waited for a second plan.
- [`doctor_is_silent_on_two_zones`](bug-doctor-is-silent-on-two-zones.md) Doctor is silent on two zones.
- [`doctor_misses_a_hot_actor`](bug-doctor-misses-a-hot-actor.md) Doctor misses a hot actor.
- [`doctor_test_wants_one_winner`](bug-doctor-test-wants-one-winner.md) The test of the failover log wanted one winner of the elections.
- [`done_order_exits_as_refused`](bug-done-order-exits-as-refused.md) An order that had been carried out was reported as refused.
- [`doubt_outlives_forgetid_waiver`](bug-doubt-outlives-forgetid-waiver.md) A repeat was applied again once a deploy had taken `ForgetID` off.
- [`down_shard_stops_a_quiet_types_feed`](bug-down-shard-stops-a-quiet-types-feed.md) A shard that was down stopped a quiet type's feed on the others.
- [`down_shard_stops_a_whole_copy`](bug-down-shard-stops-a-whole-copy.md) A shard that goes down stops a whole copy of the feed.
- [`drain_and_removal_leave_two_copies`](bug-drain-and-removal-leave-two-copies.md) A drain and a removal left two copies, and none counted as missing.
- [`drain_believes_an_empty_node`](bug-drain-believes-an-empty-node.md) A drain believed a node with an empty disk.
- [`drain_ends_while_replicas_arrive`](bug-drain-ends-while-replicas-arrive.md) A drain ended while replicas were arriving on its node.
- [`drain_never_ends_beside_a_dead_node`](bug-drain-never-ends-beside-a-dead-node.md) A drain never ended beside a dead node.
- [`drain_waits_for_ever_after_a_resume`](bug-drain-waits-for-ever-after-a-resume.md) Drain waits for ever after a resume.
- [`drained_node_never_says_one_replica`](bug-drained-node-never-says-one-replica.md) The steps for an upgrade with one replica had a wait that never ended.
- [`dropped_voter_cannot_be_recovered`](bug-dropped-voter-cannot-be-recovered.md) The loss of one disk of three ended a shard, and `recover` saw nothing.
- [`dry_run_stops_at_half_an_emoji`](bug-dry-run-stops-at-half-an-emoji.md) A dry run ended at half an emoji.
- [`each_message_kills_one_node`](bug-each-message-kills-one-node.md) A deadly handler is not contained while each message kills only one node.
- [`earlier_command_drops_the_keys_limits`](bug-earlier-command-drops-the-keys-limits.md) A rotation by an earlier command dropped the keys' limits.
- [`embedded_pointer_sets_an_omitted_zero`](bug-embedded-pointer-sets-an-omitted-zero.md) An omitted zero behind an embedded pointer became a given one.
- [`embedded_type_is_never_loaded`](bug-embedded-type-is-never-loaded.md) An embedded type's Loaded was not called.
- [`emptied_types_grant_every_type`](bug-emptied-types-grant-every-type.md) A token whose last type was taken away reached every type.
- [`empty_cell_is_read_as_an_old_form`](bug-empty-cell-is-read-as-an-old-form.md) An empty cell made a row pass for an earlier form.
- [`empty_disk_behind_a_cut_is_never_admitted`](bug-empty-disk-behind-a-cut-is-never-admitted.md) A node that is cut from the directory's leader is not admitted.
- [`empty_disk_ousts_a_running_node_by_host_name`](bug-empty-disk-ousts-a-running-node-by-host-name.md) An empty disk ousted a running node by its host name.
- [`empty_disk_ousts_a_running_node_when_its_name_follows`](bug-empty-disk-ousts-a-running-node-when-its-name-follows.md) An empty disk ousted a running node when its name followed.
- [`empty_folder_is_admitted_into_a_deadlock`](bug-empty-folder-is-admitted-into-a-deadlock.md) An empty folder was admitted into a deadlock.
- [`empty_hold_releases_any_hold`](bug-empty-hold-releases-any-hold.md) An empty `--hold` released any hold.
- [`empty_id_flag_sends_twice`](bug-empty-id-flag-sends-twice.md) `--id ""` drew a random id.
- [`empty_node_sticks_to_the_old_cluster`](bug-empty-node-sticks-to-the-old-cluster.md) After a restore, a new node waits for the old cluster.
- [`empty_type_grants_all`](bug-empty-type-grants-all.md) An empty --type granted every type.
- [`encrypted_ip_is_never_read_again`](bug-encrypted-ip-is-never-read-again.md) An encrypted address of four bytes was saved and could not be read.
- [`end_deletes_unjudged_items`](bug-end-deletes-unjudged-items.md) `End` deleted items that it had not judged.
- [`end_deletes_unreadable_items`](bug-end-deletes-unreadable-items.md) `End` deleted items whose shape hid what was new in them.
- [`end_overruns_after_a_number_is_widened`](bug-end-overruns-after-a-number-is-widened.md) `End` overran after a number had been widened.
- [`end_refuses_readable_items`](bug-end-refuses-readable-items.md) `End` refused a large collection whose items could all be read.
- [`ended_parent_takes_a_live_childs_row`](bug-ended-parent-takes-a-live-childs-row.md) An ended parent takes a live child's row.
- [`ended_states_give_room_back_late`](bug-ended-states-give-room-back-late.md) Ended actors gave their room back only after minutes or hours.
- [`ending_actors_fills_every_disk`](bug-ending-actors-fills-every-disk.md) Turns that ended actors filled every disk.
- [`equal_webhook_says_not_applied`](bug-equal-webhook-says-not-applied.md) A webhook said Unavailable while an equal call applied the event.
- [`erase_token_reads_old_replies`](bug-erase-token-reads-old-replies.md) A token that may only erase could read old replies.
- [`erased_account_reuses_a_debits_key`](bug-erased-account-reuses-a-debits-key.md) An erased account's new debit left under an old one's key.
- [`erased_actors_calls_wait_for_good`](bug-erased-actors-calls-wait-for-good.md) After any loss, an erased actor's calls wait for an operator.
- [`erasing_many_timers_outgrows_memory`](bug-erasing-many-timers-outgrows-memory.md) Erasing many timers outgrows memory.
- [`erasure_cascades_to_a_live_refused_row`](bug-erasure-cascades-to-a-live-refused-row.md) An erasure cascades to a live actor's refused row.
- [`erasure_drops_news_that_awaits_a_release`](bug-erasure-drops-news-that-awaits-a-release.md) An erasure dropped new mail that only awaited a release.
- [`erasure_keeps_a_parked_answer`](bug-erasure-keeps-a-parked-answer.md) An erasure left a service's answer in a parked sequel.
- [`erasures_fill_every_disk`](bug-erasures-fill-every-disk.md) Erasures filled every disk, and no node could start again.
- [`every_disk_goes_back`](bug-every-disk-goes-back.md) When every disk goes back, the loss is not seen.
- [`example_logs_its_payment_key`](bug-example-logs-its-payment-key.md) The example logged its payment provider's key.
- [`expired_call_leaves_after_a_release`](bug-expired-call-leaves-after-a-release.md) A recovery revived a call whose deadline had passed.
- [`expired_history_gives_no_room_back`](bug-expired-history-gives-no-room-back.md) History expired, and its room did not come back.
- [`expired_id_is_never_free`](bug-expired-id-is-never-free.md) An id that was left in doubt could never be used again.
- [`expired_offsets_hide_dropped_records`](bug-expired-offsets-hide-dropped-records.md) A source without an offset passed over dropped records in silence.
- [`expired_watch_gives_bad_advice`](bug-expired-watch-gives-bad-advice.md) After a restore, an expired watch advised another that expired too.
- [`expiry_of_bodies_fills_every_disk`](bug-expiry-of-bodies-fills-every-disk.md) The expiry of bodies filled every disk, with no client.
- [`export_gives_up_at_a_restart`](bug-export-gives-up-at-a-restart.md) An export gave up when its node restarted.
- [`export_gives_up_while_its_pages_arrive`](bug-export-gives-up-while-its-pages-arrive.md) An export gave up while its pages were arriving.
- [`export_jams_its_own_link`](bug-export-jams-its-own-link.md) Export jams its own link.
- [`export_mixes_two_histories`](bug-export-mixes-two-histories.md) An export mixed two histories.
- [`export_of_large_state_outgrows_memory`](bug-export-of-large-state-outgrows-memory.md) Export of large state outgrows memory.
- [`export_resumes_on_a_given_up_nodes_word`](bug-export-resumes-on-a-given-up-nodes-word.md) An export resumed on the word of a node that was given up.
- [`export_shows_an_erased_actor`](bug-export-shows-an-erased-actor.md) An export gave erased actors a state that they never had.
- [`export_through_an_old_node_mixes_two_histories`](bug-export-through-an-old-node-mixes-two-histories.md) An export through a node of the last release mixed two histories.
- [`export_waits_for_one_slow_node`](bug-export-waits-for-one-slow-node.md) An export waited for one slow node.
- [`failed_accept`](bug-failed-accept.md) One failed accept closed the API for good.
- [`failed_listing_deletes_the_store`](bug-failed-listing-deletes-the-store.md) A start that could not list its store deleted it.
- [`failed_put_becomes_final_refusal`](bug-failed-put-becomes-final-refusal.md) A failed Put became a final refusal.
- [`failed_retry_forgets_that_mail_may_repeat`](bug-failed-retry-forgets-that-mail-may-repeat.md) A retry that failed made parked mail forget that it may be a repeat.
- [`failed_stat_sets_a_sound_disk_aside`](bug-failed-stat-sets-a-sound-disk-aside.md) One passing I/O error condemned a sound disk.
- [`failed_statfs_stops_the_node`](bug-failed-statfs-stops-the-node.md) One failed statfs stopped a node.
- [`failing_calls_rewrite_their_actors_state`](bug-failing-calls-rewrite-their-actors-state.md) Each failed attempt at a call writes its actor's state again.
- [`failing_calls_rewrite_their_requests`](bug-failing-calls-rewrite-their-requests.md) Each failed attempt at a call wrote its request again.
- [`failing_calls_use_up_the_disks_allowance`](bug-failing-calls-use-up-the-disks-allowance.md) While a service was down, its large calls got other actors' sends refused.
- [`failing_code_kills_for_ever`](bug-failing-code-kills-for-ever.md) Code that failed, and crashed a moment later, killed nodes for ever.
- [`failing_timers_delay_all_other_timers`](bug-failing-timers-delay-all-other-timers.md) Very many failing timers delay all others.
- [`failing_timers_hold_up_a_sound_one`](bug-failing-timers-hold-up-a-sound-one.md) Thousands of failing timers held up a sound one.
- [`failovers_postpone_a_call`](bug-failovers-postpone-a-call.md) Failovers postponed a call for ever.
- [`far_client_never_connects`](bug-far-client-never-connects.md) A Go client that is further away than its `AttemptTimeout` never gets through.
- [`far_mail_waits_for_a_whole_local_backlog`](bug-far-mail-waits-for-a-whole-local-backlog.md) Mail from another node waited for a whole local backlog.
- [`far_nodes_never_go_round`](bug-far-nodes-never-go-round.md) Far nodes never went round a link that dropped large packets.
- [`far_pair_is_slow_to_replace_its_go_between`](bug-far-pair-is-slow-to-replace-its-go-between.md) Far nodes are slow to replace a go-between.
- [`far_shards_never_get_into_the_feed`](bug-far-shards-never-get-into-the-feed.md) A distant node's turns never came in the feed.
- [`far_typescript_client_never_connects`](bug-far-typescript-client-never-connects.md) A far TypeScript client never connected.
- [`fatal_provider_of_slow_service_kills_for_ever`](bug-fatal-provider-of-slow-service-kills-for-ever.md) A provider that died of a slow answer killed nodes for ever.
- [`fee_never_charged`](bug-fee-never-charged.md) After one huge fee, an account's later fees were never charged.
- [`feed_from_now_skips_turns_in_an_upgrade`](bug-feed-from-now-skips-turns-in-an-upgrade.md) A feed from now skipped turns until the cluster was at version 12.
- [`feed_from_now_skips_turns`](bug-feed-from-now-skips-turns.md) A feed from now began late, and skipped turns.
- [`feed_page_outgrows_its_limit`](bug-feed-page-outgrows-its-limit.md) A page of the feed had 31 MiB, where 4 are promised.
- [`feed_readers_misplace_a_states_version`](bug-feed-readers-misplace-a-states-version.md) The Python and TypeScript feed readers misplace a state's version.
- [`feed_readers_outgrow_memory`](bug-feed-readers-outgrow-memory.md) A crowd of new readers outgrew a node's memory, and none was served.
- [`feed_refuses_a_byte_order_mark`](bug-feed-refuses-a-byte-order-mark.md) The feed and operators' routes refused a byte-order mark.
- [`fence_makes_connectors_restart_each_other`](bug-fence-makes-connectors-restart-each-other.md) The fence made sound connectors restart each other.
- [`fetch_answers_outgrow_memory`](bug-fetch-answers-outgrow-memory.md) A leader did not count its answers to fetches.
- [`field_hidden_from_json_is_lost`](bug-field-hidden-from-json-is-lost.md) A field that was hidden from JSON was not stored.
- [`first_python_clients_get_unknown_codes`](bug-first-python-clients-get-unknown-codes.md) The first Python clients get codes that they do not know.
- [`first_reply_is_read_by_a_later_numbering`](bug-first-reply-is-read-by-a-later-numbering.md) A first reply is read by a later numbering.
- [`five_slow_disks_outlast_a_failover`](bug-five-slow-disks-outlast-a-failover.md) With five replicas on slow disks, a failover takes over 15 s.
- [`fix_on_a_dead_node_keeps_its_hold`](bug-fix-on-a-dead-node-keeps-its-hold.md) A fix that was started on a dead node kept the hold of the bad release.
- [`flags_in_map_order_strand_their_actor`](bug-flags-in-map-order-strand-their-actor.md) A set that was written in a map's order could not be read again.
- [`flawed_repeat_breaks_chain`](bug-flawed-repeat-breaks-chain.md) A repeat with an unknown field let its successor overtake.
- [`flight_number_is_a_vast_number`](bug-flight-number-is-a-vast-number.md) A flight's number was refused as a vast number.
- [`flush_syncs_the_log_for_each_table`](bug-flush-syncs-the-log-for-each-table.md) A flush on a slow disk took two syncs of the log for each of its tables.
- [`fold_beside_a_retyped_enum_is_admitted`](bug-fold-beside-a-retyped-enum-is-admitted.md) A fold was admitted if it also retyped an enum.
- [`foreign_key_stops_a_refill`](bug-foreign-key-stops-a-refill.md) A foreign key stopped a refill.
- [`foreign_store_tag_loses_a_field`](bug-foreign-store-tag-loses-a-field.md) Another library's tag made the upgrade drop a field.
- [`forged_feed_cursor_names_other_keys`](bug-forged-feed-cursor-names-other-keys.md) A forged cursor of the feed named keys beyond its token's prefix.
- [`forgeries_of_a_log_that_is_gone`](bug-forgeries-of-a-log-that-is-gone.md) The hostile tests forged a log that no node has any more.
- [`forgotten_ids_give_no_room_back`](bug-forgotten-ids-give-no-room-back.md) Ids that had been forgotten gave no room back.
- [`forked_log_is_acknowledged`](bug-forked-log-is-acknowledged.md) A leader counted the acknowledgements of a log that had forked from its own.
- [`four_kills_bar_a_message`](bug-four-kills-bar-a-message.md) With no sandbox, four kills bar a sound message for over a minute.
- [`full_disk_costs_the_feeds_file_a_turn`](bug-full-disk-costs-the-feeds-file-a-turn.md) A full disk cost the feed's file a turn.
- [`full_disk_eats_the_room_that_is_made`](bug-full-disk-eats-the-room-that-is-made.md) A node with a full disk never started, however much was freed.
- [`full_disk_keeps_dead_items_and_timers`](bug-full-disk-keeps-dead-items-and-timers.md) A full disk does not always free dead items and timers.
- [`full_disks_hold_deletes_by_name`](bug-full-disks-hold-deletes-by-name.md) Nearly full disks held back a long list of deletions.
- [`full_disks_hold_turns_that_delete`](bug-full-disks-hold-turns-that-delete.md) Nearly full disks held back turns that delete.
- [`gate_misses_a_converted_number`](bug-gate-misses-a-converted-number.md) The gate missed a Convert that multiplied by another field.
- [`gate_misses_an_omitted_zero`](bug-gate-misses-an-omitted-zero.md) The gate admits a release that takes an omitted 0 of version 11 for a given one.
- [`given_up_disk_is_deleted`](bug-given-up-disk-is-deleted.md) A disk with the only copy of acknowledged turns was deleted as superseded.
- [`given_up_nodes_revive_the_old_group`](bug-given-up-nodes-revive-the-old-group.md) Two groups served one shard after a forced recovery.
- [`given_up_nodes_serve_after_a_rotation`](bug-given-up-nodes-serve-after-a-rotation.md) After a rotation of keys, nodes that a recovery had given up served again.
- [`go_between_is_found_by_chance`](bug-go-between-is-found-by-chance.md) A way round a cut was found only by chance.
- [`go_between_runs_out_of_tunnels`](bug-go-between-runs-out-of-tunnels.md) A go-between ran out of tunnels.
- [`go_betweens_on_one_machine_pass_the_check`](bug-go-betweens-on-one-machine-pass-the-check.md) Two go-betweens on one machine passed the check.
- [`go_client_dials_only_the_dead_address`](bug-go-client-dials-only-the-dead-address.md) The Go client dialled only a name's dead address.
- [`go_client_never_gets_past_a_backlog`](bug-go-client-never-gets-past-a-backlog.md) The Go client never got past an actor's backlog.
- [`go_client_stays_on_cut_off_node_behind_balancer`](bug-go-client-stays-on-cut-off-node-behind-balancer.md) The Go client stayed on a cut-off node behind a balancer.
- [`go_client_takes_any_200_for_a_read`](bug-go-client-takes-any-200-for-a-read.md) The Go client took a proxy's page for an empty actor.
- [`go_client_waits_behind_bad_links`](bug-go-client-waits-behind-bad-links.md) The Go client held messages while one node's links to its peers were bad.
- [`go_resend_lets_later_message_overtake`](bug-go-resend-lets-later-message-overtake.md) A message that was sent again let a later one overtake.
- [`go_single_send_is_resent_unseen`](bug-go-single-send-is-resent-unseen.md) A Go client said "not applied" of a single send that `net/http` had repeated.
- [`grown_topic_keeps_erased_actors`](bug-grown-topic-keeps-erased-actors.md) A sink's topic that got more partitions kept erased actors.
- [`half_a_copy_keeps_its_node_down`](bug-half-a-copy-keeps-its-node-down.md) A node could not start for a full disk, half of which was litter.
- [`half_a_shard_is_out_of_reach`](bug-half-a-shard-is-out-of-reach.md) Half of a shard stayed out of reach after a forced recovery of the directory.
- [`half_commits`](bug-half-commits.md) Half of the nodes committed behind a cut.
- [`half_open_link_stops_a_repair`](bug-half-open-link-stops-a-repair.md) A link that passed heartbeats, but no snapshot, stopped a repair.
- [`halved_page_never_reaches_a_webhook`](bug-halved-page-never-reaches-a-webhook.md) A page that had to be halved never got through to a slow webhook.
- [`hand_back_waits_for_a_slow_vote`](bug-hand-back-waits-for-a-slow-vote.md) A sound leader gave its shard up for an election that needed a slow disk.
- [`hand_over_times_out_before_heir_asks`](bug-hand-over-times-out-before-heir-asks.md) A hand-over timed out while its heir was syncing, again and again.
- [`hand_over_to_unelectable_replica_for_ever`](bug-hand-over-to-unelectable-replica-for-ever.md) A shard was handed for ever to a replica that could not be elected.
- [`handler_hangs_in_every_sandbox`](bug-handler-hangs-in-every-sandbox.md) A handler that hangs in every sandbox cannot be told sound or deadly.
- [`handlers_erasure_erases_twice`](bug-handlers-erasure-erases-twice.md) The repeat of a handler's erasure erased later turns.
- [`hanging_unmarshaler_ends_a_node`](bug-hanging-unmarshaler-ends-a-node.md) An unmarshaler that hangs can still end a node.
- [`header_with_another_separator_is_imported_again`](bug-header-with-another-separator-is-imported-again.md) A second header with another separator was imported as data again.
- [`heal_elects_a_hasty_leader`](bug-heal-elects-a-hasty-leader.md) A leader that a heal had just elected gave up the nodes that elected it.
- [`heal_with_backlog`](bug-heal-with-backlog.md) After a heal, the last actors waited for nearly all of a client's backlog.
- [`healthy_with_majority_on_one_machine`](bug-healthy-with-majority-on-one-machine.md) A shard counted as whole with most of its replicas on one machine.
- [`held_call_hides_its_expiry`](bug-held-call-hides-its-expiry.md) A held call did not show that its deadline had passed.
- [`held_call_uses_up_its_attempts`](bug-held-call-uses-up-its-attempts.md) Three kills gave up a sound call.
- [`held_callers_slow_a_go_clients_others`](bug-held-callers-slow-a-go-clients-others.md) Callers that `Go` holds slow a Go client's others.
- [`hidden_pause_keeps_lease`](bug-hidden-pause-keeps-lease.md) A machine whose clocks miss a pause wakes with its lease.
- [`history_ends_well_on_lost_turns`](bug-history-ends-well-on-lost-turns.md) A history can end without an error on turns that were lost.
- [`history_joins_two_pasts`](bug-history-joins-two-pasts.md) A history that spanned a recovery joined two pasts.
- [`history_never_ends`](bug-history-never-ends.md) A long history was never returned.
- [`history_skips_expired_pages_in_silence`](bug-history-skips-expired-pages-in-silence.md) A history jumped over turns that expired between two pages.
- [`host_behind_narrow_links_keeps_its_shard`](bug-host-behind-narrow-links-keeps-its-shard.md) A host behind narrow links kept its shard while a large write crawled.
- [`host_that_keeps_pausing`](bug-host-that-keeps-pausing.md) A host that kept pausing kept shards that nobody could reach.
- [`huge_pages_outgrow_memory`](bug-huge-pages-outgrow-memory.md) Huge pages took a node past its memory.
- [`hung_actors_stop_a_clients_others`](bug-hung-actors-stop-a-clients-others.md) Messages to actors that hung held up a client's others.
- [`hung_bars_sound_messages`](bug-hung-bars-sound-messages.md) Four hangs barred all messages of their kind until a restart.
- [`hung_message_blocks_its_sender`](bug-hung-message-blocks-its-sender.md) A message whose handler hung blocked its client's sends to that actor.
- [`hung_reads_keep_the_shards`](bug-hung-reads-keep-the-shards.md) A node whose reads hung kept its shards.
- [`hung_requests_stop_a_provider_for_good`](bug-hung-requests-stop-a-provider-for-good.md) Requests that hung in an outage stopped a provider for good.
- [`id_forgotten_after_retention`](bug-id-forgotten-after-retention.md) A redelivery after seven days was applied again.
- [`id_from_needs_a_field`](bug-id-from-needs-a-field.md) IDFrom needed a field after all, and the import hid the id.
- [`id_in_a_list_stays_in_the_body`](bug-id-in-a-list-stays-in-the-body.md) A list that held only the id stayed in the body.
- [`idle_connections_lead_to_a_hung_node`](bug-idle-connections-lead-to-a-hung-node.md) Clients tried each idle connection to a hung node.
- [`idle_strangers_keep_a_node_out`](bug-idle-strangers-keep-a-node-out.md) Idle strangers kept a restarted node out.
- [`ids_of_4401034_outlive_an_end`](bug-ids-of-4401034-outlive-an-end.md) Ids from cluster version 2 outlived KeepIDsAfterEnd.
- [`ignored_field_gets_an_event_refused`](bug-ignored-field-gets-an-event-refused.md) Ignored field gets an event refused.
- [`image_has_no_time_zones`](bug-image-has-no-time-zones.md) Image has no time zones.
- [`import_drops_all_beside_a_nested_key`](bug-import-drops-all-beside-a-nested-key.md) The import dropped whatever lay beside a nested key.
- [`import_refuses_a_recursive_message`](bug-import-refuses-a-recursive-message.md) Import refuses a recursive message.
- [`import_strips_a_renamed_field`](bug-import-strips-a-renamed-field.md) The import took a renamed field for one that the message lacks.
- [`index_has_value_of_unstored_state`](bug-index-has-value-of-unstored-state.md) An index had a value that the stored state did not give.
- [`index_queries_outgrow_memory`](bug-index-queries-outgrow-memory.md) Queries of an index outgrew a node's memory.
- [`init_takes_any_retention`](bug-init-takes-any-retention.md) `init` took a retention of a millisecond, or one that overflowed.
- [`interrupted_python_send_hangs`](bug-interrupted-python-send-hangs.md) An interrupted Python send made later ones hang.
- [`interrupted_python_send_passes_for_not_applied`](bug-interrupted-python-send-passes-for-not-applied.md) An interrupted Python send passed for not applied.
- [`interrupted_python_send_wakes_no_successor`](bug-interrupted-python-send-wakes-no-successor.md) An interrupted Python send woke no successor.
- [`interrupted_send_exits_as_refused`](bug-interrupted-send-exits-as-refused.md) An interrupted `send` exited as if refused.
- [`interruptions_slow_a_python_client`](bug-interruptions-slow-a-python-client.md) Interruptions slow a Python client.
- [`ip_comes_back_in_sixteen_bytes`](bug-ip-comes-back-in-sixteen-bytes.md) An address of four bytes came back in sixteen.
- [`join_costs_a_slow_node_its_lease`](bug-join-costs-a-slow-node-its-lease.md) Join costs a slow node its lease.
- [`joined_csv_swaps_columns`](bug-joined-csv-swaps-columns.md) Joined CSV files had their columns swapped.
- [`joined_csv_with_other_names_fills_wrong_fields`](bug-joined-csv-with-other-names-fills-wrong-fields.md) Joined csv with other names fills wrong fields.
- [`joined_sound_csv_files_are_misread`](bug-joined-sound-csv-files-are-misread.md) Joined CSV files that each import alone were misread.
- [`kept_turns_call_is_not_marked`](bug-kept-turns-call-is-not-marked.md) A kept turn's call was not marked as possibly having another key.
- [`kept_webhook_refuses_a_sound_event`](bug-kept-webhook-refuses-a-sound-event.md) A kept webhook called a sound event invalid after a deploy.
- [`keys_check_asks_one_node_for_all`](bug-keys-check-asks-one-node-for-all.md) `keys check` took one node's word for all.
- [`keys_check_trusts_a_stale_roster`](bug-keys-check-trusts-a-stale-roster.md) `keys check` took the list of nodes from one that was cut off.
- [`keys_new_needs_its_own_output`](bug-keys-new-needs-its-own-output.md) `keys new` failed if the settings named the files that it was to make.
- [`kill_after_move_ends_shard`](bug-kill-after-move-ends-shard.md) A power cut just after a move left a shard without a leader for good.
- [`kill_after_old_folders_condemns_the_keeper`](bug-kill-after-old-folders-condemns-the-keeper.md) A kill just after `recover --old-folders` condemned the keeper.
- [`kill_after_the_fix_holds_mended_code`](bug-kill-after-the-fix-holds-mended-code.md) A kill brought back the hold on code that had been mended.
- [`kill_parks_large_handler`](bug-kill-parks-large-handler.md) Two kills ended a sound handler that needs 160 MiB.
- [`killed_feed_command_keeps_erased_states`](bug-killed-feed-command-keeps-erased-states.md) A killed feed command left states in a hidden file.
- [`killed_feed_command_misses_an_erasure`](bug-killed-feed-command-misses-an-erasure.md) The feed command, killed in its first page, never told of an erasure.
- [`killed_sandbox_is_proof`](bug-killed-sandbox-is-proof.md) A kill of a sandbox counted as proof against the code in it.
- [`kills_bar_a_message`](bug-kills-bar-a-message.md) With no sandbox, three kills barred a sound message for an hour.
- [`kills_fail_a_sound_call`](bug-kills-fail-a-sound-call.md) Kills of sandboxes, or a restart after old crashes, failed a sound call.
- [`lagging_disk_in_every_quorum`](bug-lagging-disk-in-every-quorum.md) Actors wait over 15 s when one node is lost and every quorum needs a lagging disk.
- [`lagging_node_outlives_its_full_disk`](bug-lagging-node-outlives-its-full-disk.md) A node that lagged did not exit when its disk was full.
- [`lagging_replica_fills_its_disk`](bug-lagging-replica-fills-its-disk.md) In a full cluster, a node that catches up can fill its disk and exit.
- [`large_answer_never_crosses_a_slow_link`](bug-large-answer-never-crosses-a-slow-link.md) A large answer never crossed a slow link.
- [`large_calls_hold_up_another_service`](bug-large-calls-hold-up-another-service.md) Large calls hold up another service.
- [`large_calls_shut_out_all_clients`](bug-large-calls-shut-out-all-clients.md) Nine large calls got every send to their node refused.
- [`large_mail_is_resent_for_ever_on_a_narrow_link`](bug-large-mail-is-resent-for-ever-on-a-narrow-link.md) Large mail was sent again for ever on a narrow link.
- [`large_packets_never_reach_host`](bug-large-packets-never-reach-host.md) Large messages did not reach a host to which large packets were lost.
- [`large_packets_stall_shard`](bug-large-packets-stall-shard.md) A leader whose large packets were lost stopped its shard.
- [`large_replies_outgrow_memory`](bug-large-replies-outgrow-memory.md) Many large replies take a node past its memory.
- [`large_shard_is_never_rebuilt_on_a_slow_disk`](bug-large-shard-is-never-rebuilt-on-a-slow-disk.md) A large shard was never rebuilt on a slow disk.
- [`large_slow_actors`](bug-large-slow-actors.md) Sixteen large slow actors made others' timers late.
- [`large_state_cannot_be_read_by_clients`](bug-large-state-cannot-be-read-by-clients.md) No client could read a state that was slow to show.
- [`large_state_never_crosses_a_narrow_link`](bug-large-state-never-crosses-a-narrow-link.md) A replica with a large state was never rebuilt over a narrow link.
- [`large_timers_outgrow_memory`](bug-large-timers-outgrow-memory.md) Large timers that were due together took a node past its memory.
- [`large_write_on_narrow_links_stops_its_shard`](bug-large-write-on-narrow-links-stops-its-shard.md) Where all links are narrow, a large write stops its shard.
- [`large_write_waits_behind_small_ones`](bug-large-write-waits-behind-small-ones.md) A large write waits for as long as small ones keep compaction behind.
- [`last_byte_keeps_a_node_down`](bug-last-byte-keeps-a-node-down.md) A node whose disk is full to the last byte may not start.
- [`last_sync_is_told_to_nobody`](bug-last-sync-is-told-to-nobody.md) A leader's last write could be lost unseen.
- [`late_answers`](bug-late-answers.md) Under a crowd of handshakes, answers come after their time-out.
- [`late_check_drops_schemas`](bug-late-check-drops-schemas.md) The check of an index could drop a turn's schema.
- [`late_contact_drops_a_live_member`](bug-late-contact-drops-a-live-member.md) A live member left the view when news of it was late.
- [`late_delivery_blocks_mail_after_recovery`](bug-late-delivery-blocks-mail-after-recovery.md) After a forced recovery, one late delivery stopped a sender's mail for ever.
- [`late_failure_quotes_an_erased_state`](bug-late-failure-quotes-an-erased-state.md) A kept panic showed an erased state.
- [`late_joiner_shuts_out_restarted_founders`](bug-late-joiner-shuts-out-restarted-founders.md) A change of the table shuts out founders that restarted during init.
- [`late_panic_beside_busy_handlers_kills_for_ever`](bug-late-panic-beside-busy-handlers-kills-for-ever.md) A late panic beside busy handlers is never contained.
- [`late_trace_stops_sender`](bug-late-trace-stops-sender.md) A caller's transport could stop the Go client's sends to a host for good.
- [`later_convert_stops_reads_under_same_meaning`](bug-later-convert-stops-reads-under-same-meaning.md) With `SameMeaning`, a later `Convert` made old values unreadable.
- [`later_read_vouches_for_a_lost_position`](bug-later-read-vouches-for-a-lost-position.md) A later read vouches for a position that a recovery has lost.
- [`later_sends_pass_lost_ones`](bug-later-sends-pass-lost-ones.md) After a forced recovery, later sends passed the lost ones.
- [`later_timer_passes_a_chain_after_an_outage`](bug-later-timer-passes-a-chain-after-an-outage.md) After an outage, a later timer passes a chain of earlier ones.
- [`leader_elected_twice_in_one_term`](bug-leader-elected-twice-in-one-term.md) One node was elected twice in one term, and two logs forked.
- [`leader_that_cannot_apply_keeps_its_shard`](bug-leader-that-cannot-apply-keeps-its-shard.md) A leader that could not apply its log kept its shard.
- [`lease_outlasts_suspension`](bug-lease-outlasts-suspension.md) A suspended machine woke with its lease.
- [`lenient_unmarshaler_refuses_its_default`](bug-lenient-unmarshaler-refuses-its-default.md) A lenient unmarshaler's default was refused.
- [`library_line_hides_a_crashs_report`](bug-library-line-hides-a-crashs-report.md) A library's line hid a crash's report.
- [`library_struct_stops_the_upgrade`](bug-library-struct-stops-the-upgrade.md) A library's struct with a hidden field could not be stored in any way.
- [`light_caller_refused`](bug-light-caller-refused.md) Beside a flood of large turns, a light caller got 429.
- [`limited_token_sees_a_namesakes_reply`](bug-limited-token-sees-a-namesakes-reply.md) A limited token saw the reply to a message with a like name.
- [`limping_nodes_trade_a_shard`](bug-limping-nodes-trade-a-shard.md) Two nodes with slow links passed a shard back and forth.
- [`line_of_refused_rows_blocks_an_unrelated_swap`](bug-line-of-refused-rows-blocks-an-unrelated-swap.md) A line of refused rows kept an unrelated swap refused.
- [`link_test_races_with_a_dial`](bug-link-test-races-with-a-dial.md) A test of the Go client's links raced with a dial.
- [`link_that_drops_large_packets_starves_a_replica`](bug-link-that-drops-large-packets-starves-a-replica.md) A link that dropped large packets starved a replica.
- [`list_gives_up_at_once`](bug-list-gives-up-at-once.md) `keelhaul list` gave up at the first 503.
- [`list_of_losses_hides_skips`](bug-list-of-losses-hides-skips.md) The list of losses did not say which had been skipped.
- [`log_beyond_a_gap_is_not_replayed`](bug-log-beyond-a-gap-is-not-replayed.md) A recovery drops the turns that lie beyond a gap in a damaged disk's log.
- [`log_for_a_dead_node_fills_the_disks`](bug-log-for-a-dead-node-fills-the-disks.md) The log that was kept for a dead node filled the other disks.
- [`log_outgrows_a_tiny_disks_reserve`](bug-log-outgrows-a-tiny-disks-reserve.md) On a tiny disk the log outgrew the reserve.
- [`log_outgrows_segments`](bug-log-outgrows-segments.md) With a replica down, the log grew far past its limit.
- [`lone_call_waits_among_hung_ones`](bug-lone-call-waits-among-hung-ones.md) A lone call waits among calls that hang.
- [`lone_go_between_is_found_late`](bug-lone-go-between-is-found-late.md) A lone go-between among hundreds was found late.
- [`lone_message_fails_behind_a_proxy`](bug-lone-message-fails-behind-a-proxy.md) A Go message that went alone failed behind a proxy that decodes paths.
- [`lone_node_forgets_its_tail`](bug-lone-node-forgets-its-tail.md) A log that was cut short was accepted in silence.
- [`long_end_stops_its_handler_for_others`](bug-long-end-stops-its-handler-for-others.md) A long `End` stopped its handler for other actors.
- [`long_fraction_stops_every_node`](bug-long-fraction-stops-every-node.md) A long fraction ended every node.
- [`long_integer_ends_python_watches`](bug-long-integer-ends-python-watches.md) A long integer ended Python's watches.
- [`long_reply_passes`](bug-long-reply-passes.md) actortest passed a reply that a node refuses.
- [`long_result_passes`](bug-long-result-passes.md) `actortest` let a service's reply of over 1 MiB pass.
- [`long_test_fills_the_table_of_pointers`](bug-long-test-fills-the-table-of-pointers.md) A long test could crash the seeded runtime.
- [`long_text_is_never_found`](bug-long-text-is-never-found.md) A query for a long text was retried until its time-out.
- [`long_text_is_repaired_before_it_is_cut`](bug-long-text-is-repaired-before-it-is-cut.md) A long text was repaired whole before it was cut.
- [`long_value_under_an_index_stops_a_sink`](bug-long-value-under-an-index-stops-a-sink.md) One row that an index refused stopped every other.
- [`longest_timeout_never_ends_a_call`](bug-longest-timeout-never-ends-a-call.md) With the longest time-out, a call never ended.
- [`loss_forgotten_before_the_upgrade_repeats`](bug-loss-forgotten-before-the-upgrade-repeats.md) A loss that its sender forgot before the upgrade is applied, and stays listed.
- [`loss_listed_before_the_upgrade_is_applied_and_stays_listed`](bug-loss-listed-before-the-upgrade-is-applied-and-stays-listed.md) The repeat of a loss from before the upgrade was applied, and stayed listed.
- [`losses_released_before_the_upgrade_return`](bug-losses-released-before-the-upgrade-return.md) Losses released before the upgrade return.
- [`lost_mail_stays_listed_after_its_senders_loss`](bug-lost-mail-stays-listed-after-its-senders-loss.md) Mail that was listed as lost was also applied again.
- [`lost_revocation`](bug-lost-revocation.md) A revoked token came back.
- [`lost_rows_in_a_cascade_cycle_stay`](bug-lost-rows-in-a-cascade-cycle-stay.md) Lost rows in a cycle of cascades stay.
- [`lost_scan_miscounts_lost_mail`](bug-lost-scan-miscounts-lost-mail.md) Lost mail was miscounted after a recovery had lost an earlier scan.
- [`lost_tunnel_hides_a_reversal`](bug-lost-tunnel-hides-a-reversal.md) The search after a lost tunnel overlooked a link that had just been mended one way.
- [`lost_vote_counts`](bug-lost-vote-counts.md) A vote that a disk had lost still elected a leader.
- [`machine_with_most_nodes_stops_cluster`](bug-machine-with-most-nodes-stops-cluster.md) The loss of a machine with most of the nodes stops the cluster.
- [`made_up_key_changes_a_calls_key`](bug-made-up-key-changes-a-calls-key.md) An equal call gets another key if an actor with a made-up key leads to it.
- [`made_up_value_outgrows_memory`](bug-made-up-value-outgrows-memory.md) A made-up value took all the memory of an unchanged program.
- [`mail_counts_no_parked_on_a_silent_shard`](bug-mail-counts-no-parked-on-a-silent-shard.md) `keelhaul mail` counted nothing as parked on a silent shard.
- [`mail_list_omits_losses_while_it_scans`](bug-mail-list-omits-losses-while-it-scans.md) `keelhaul mail` left out losses while the scan went on.
- [`mail_listed_before_the_upgrade_repeats`](bug-mail-listed-before-the-upgrade-repeats.md) Mail that was listed at version 11 is applied twice at version 12.
- [`mail_traced_before_the_upgrade_is_lost_unlisted`](bug-mail-traced-before-the-upgrade-is-lost-unlisted.md) Mail that was traced before the upgrade was lost without a listing.
- [`mail_waits_behind_another_kind`](bug-mail-waits-behind-another-kind.md) Mail waited behind a backlog of another kind.
- [`manifest_forfeits_disk`](bug-manifest-forfeits-disk.md) Damage to the manifest forfeited a store whose tables were sound.
- [`many_calls_cannot_be_cancelled`](bug-many-calls-cannot-be-cancelled.md) A turn that cancelled many calls was too large at every try.
- [`many_erasures_stop_a_postgres_sink`](bug-many-erasures-stop-a-postgres-sink.md) Many erasures stopped a PostgreSQL sink.
- [`many_kills_hold_a_sound_provider`](bug-many-kills-hold-a-sound-provider.md) Many kills in a row had a sound provider held.
- [`many_refused_rows_stop_a_postgres_sink`](bug-many-refused-rows-stop-a-postgres-sink.md) Thousands of refused rows stopped a PostgreSQL sink.
- [`many_shards_outgrow_memory`](bug-many-shards-outgrow-memory.md) Thousands of shards took small nodes past their memory.
- [`many_slow_actors_hold_parked_retries`](bug-many-slow-actors-hold-parked-retries.md) Many slow actors kept other actors' messages parked.
- [`many_slow_failures_are_never_told`](bug-many-slow-failures-are-never-told.md) Many handlers that failed slowly hung their senders.
- [`many_swaps_stay_refused`](bug-many-swaps-stay-refused.md) A cycle of over 200 unique values stayed refused.
- [`many_timers_in_a_turn_overrun`](bug-many-timers-in-a-turn-overrun.md) A turn with many timers overran.
- [`marked_foreign_header_is_a_row`](bug-marked-foreign-header-is-a-row.md) Foreign headers that could be told from rows were not.
- [`marshaler_hides_an_omitted_move`](bug-marshaler-hides-an-omitted-move.md) A marshaler hides a move between two omitted fields.
- [`mended_disk_stays_unreadable`](bug-mended-disk-stays-unreadable.md) A disk that was mended stayed unreadable.
- [`message_of_two_types`](bug-message-of-two-types.md) A Go type that two actor types registered was sent under the wrong name.
- [`missed_split_is_not_replayed`](bug-missed-split-is-not-replayed.md) A recovery dropped the turns of a shard whose split the sound replica had missed.
- [`missing_half_counts_as_whole`](bug-missing-half-counts-as-whole.md) A voter with no replica counted as whole.
- [`misspelt_field_is_applied`](bug-misspelt-field-is-applied.md) A misspelt field got 200, and was applied as zero.
- [`misspelt_message_blocks_its_actor`](bug-misspelt-message-blocks-its-actor.md) A misspelt message blocked its actor.
- [`misspelt_rename_imports_zeros`](bug-misspelt-rename-imports-zeros.md) A misspelt --rename imported zeros.
- [`mistyped_subcommand_exits_0`](bug-mistyped-subcommand-exits-0.md) A mistyped subcommand exited with 0.
- [`mixed_builds`](bug-mixed-builds.md) Builds with different formats served together, and destroyed acknowledged state.
- [`mixed_burst_of_timers_stops_a_node`](bug-mixed-burst-of-timers-stops-a-node.md) A burst of quick and slow timers ends a node.
- [`most_clocks_ahead_fire_early`](bug-most-clocks-ahead-fire-early.md) Timers fire early when most clocks are ahead.
- [`most_disks_old`](bug-most-disks-old.md) A cluster served from disks that its own pages proved old.
- [`moved_offset_loses_records_at_restore`](bug-moved-offset-loses-records-at-restore.md) An offset that Kafka's tools had set kept a source from going back to a backup.
- [`moved_timer_mails_twice_after_recovery`](bug-moved-timer-mails-twice-after-recovery.md) A timer that had been moved sent its mail twice after a recovery.
- [`named_zero_stops_actors_at_the_upgrade`](bug-named-zero-stops-actors-at-the-upgrade.md) An enum whose 0 had been named "unspecified" stopped actors at the upgrade.
- [`namesake_blocks_admission`](bug-namesake-blocks-admission.md) A stray process blocked admissions, and two empty disks retired a true one.
- [`narrow_fetch_stops_other_shards`](bug-narrow-fetch-stops-other-shards.md) A large entry on a narrow link stopped other shards.
- [`narrow_link_fills_the_sound_disks`](bug-narrow-link-fills-the-sound-disks.md) One node's narrow link filled a sound node's disk.
- [`narrow_link_stops_a_postgres_sink`](bug-narrow-link-stops-a-postgres-sink.md) A sink never wrote a page that took over 5 s to reach PostgreSQL.
- [`narrow_links_hand_a_large_write_round_for_ever`](bug-narrow-links-hand-a-large-write-round-for-ever.md) Where all links were narrow, a large write moved its shard round for ever.
- [`needed_copy_is_throttled`](bug-needed-copy-is-throttled.md) Needed copy is throttled.
- [`never_restored_is_confirmed_too_soon`](bug-never-restored-is-confirmed-too-soon.md) `disks-never-restored` was confirmed before running nodes had saved it.
- [`new_command_cannot_go_back`](bug-new-command-cannot-go-back.md) The new command could not restore into the first release's nodes.
- [`new_message_name_loses_records_at_restore`](bug-new-message-name-loses-records-at-restore.md) A new kind of record kept a source from going back to a backup.
- [`new_pod_is_ready_without_replicas`](bug-new-pod-is-ready-without-replicas.md) A new node passed as caught up before it had been given any replica.
- [`node_command_gives_up_in_a_failover`](bug-node-command-gives-up-in-a-failover.md) Node command gives up in a failover.
- [`node_that_cannot_call_out_forwards_nothing`](bug-node-that-cannot-call-out-forwards-nothing.md) A node that could not call out forwarded nothing.
- [`node_that_cannot_call_out_keeps_its_mail`](bug-node-that-cannot-call-out-keeps-its-mail.md) A node that could not call out kept its shards, and their mail.
- [`node_that_missed_growth_waits_for_ever`](bug-node-that-missed-growth-waits-for-ever.md) A node that was down while the cluster grew waited for ever.
- [`node_vouches_for_any_site`](bug-node-vouches-for-any-site.md) A node can vouch for any site to whoever trusts ca.crt.
- [`not_yet_blocks_the_next_message`](bug-not-yet-blocks-the-next-message.md) An early message in doubt blocked the one that it waited for.
- [`null_in_embedded_or_omitted_struct_is_applied`](bug-null-in-embedded-or-omitted-struct-is-applied.md) A null in an embedded or omitted struct was applied as zero.
- [`old_addresses_fail_every_turn`](bug-old-addresses-fail-every-turn.md) After the upgrade, an unchanged program could add no address.
- [`old_client_reads_zero`](bug-old-client-reads-zero.md) An older Go client can still read 0 for a moved field.
- [`old_clients_watch_ends_at_the_upgrade`](bug-old-clients-watch-ends-at-the-upgrade.md) An old client's watch ended at the upgrade.
- [`old_command_backs_up_and_pays_twice`](bug-old-command-backs-up-and-pays-twice.md) An earlier release's command took a backup, and after its restore every customer paid twice.
- [`old_command_hides_a_warning`](bug-old-command-hides-a-warning.md) An earlier release's `recover` left out two of the plan's warnings.
- [`old_command_restores_and_pays_twice`](bug-old-command-restores-and-pays-twice.md) An earlier release's command restored a backup, and every customer paid twice.
- [`old_commands_backup_drops_the_schemas`](bug-old-commands-backup-drops-the-schemas.md) Old commands backup drops the schemas.
- [`old_copy_and_old_peer`](bug-old-copy-and-old-peer.md) On three nodes, an old copy passed on the word of a peer that had gone back too.
- [`old_copy_keeps_a_replica_behind`](bug-old-copy-keeps-a-replica-behind.md) A full node stays behind though its actors have been ended.
- [`old_copy_outvotes_running_peer`](bug-old-copy-outvotes-running-peer.md) With `disks-never-restored`, an old copy outvoted a running peer that knew better.
- [`old_disk_during_a_change`](bug-old-disk-during-a-change.md) An old disk lost a turn that was committed as its shard changed replicas.
- [`old_folder_of_a_founder_empties_its_shards`](bug-old-folder-of-a-founder-empties-its-shards.md) A founder's old folder made the cluster empty its shards.
- [`old_host_ends_actor_with_newer_items`](bug-old-host-ends-actor-with-newer-items.md) An old host ended an actor whose items it could not read.
- [`old_host_erases_an_empty_list`](bug-old-host-erases-an-empty-list.md) An old host erased an empty list.
- [`old_host_erases_an_enums_first_name`](bug-old-host-erases-an-enums-first-name.md) Viewers became admins when an enum was sorted.
- [`old_host_gives_question_an_empty_answer`](bug-old-host-gives-question-an-empty-answer.md) An old host gave a question an empty answer.
- [`old_host_ignores_if_state`](bug-old-host-ignores-if-state.md) In a mixed cluster, a send for actors with state revived erased ones.
- [`old_host_misreads_a_converted_value`](bug-old-host-misreads-a-converted-value.md) An old host read a value from after its conversion.
- [`old_host_pads_a_list_beside_a_cache`](bug-old-host-pads-a-list-beside-a-cache.md) An old host pads a list beside a cache.
- [`old_host_repeats_an_erased_reply`](bug-old-host-repeats-an-erased-reply.md) A replaced host gave a repeat a reply that had been erased.
- [`old_host_uses_up_a_calls_attempts`](bug-old-host-uses-up-a-calls-attempts.md) In a deploy, old hosts gave up calls that they had never made.
- [`old_keeper_lets_sends_pass_lost_ones`](bug-old-keeper-lets-sends-pass-lost-ones.md) After a forced recovery, a node of the last release let sends pass lost ones.
- [`old_letter_counts_again_with_own_ids`](bug-old-letter-counts-again-with-own-ids.md) After the step to own ids, a letter of 79a1140c counted again.
- [`old_node_confirms_what_is_not_so`](bug-old-node-confirms-what-is-not-so.md) The command took an old node's word for `set` and `vouch --all`.
- [`old_node_denies_a_new_feed`](bug-old-node-denies-a-new-feed.md) In a deploy, an old node denied the feed that the new ones had begun.
- [`old_node_is_given_newer_values`](bug-old-node-is-given-newer-values.md) An old node kept shards that it could not read, beside a new one that could.
- [`old_node_lists_beyond_the_prefix`](bug-old-node-lists-beyond-the-prefix.md) On an older node, a listing by prefix gave every actor.
- [`old_node_overwrites_newer_item`](bug-old-node-overwrites-newer-item.md) An old host overwrote an item that it could not read.
- [`old_node_with_a_set_aside_disk_gets_no_repairs`](bug-old-node-with-a-set-aside-disk-gets-no-repairs.md) In a mixed cluster, an old node with a set-aside store was given no repairs.
- [`old_outline_zeroes_a_moved_field`](bug-old-outline-zeroes-a-moved-field.md) A client that outlived two deploys read 0 for a moved field.
- [`old_padded_id_applies_twice`](bug-old-padded-id-applies-twice.md) An id that an earlier version saved with its padding was applied again without it.
- [`old_receipt_knows_64_bits`](bug-old-receipt-knows-64-bits.md) An old receipt takes a crafted body for a repeat.
- [`old_roster_lets_a_minority_commit`](bug-old-roster-lets-a-minority-commit.md) Two nodes of five committed, long after a cut.
- [`old_standby_makes_a_sink_demand_a_refill`](bug-old-standby-makes-a-sink-demand-a-refill.md) A rolling upgrade of connectors stopped a sound sink.
- [`old_value_is_misread`](bug-old-value-is-misread.md) An old value is misread after its type has changed.
- [`older_command_drops_the_dates_of_holds`](bug-older-command-drops-the-dates-of-holds.md) An older command dropped the dates of holds from a backup or a restore.
- [`older_newcomer_takes_a_seat`](bug-older-newcomer-takes-a-seat.md) A node of an older release was admitted just after the version rose.
- [`omitted_amount_with_other_go_fields_stops_reads`](bug-omitted-amount-with-other-go-fields-stops-reads.md) An omitted amount with other Go fields stopped a client's reads.
- [`omitted_enum_is_misread`](bug-omitted-enum-is-misread.md) An omitted enum is misread.
- [`omitted_new_field_hides_a_move`](bug-omitted-new-field-hides-a-move.md) A Go client read 0 for a field whose successor was omitted.
- [`omitted_zero_counts_as_given`](bug-omitted-zero-counts-as-given.md) An omitted 0 of version 11 counts as given.
- [`one_body_outgrows_memory`](bug-one-body-outgrows-memory.md) One body can decode to more than a node's `--memory`.
- [`one_broker_of_three_stops_a_sink`](bug-one-broker-of-three-stops-a-sink.md) One dead broker of three stopped a sink.
- [`one_brokers_power_cut_repeats_turns`](bug-one-brokers-power-cut-repeats-turns.md) One broker's power cut had a sink write turns twice.
- [`one_crash_holds_a_handler_with_scratch_memory`](bug-one-crash-holds-a-handler-with-scratch-memory.md) One crash held a busy handler that needs much memory for a moment.
- [`one_crash_puts_a_handler_in_single_file`](bug-one-crash-puts-a-handler-in-single-file.md) One crash puts a busy handler in single file.
- [`one_crash_slows_sound_reads_for_good`](bug-one-crash-slows-sound-reads-for-good.md) One crash slowed sound reads for good.
- [`one_cut_link_stops_a_repair`](bug-one-cut-link-stops-a-repair.md) One cut link stopped a repair, or a drain.
- [`one_failing_disk_fills_the_sound_ones`](bug-one-failing-disk-fills-the-sound-ones.md) One failing disk filled the sound ones.
- [`one_far_replica_outlasts_a_failover`](bug-one-far-replica-outlasts-a-failover.md) One far replica can make a failover outlast 15 s.
- [`one_hang_bars_message`](bug-one-hang-bars-message.md) One hang barred every other message with the same body.
- [`one_kill_saves_a_turn_without_the_nodes_data`](bug-one-kill-saves-a-turn-without-the-nodes-data.md) After one kill, a sandbox accepted what every node refuses.
- [`one_large_sequel_slows_later_calls`](bug-one-large-sequel-slows-later-calls.md) After one call with a large sequel, an actor's next calls left a few at a time.
- [`one_leaderless_partition_stops_a_restarted_source`](bug-one-leaderless-partition-stops-a-restarted-source.md) One partition without a leader stops a source that restarts.
- [`one_line_mutes_descriptor_two`](bug-one-line-mutes-descriptor-two.md) One line muted descriptor 2 for good.
- [`one_machine_stops_cluster`](bug-one-machine-stops-cluster.md) The loss of a machine with half of the nodes stops the cluster.
- [`one_parked_message_throttles_its_handler`](bug-one-parked-message-throttles-its-handler.md) One parked message held its handler to one call a second.
- [`one_rejection_slows_a_burst`](bug-one-rejection-slows-a-burst.md) One rejection slowed a burst.
- [`one_replica_alerts_for_ever`](bug-one-replica-alerts-for-ever.md) With one replica an alert never ended, and an upgrade never went on.
- [`one_replica_counts_no_shard_short`](bug-one-replica-counts-no-shard-short.md) A cluster with one replica counts no shard as short.
- [`one_sender_uses_up_the_room`](bug-one-sender-uses-up-the-room.md) One token or one handler can use up the room of all.
- [`one_token_fills_the_disk`](bug-one-token-fills-the-disk.md) One token could fill the disks, and the nodes exited.
- [`open_lists_go_stale`](bug-open-lists-go-stale.md) The console's lists went stale.
- [`open_page_keeps_erased_data`](bug-open-page-keeps-erased-data.md) An open console page kept an erased actor's data.
- [`openapi_misdescribes_fields`](bug-openapi-misdescribes-fields.md) /openapi.json described some fields wrongly.
- [`openapi_of_linked_types`](bug-openapi-of-linked-types.md) One request for /openapi.json could take all memory.
- [`options_file_forfeits_disk`](bug-options-file-forfeits-disk.md) One bit in a file with no data made a whole disk unreadable.
- [`overdue_timers_shut_out_an_actors_mailbox`](bug-overdue-timers-shut-out-an-actors-mailbox.md) An actor's overdue timers shut out its clients and its mail.
- [`overload_outlasts_heal`](bug-overload-outlasts-heal.md) On overwhelmed cores, a split costs far more than 15 s.
- [`overrun_before_a_crash_leaves_its_handler_trusted`](bug-overrun-before-a-crash-leaves-its-handler-trusted.md) A message that overran before it crashed left its handler trusted.
- [`overrun_job_is_written_twice`](bug-overrun-job-is-written-twice.md) Two goroutines wrote whether an overrun job was slow.
- [`oversized_send_stops_its_actor`](bug-oversized-send-stops-its-actor.md) A message over a limit held up its actor for good.
- [`own_ids_still_collide`](bug-own-ids-still-collide.md) Own ids were not given to every record.
- [`own_retry_is_called_a_duplicate`](bug-own-retry-is-called-a-duplicate.md) A Go call's own retry was called a duplicate.
- [`padded_bodies`](bug-padded-bodies.md) Spaces in bodies took a node past any --memory.
- [`padded_id_applies_twice`](bug-padded-id-applies-twice.md) An id that ended in a space was two ids.
- [`page_on_another_port_operates_the_cluster`](bug-page-on-another-port-operates-the-cluster.md) A page on another port could operate a node without keys.
- [`panic_after_run_prints_nothing`](bug-panic-after-run-prints-nothing.md) A program's panic after its node's end printed nothing.
- [`panic_logs_the_numbers_of_a_body`](bug-panic-logs-the-numbers-of-a-body.md) A panic logged the numbers of a message.
- [`parked_answer_loses_to_timeout`](bug-parked-answer-loses-to-timeout.md) An answer that came in time lost to its time-out.
- [`parked_crash_explains_away_a_late_panic`](bug-parked-crash-explains-away-a-late-panic.md) A parked crash was taken for the cause of another handler's late panic.
- [`parked_crashes_delay_sound_messages`](bug-parked-crashes-delay-sound-messages.md) Retries of parked crashes delay sound messages.
- [`parked_mail_is_listed_as_lost`](bug-parked-mail-is-listed-as-lost.md) Parked mail was listed as lost.
- [`parked_mail_is_resent_for_ever`](bug-parked-mail-is-resent-for-ever.md) Mail behind a parked message crossed the network again and again.
- [`parked_reads_are_unbounded`](bug-parked-reads-are-unbounded.md) Retries read parked messages outside the limit on reads.
- [`parked_retries_stop_actor`](bug-parked-retries-stop-actor.md) Retries of parked messages stopped their actor.
- [`parked_time_out_beats_its_answer`](bug-parked-time-out-beats-its-answer.md) In actortest a parked time-out took the place of its answer.
- [`parked_timers_come_back_in_any_order`](bug-parked-timers-come-back-in-any-order.md) After a fix was deployed, parked timers fired in any order.
- [`parked_timers_fill_every_disk`](bug-parked-timers-fill-every-disk.md) Parking filled every disk.
- [`partition_without_a_leader_stops_a_topic_sink`](bug-partition-without-a-leader-stops-a-topic-sink.md) A partition without a leader stopped a topic sink, or had it write a page twice.
- [`parts_start_apart`](bug-parts-start-apart.md) On a busy machine the parts of a benchmark started apart.
- [`pause_counts_towards_retention`](bug-pause-counts-towards-retention.md) A pause counted as time served, and history expired early.
- [`pause_fails_a_sound_handler`](bug-pause-fails-a-sound-handler.md) A pause made a handler of 10 ms overrun.
- [`pause_lets_a_held_repair_fill_disks`](bug-pause-lets-a-held-repair-fill-disks.md) A pause let a repair that was waiting for room fill the disks.
- [`paused_node_reorders_a_compacted_topic`](bug-paused-node-reorders-a-compacted-topic.md) A paused node applied a compacted topic's old record after the newest.
- [`peer_lobbies_outgrow_memory`](bug-peer-lobbies-outgrow-memory.md) Strangers on the ports between nodes held memory that no share has.
- [`plan_counts_on_unread_damage`](bug-plan-counts-on-unread-damage.md) A recovery counted on a survivor whose damage nothing had read.
- [`plan_hides_a_cut_log`](bug-plan-hides-a-cut-log.md) A recovery's plan said nothing of a log that ended in a bad block.
- [`plan_hides_an_unreadable_disk`](bug-plan-hides-an-unreadable-disk.md) A recovery's plan went without a disk that could not be read, and did not say so.
- [`plan_hides_replicas_behind_a_cut_log`](bug-plan-hides-replicas-behind-a-cut-log.md) A plan did not warn of replicas that lay beyond the damage in a log.
- [`port_closes_before_the_balancer_knows`](bug-port-closes-before-the-balancer-knows.md) Port closes before the balancer knows.
- [`power_cut_forgets_warning`](bug-power-cut-forgets-warning.md) A loss of power made a node forget which message is fatal.
- [`power_cut_while_a_node_joins`](bug-power-cut-while-a-node-joins.md) A power cut while a node was joining left the others waiting for an operator.
- [`probes_repeat_a_slow_number`](bug-probes-repeat-a-slow-number.md) The checks of a body read a slow number thousands of times.
- [`programs_flags_never_count_as_parsed`](bug-programs-flags-never-count-as-parsed.md) A program's flags never counted as parsed.
- [`promoted_replica_waits_in_silence`](bug-promoted-replica-waits-in-silence.md) A shard stopped for good, and every node said that it was ready.
- [`proxy_refusal_sticks_in_a_go_client`](bug-proxy-refusal-sticks-in-a-go-client.md) A proxy's limit on bodies stopped a Go client's messages.
- [`proxy_timeout_is_not_applied`](bug-proxy-timeout-is-not-applied.md) A proxy's time-out passed for "not applied".
- [`python_client_crosses_answers_after_103`](bug-python-client-crosses-answers-after-103.md) Python gave one request another's answer.
- [`python_error_hides_unknown`](bug-python-error-hides-unknown.md) A Python send raised a plain exception, and was applied later.
- [`python_fork_crosses_answers`](bug-python-fork-crosses-answers.md) After a fork, one Python process got the other's answers.
- [`python_keeps_to_a_slow_node`](bug-python-keeps-to-a-slow-node.md) A Python client kept to a node that was slow to reach.
- [`python_sends_freeze_under_gevent`](bug-python-sends-freeze-under-gevent.md) Python sends froze a process under gevent.
- [`python_sends_on_a_closed_connection`](bug-python-sends-on-a-closed-connection.md) Python sent on connections that had been closed.
- [`python_threads_overtake`](bug-python-threads-overtake.md) Python threads overtook each other on the way to one actor.
- [`queued_watch_ignores_its_signal`](bug-queued-watch-ignores-its-signal.md) A TypeScript watch in a crowd was slow to end at its signal.
- [`quiet_types_feed_gets_503_for_good`](bug-quiet-types-feed-gets-503-for-good.md) A quiet type's reader got 503 for good from a sound cluster.
- [`quiet_watch_ends_after_a_restore`](bug-quiet-watch-ends-after-a-restore.md) A quiet actor's watch ended in a cluster that had once been restored.
- [`quiet_watch_is_late`](bug-quiet-watch-is-late.md) A quiet watch's comment came after its time-out.
- [`quoted_null_is_applied_as_zero`](bug-quoted-null-is-applied-as-zero.md) "null" in a field with the option string was applied as zero.
- [`rare_rejections_starve_a_far_go_client`](bug-rare-rejections-starve-a-far-go-client.md) Rare rejections starved a far Go client.
- [`raw_json_counts_against_the_limit`](bug-raw-json-counts-against-the-limit.md) Indented raw JSON counted for more than it was.
- [`read_ahead_fails_turn`](bug-read-ahead-fails-turn.md) Reading ahead failed a turn on a row that it never asked for.
- [`read_that_leaves_a_crash_behind_kills_again`](bug-read-that-leaves-a-crash-behind-kills-again.md) A read that left a crash behind killed again.
- [`reads_are_stale_behind_a_cache`](bug-reads-are-stale-behind-a-cache.md) A cache served old reads.
- [`ready_node_takes_no_send`](bug-ready-node-takes-no-send.md) A ready node took no send.
- [`reboot_behind_a_cut_link_waits`](bug-reboot-behind-a-cut-link-waits.md) Reboots behind one cut link stopped the cluster.
- [`reboot_on_three_nodes`](bug-reboot-on-three-nodes.md) With one of three replicas down, a reboot of another stops the shard.
- [`rebuild_is_begun_again_for_ever`](bug-rebuild-is-begun-again-for-ever.md) A rebuild that had room enough was begun again for ever.
- [`rebuild_outgrows_its_leaders_room`](bug-rebuild-outgrows-its-leaders-room.md) A replica is not rebuilt while the writes during its copy outgrow the leader's room.
- [`rebuild_waits_at_a_full_disk`](bug-rebuild-waits-at-a-full-disk.md) A rebuild waited at a full disk, though other nodes had room.
- [`recover_fails_just_after_a_vouch`](bug-recover-fails-just-after-a-vouch.md) `recover --confirm` failed just after a vouch.
- [`recover_waits_for_an_unnamed_vouch`](bug-recover-waits-for-an-unnamed-vouch.md) `recover` waited for a vouch that it did not name.
- [`recovered_table_lacks_a_shard`](bug-recovered-table-lacks-a-shard.md) A node crashed when a recovered table lacked a shard that it was waiting for.
- [`recovered_table_reuses_a_number`](bug-recovered-table-reuses-a-number.md) A recovered table gave out a shard number that a lost one had given.
- [`recovery_brings_back_a_kept_erasures_data`](bug-recovery-brings-back-a-kept-erasures-data.md) Recovery brings back a kept erasures data.
- [`recovery_counts_a_provisional_seat`](bug-recovery-counts-a-provisional-seat.md) A recovery waited for ever for a directory that had no lease.
- [`recovery_during_a_restore`](bug-recovery-during-a-restore.md) A restore said "Restored" although a recovery had dropped its rows.
- [`recovery_forgets_pending_split`](bug-recovery-forgets-pending-split.md) After a recovery of the directory, half of a sound shard never answered.
- [`recovery_ignores_a_namesakes_disk`](bug-recovery-ignores-a-namesakes-disk.md) A recovery passed over the best disk in silence, if two nodes had one name.
- [`recovery_keeps_a_copy`](bug-recovery-keeps-a-copy.md) A forced recovery restarted shards from a copy that had run elsewhere.
- [`recovery_keeps_a_half_loaded_shard`](bug-recovery-keeps-a-half-loaded-shard.md) A recovery kept a half-loaded shard.
- [`recovery_keeps_uncommitted_turns`](bug-recovery-keeps-uncommitted-turns.md) A recovery kept turns that were never committed, and did not say so.
- [`recovery_prefers_a_copy`](bug-recovery-prefers-a-copy.md) A forced recovery still prefers a copy that is not known for one.
- [`recovery_seats_an_older_node`](bug-recovery-seats-an-older-node.md) A recovery gave a seat to a node that was too old.
- [`recovery_with_unheard_split`](bug-recovery-with-unheard-split.md) Half of a shard never answered after a forced recovery.
- [`redelivered_mail_pays_twice_after_recovery`](bug-redelivered-mail-pays-twice-after-recovery.md) After a forced recovery, mail that was delivered again made its calls under new keys.
- [`refill_keeps_a_removed_type`](bug-refill-keeps-a-removed-type.md) A refill keeps the data of a removed type.
- [`refill_keeps_an_erased_state`](bug-refill-keeps-an-erased-state.md) A refill keeps an erased actor's state.
- [`refill_needs_postgresql_13`](bug-refill-needs-postgresql-13.md) A refill needs PostgreSQL 13.
- [`refused_batches_are_not_counted`](bug-refused-batches-are-not-counted.md) Refused batches are not counted.
- [`refused_question_is_not_listed`](bug-refused-question-is-not-listed.md) A refused question was not listed.
- [`refused_row_revives_an_erased_actor`](bug-refused-row-revives-an-erased-actor.md) After a rollback of the connector, a refused row brought an erased actor back.
- [`refused_small_copy_stops_a_shard`](bug-refused-small-copy-stops-a-shard.md) A refused small copy stopped a shard.
- [`refused_starts_brick_the_disk`](bug-refused-starts-brick-the-disk.md) After 1,000 refused starts, a sound disk never opened.
- [`refused_state_keeps_an_erased_row`](bug-refused-state-keeps-an-erased-row.md) An erased actor kept its row in PostgreSQL if its next state was refused.
- [`refused_watches_of_one_actor_stop_sends`](bug-refused-watches-of-one-actor-stop-sends.md) Refused watches of one actor stopped a client's sends.
- [`refused_watches_stop_a_clients_sends`](bug-refused-watches-stop-a-clients-sends.md) Refused watches stopped a client's sends.
- [`reimport_after_the_upgrade_counts_twice`](bug-reimport-after-the-upgrade-counts-twice.md) An import that was run again after the upgrade counted a row twice.
- [`rejected_messages_stall_a_go_clients_line`](bug-rejected-messages-stall-a-go-clients-line.md) Each rejected message stalled a Go client's line.
- [`rejecting_cut_has_no_detour`](bug-rejecting-cut-has-no-detour.md) A link that rejected packets was not routed round.
- [`rejections_of_many_actors_stall_a_go_client`](bug-rejections-of-many-actors-stall-a-go-client.md) Rejections at many actors stalled a Go client.
- [`relay_takes_the_head_of_a_report`](bug-relay-takes-the-head-of-a-report.md) On busy cores, a crash's report lost its head, and values reached the log.
- [`release_leaves_a_revived_doubt`](bug-release-leaves-a-revived-doubt.md) No release frees doubtful mail that its receiver's recovery has parked again.
- [`release_leaves_mail_behind_a_gap`](bug-release-leaves-mail-behind-a-gap.md) A release leaves mail parked behind a gap, if its sender was recovered since.
- [`release_leaves_mail_parked_after_a_second_recovery`](bug-release-leaves-mail-parked-after-a-second-recovery.md) A release left mail parked after its sender's second recovery.
- [`release_leaves_revived_news_parked`](bug-release-leaves-revived-news-parked.md) No release freed news that its receiver's recovery had parked again.
- [`release_overrules_a_lost_verdict_behind_a_gap`](bug-release-overrules-a-lost-verdict-behind-a-gap.md) A release overrules a lost verdict on mail behind a gap.
- [`released_losses_hide_later_ones`](bug-released-losses-hide-later-ones.md) Released losses hid later ones.
- [`released_losses_return_with_a_lagging_replica`](bug-released-losses-return-with-a-lagging-replica.md) Released losses are listed again if a recovery keeps a replica that missed the release.
- [`releases_with_one_schema_are_confused`](bug-releases-with-one-schema-are-confused.md) Two releases with one schema are taken for each other.
- [`remade_table_gets_no_copy`](bug-remade-table-gets-no-copy.md) A table that was dropped and made again got no copy.
- [`remade_topic_gets_no_copy`](bug-remade-topic-gets-no-copy.md) A topic that was made again under an idle sink got no copy.
- [`remnant_lost_in_power_cut`](bug-remnant-lost-in-power-cut.md) A power cut after a snapshot orphaned the rows of a missed split.
- [`removal_of_the_only_go_between_stops_all`](bug-removal-of-the-only-go-between-stops-all.md) The only go-between could be removed.
- [`removal_passes_for_a_rollback`](bug-removal-passes-for-a-rollback.md) A release that removes a field or a message passes for a rollback.
- [`removal_trusts_a_stale_table`](bug-removal-trusts-a-stale-table.md) A removal went by a table that had missed a move.
- [`remove_trusts_a_node_that_just_died`](bug-remove-trusts-a-node-that-just-died.md) A removal trusted a node that had just died.
- [`removed_node_cannot_be_keeper`](bug-removed-node-cannot-be-keeper.md) A recovery started a shard empty, though a running node had it.
- [`removed_node_counts_as_a_go_between`](bug-removed-node-counts-as-a-go-between.md) A removed node passed for a go-between.
- [`removed_replica_blocks_election`](bug-removed-replica-blocks-election.md) No leader was elected just after a replica's removal.
- [`renamed_schema_stops_a_guarded_sink`](bug-renamed-schema-stops-a-guarded-sink.md) A renamed schema stops a guarded sink.
- [`renumbered_enum_changes_a_clients_message`](bug-renumbered-enum-changes-a-clients-message.md) A renumbered enum changes a client's message.
- [`repair_fills_a_zones_other_disk`](bug-repair-fills-a-zones-other-disk.md) One node's death filled the other disk of its zone.
- [`repeat_behind_the_head_says_not_applied`](bug-repeat-behind-the-head-says-not-applied.md) A repeat of a message in doubt was told "not applied".
- [`repeat_of_a_hung_copy_is_unverified`](bug-repeat-of-a-hung-copy-is-unverified.md) A true repeat gets `id_unverified` while an earlier run of it hangs.
- [`repeat_overtakes_a_skip`](bug-repeat-overtakes-a-skip.md) A true repeat that came just after a skip was dropped.
- [`repeatable_read_stops_a_postgres_sink`](bug-repeatable-read-stops-a-postgres-sink.md) Under repeatable read, a sink of several parts stopped and asked for a refill.
- [`repeated_bad_record_stops_a_source`](bug-repeated-bad-record-stops-a-source.md) One bad event that came twice stopped a source for good.
- [`repeated_webhook_says_not_applied`](bug-repeated-webhook-says-not-applied.md) A repeated webhook said "not applied" of an applied message.
- [`repeating_timer_kills`](bug-repeating-timer-kills.md) One repeating timer killed nodes for ever.
- [`replaced_machine_ousts_its_successor`](bug-replaced-machine-ousts-its-successor.md) A machine that had been replaced took the seat back when its successor restarted.
- [`replaced_machine_outwaits_its_successor`](bug-replaced-machine-outwaits-its-successor.md) A machine that was replaced takes the seat if its successor stays away.
- [`replaced_pods_are_slow_to_meet`](bug-replaced-pods-are-slow-to-meet.md) Replaced pods were slow to meet.
- [`replay_counts_a_twice_dead_record_twice`](bug-replay-counts-a-twice-dead-record-twice.md) After a restore, a record counted twice if it was too early first and refused later.
- [`replay_drops_restored_rows`](bug-replay-drops-restored-rows.md) A recovery's replay dropped the rows of a restore.
- [`replayed_erasure_pays_twice`](bug-replayed-erasure-pays-twice.md) A replayed erasure pays twice.
- [`reserves_of_many_services_outgrow_memory`](bug-reserves-of-many-services-outgrow-memory.md) The reserves of many services outgrow a node's memory.
- [`respelled_webhook_repeat_is_told_not_applied`](bug-respelled-webhook-repeat-is-told-not-applied.md) A webhook's repeat in another spelling was told "not applied".
- [`restart_behind_one_cut_link_waits`](bug-restart-behind-one-cut-link-waits.md) A restart behind one cut link waited for the heal.
- [`restart_during_init_needs_forced_recovery`](bug-restart-during-init-needs-forced-recovery.md) A new cluster never serves if most founders restart during `init`.
- [`restart_forgets_large_flushes`](bug-restart-forgets-large-flushes.md) A restart forgot which flushes held large rows.
- [`restart_on_a_bare_majority`](bug-restart-on-a-bare-majority.md) A restart on the larger side of a cut stopped that side.
- [`restart_waits_for_a_distant_peer`](bug-restart-waits-for-a-distant-peer.md) A restart waited for a peer that was two nodes away.
- [`restore_again_believes_an_empty_node`](bug-restore-again-believes-an-empty-node.md) A restore that was run again believed an empty node.
- [`restore_again_ignores_tokens_above`](bug-restore-again-ignores-tokens-above.md) A restore that was run again dropped its flags.
- [`restore_again_still_waits_for_its_first_url`](bug-restore-again-still-waits-for-its-first-url.md) A restore waited for its dead first node if the others came up late.
- [`restore_again_waits_for_its_first_url`](bug-restore-again-waits-for-its-first-url.md) An interrupted restore could not go on while its first node was dead.
- [`restore_counts_held_time_against_deadlines`](bug-restore-counts-held-time-against-deadlines.md) A restore counted an earlier hold against deadlines.
- [`restore_fills_small_disks`](bug-restore-fills-small-disks.md) A restore onto disks that were too small ended their nodes.
- [`restore_forgets_a_fold`](bug-restore-forgets-a-fold.md) A backup of version 11 can be restored under a release from before a fold.
- [`restore_lists_released_mail_as_lost`](bug-restore-lists-released-mail-as-lost.md) A restore listed released losses again.
- [`restore_mixes_two_backups_of_one_id`](bug-restore-mixes-two-backups-of-one-id.md) A restore mixed two backups that had one id.
- [`restore_never_crosses_a_slow_link`](bug-restore-never-crosses-a-slow-link.md) A restore never crossed a slow link.
- [`restore_refuses_large_states_that_fit`](bug-restore-refuses-large-states-that-fit.md) Restore refuses large states that fit.
- [`restore_restores_nothing`](bug-restore-restores-nothing.md) `restore` said "Restored" when it had done nothing.
- [`restore_unmarks_a_kept_turns_call`](bug-restore-unmarks-a-kept-turns-call.md) A restore took the mark off a call that a recovery had kept.
- [`restored_machine_votes`](bug-restored-machine-votes.md) A reverted machine voted although its hypervisor had told it.
- [`resume_after_a_new_cluster_skips_records`](bug-resume-after-a-new-cluster-skips-records.md) `resume` by a time skipped records if the source had fed a new cluster.
- [`resume_by_a_later_backup_skips_lost_records`](bug-resume-by-a-later-backup-skips-lost-records.md) `resume` with a later backup's time skipped lost records.
- [`resume_by_the_old_clusters_backup_skips_records`](bug-resume-by-the-old-clusters-backup-skips-records.md) `resume` by the time of the old cluster's backup skipped records.
- [`resume_loses_a_backfill`](bug-resume-loses-a-backfill.md) `resume` left out the records of a backfill.
- [`retaken_rotation_skips_every_check`](bug-retaken-rotation-skips-every-check.md) A rotation checked nothing when it took step 1 again.
- [`retired_convert_hides_the_next_one`](bug-retired-convert-hides-the-next-one.md) A retired conversion got the next one refused.
- [`retired_rows_block_recovery`](bug-retired-rows-block-recovery.md) The rows of retired disks could stop a recovery of the directory.
- [`retired_rows_outgrow_memory`](bug-retired-rows-outgrow-memory.md) The rows of retired disks are outside every budget.
- [`retried_letter_counts_twice_in_another_source`](bug-retried-letter-counts-twice-in-another-source.md) A retried dead letter counted twice in another source.
- [`retried_news_pays_a_lost_call_again`](bug-retried-news-pays-a-lost-call-again.md) A retry of mail that only awaited a release paid a lost call again.
- [`retried_refusal_counts_twice_after_restore`](bug-retried-refusal-counts-twice-after-restore.md) A refused record that had been put back counted twice after a restore.
- [`retry_behind_a_gap_parks_mail_anew`](bug-retry-behind-a-gap-parks-mail-anew.md) A retry behind a gap parked mail anew, under another doubt.
- [`retry_of_alike_mail_pays_a_lost_call_again`](bug-retry-of-alike-mail-pays-a-lost-call-again.md) A retry of mail that was only like listed mail paid a lost call again.
- [`retry_of_parked_call_stops_its_actor`](bug-retry-of-parked-call-stops-its-actor.md) The retry of a parked call stopped its actor.
- [`retry_of_retired_message_says_not_applied`](bug-retry-of-retired-message-says-not-applied.md) The retry of an applied message got 404 after a release.
- [`returned_node_replays_large_states`](bug-returned-node-replays-large-states.md) A shard waited while a returned node replayed turns on large states.
- [`returned_shard_leaves_again`](bug-returned-shard-leaves-again.md) A shard that was given back left again 3 s later.
- [`returned_shard_stays`](bug-returned-shard-stays.md) A shard that was given back stayed on a node that had become much busier.
- [`returning_node_deletes_last_copy`](bug-returning-node-deletes-last-copy.md) A node that came back deleted the last copy of a shard.
- [`returning_removed_node_is_misdiagnosed`](bug-returning-removed-node-is-misdiagnosed.md) Returning removed node is misdiagnosed.
- [`retyped_decimal_says_id_reused`](bug-retyped-decimal-says-id-reused.md) A redelivery got id_reused after a decimal was retyped.
- [`retyped_word_passes_every_check`](bug-retyped-word-passes-every-check.md) A retyped word passed every check.
- [`reused_address_takes_sends`](bug-reused-address-takes-sends.md) Another cluster at an old address acknowledged a client's sends.
- [`reverted_after_it_was_heard`](bug-reverted-after-it-was-heard.md) A reverted machine voted beside a peer that had heard from it since.
- [`revived_retry_behind_a_gap_gets_new_keys`](bug-revived-retry-behind-a-gap-gets-new-keys.md) The retry of revived mail behind a gap gives its call a new key.
- [`revoke_leaves_a_second_entry`](bug-revoke-leaves-a-second-entry.md) A revoked token went on working if the file had it twice.
- [`revoked_connections`](bug-revoked-connections.md) A revoked token kept all of a node's connections.
- [`revoked_watcher`](bug-revoked-watcher.md) A revoked token saw turns for 22 s more.
- [`rewrite_runs_out_of_room`](bug-rewrite-runs-out-of-room.md) A rewrite used up a full disk's last room before it freed any.
- [`rewritten_path_reaches_another_actor`](bug-rewritten-path-reaches-another-actor.md) A proxy that tidied paths led requests to another actor.
- [`rival_life_passes_by_chance`](bug-rival-life-passes-by-chance.md) Chance decided whether an old copy was caught.
- [`rolling_id_change_buries_sound_records`](bug-rolling-id-change-buries-sound-records.md) A deploy that moved a message's id made dead letters of sound records.
- [`rolling_update_outruns_a_rebuild`](bug-rolling-update-outruns-a-rebuild.md) A rolling update outran a rebuild.
- [`rotation_through_an_old_node_asks_for_no_gone`](bug-rotation-through-an-old-node-asks-for-no-gone.md) A rotation took an old node's silence for "nothing was given up".
- [`rotation_with_hosts_cuts_off_old_nodes_clients`](bug-rotation-with-hosts-cuts-off-old-nodes-clients.md) A rotation with --hosts cut off the clients of earlier nodes.
- [`rows_below_a_bad_header_are_sent`](bug-rows-below-a-bad-header-are-sent.md) The rows below a foreign header that read as a bad line were sent.
- [`rows_pile_up_while_compactions_are_put_off`](bug-rows-pile-up-while-compactions-are-put-off.md) Rows piled up while compactions were put off, and a full disk never freed them.
- [`runaway_mail_fills_disks`](bug-runaway-mail-fills-disks.md) Mail that multiplied filled the disks, and the nodes exited.
- [`running_clients_are_cut_off_by_key_rotation`](bug-running-clients-are-cut-off-by-key-rotation.md) A rotation of the keys cut off running clients.
- [`running_copy_diverges`](bug-running-copy-diverges.md) A running copy went on among the originals with another history.
- [`running_copy_outruns_its_original`](bug-running-copy-outruns-its-original.md) A copy that had outrun its original went on among the originals.
- [`running_node_is_never_checked`](bug-running-node-is-never-checked.md) A machine that was reverted with its memory voted at once.
- [`sabotage_survives_by_chance`](bug-sabotage-survives-by-chance.md) A broken safeguard could survive its test by chance, and fail CI.
- [`salvage_drops_surviving_turns`](bug-salvage-drops-surviving-turns.md) A recovery dropped turns that a damaged disk still had.
- [`salvage_keeps_actors_without_their_schema`](bug-salvage-keeps-actors-without-their-schema.md) A salvage kept new actors whose values had lost their schema.
- [`salvage_revives_states_without_ids`](bug-salvage-revives-states-without-ids.md) A salvage revived states without their ids.
- [`sandbox_holds_actor`](bug-sandbox-holds-actor.md) An overrun in the sandbox held its actor for 94 s.
- [`sandbox_refusal_is_final`](bug-sandbox-refusal-is-final.md) A refusal in a sandbox was saved as the message's turn.
- [`sandbox_retries_hold_actor`](bug-sandbox-retries-hold-actor.md) Retries of mail that was too large held an actor in the sandbox.
- [`scan_for_losses_deadlocks_a_node`](bug-scan-for-losses-deadlocks-a-node.md) The scan for losses deadlocked a node.
- [`scan_pays_between_many_items`](bug-scan-pays-between-many-items.md) A scan paid for deleted items between many that stayed.
- [`scan_pays_for_deleted_items`](bug-scan-pays-for-deleted-items.md) A scan paid for deleted items.
- [`scans_outgrow_memory`](bug-scans-outgrow-memory.md) A dozen scans took a node to twice its memory.
- [`schema_check_skips_sealed_values`](bug-schema-check-skips-sealed-values.md) The check of a rollback called safe what it had not read.
- [`second_bad_block_empties_actors`](bug-second-bad-block-empties-actors.md) A recovery lost more than its plan said.
- [`second_bad_link_is_never_counted`](bug-second-bad-link-is-never-counted.md) A second link that dropped large packets was found late, or never.
- [`second_node_dies_as_it_joins`](bug-second-node-dies-as-it-joins.md) A cluster of one stops if its second node dies as it joins.
- [`second_plan_tells_of_a_split`](bug-second-plan-tells-of-a-split.md) A second plan said that a shard loses all since a split, where it lost nothing.
- [`second_recovery_forgets_a_skip`](bug-second-recovery-forgets-a-skip.md) Second recovery forgets a skip.
- [`second_recovery_hides_lost_mail`](bug-second-recovery-hides-lost-mail.md) A sender's recovery hid its receiver's later losses.
- [`second_vouch_is_convicted`](bug-second-vouch-is-convicted.md) A returning node convicts disks that were vouched for a second time.
- [`seized_child_fails_bystander`](bug-seized-child-fails-bystander.md) A sound call failed beside one that was overflowing its stack.
- [`send_all_revives_erased_actors`](bug-send-all-revives-erased-actors.md) send-all gave erased and ended actors a state again.
- [`send_dies_of_a_closed_pipe`](bug-send-dies-of-a-closed-pipe.md) `keelhaul send` died of a closed pipe, and named no id.
- [`send_overtakes_an_earlier_webhook`](bug-send-overtakes-an-earlier-webhook.md) A send overtook an earlier webhook's message.
- [`send_passes_its_proxy_by`](bug-send-passes-its-proxy-by.md) `keelhaul send` and `get` passed the proxy by.
- [`send_waits_for_input_after_a_signal`](bug-send-waits-for-input-after-a-signal.md) Send went on waiting for its input after a signal.
- [`sequel_runs_the_wrong_method`](bug-sequel-runs-the-wrong-method.md) A message that was its own sequel called a service without end.
- [`serve_takes_the_programs_own_flag`](bug-serve-takes-the-programs-own-flag.md) `serve` took a program's own flag.
- [`set_aside_disk_leaves_no_room_to_rebuild`](bug-set-aside-disk-leaves-no-room-to-rebuild.md) A disk that was set aside leaves no room for its rebuild.
- [`settings_are_misread`](bug-settings-are-misread.md) Settings as people type them were taken for something else.
- [`settle_trusts_a_bare_success`](bug-settle-trusts-a-bare-success.md) `settle` trusts a bare success.
- [`settled_copy_is_applied_after_ids_expire`](bug-settled-copy-is-applied-after-ids-expire.md) A copy that had been settled was applied when its actor's ids expired.
- [`settles_outlasts_its_caller`](bug-settles-outlasts-its-caller.md) A call that was given up went on waiting for a sandbox to settle.
- [`shared_work_with_another_body_repeats`](bug-shared-work-with-another-body-repeats.md) Work that comes again under another root, and with another body, is applied twice.
- [`short_digests`](bug-short-digests.md) Two messages whose hashes began alike were taken for one.
- [`short_number_stops_every_node`](bug-short-number-stops-every-node.md) A batch of 6 kB ended every node.
- [`short_pause_on_slow_disks_starts_a_duel`](bug-short-pause-on-slow-disks-starts-a-duel.md) On slow disks, a short pause cost more than a kill.
- [`short_retention_keeps_a_sequels_body`](bug-short-retention-keeps-a-sequels-body.md) A large sequel's body stayed in the files beyond its type's retention.
- [`short_retention_keeps_reasons`](bug-short-retention-keeps-reasons.md) A refusal's reason outlived its type's retention.
- [`silence_passes_for_a_narrow_link`](bug-silence-passes-for-a-narrow-link.md) After a long silence, a large message waited long past the heal.
- [`silent_proxy_delays_sends`](bug-silent-proxy-delays-sends.md) A proxy that closes in silence delays a far Go client's sends.
- [`silent_voter_commits_a_split`](bug-silent-voter-commits-a-split.md) A silent voter committed a split that the recovered table had not ordered.
- [`simulator_takes_an_old_roster_for_whole`](bug-simulator-takes-an-old-roster-for-whole.md) The simulator blamed a node for giving up a disk that it had emptied itself.
- [`sink_keeps_states_from_before_a_migrate`](bug-sink-keeps-states-from-before-a-migrate.md) A sink keeps states from before a `Migrate`.
- [`sink_keeps_the_form_of_a_migrate_taken_back`](bug-sink-keeps-the-form-of-a-migrate-taken-back.md) A sink keeps the form of a `Migrate` that was taken back.
- [`sink_parts_deadlock_over_swaps`](bug-sink-parts-deadlock-over-swaps.md) Parts of a PostgreSQL sink deadlock while actors swap unique values.
- [`sinks_leave_out_an_empty_state`](bug-sinks-leave-out-an-empty-state.md) Topics and webhooks got no state where the feed had an empty one.
- [`skip_at_a_once_erased_actor_is_untraced`](bug-skip-at-a-once-erased-actor-is-untraced.md) A skip at an actor that was once erased lost its trace.
- [`skip_drops_the_later_beats`](bug-skip-drops-the-later-beats.md) To skip one parked beat dropped all that had come due since.
- [`skip_of_alike_mail_drops_the_true_repeat`](bug-skip-of-alike-mail-drops-the-true-repeat.md) A skip of new mail that was like listed mail let the true repeat be dropped too.
- [`skip_of_revived_mail_is_not_noted`](bug-skip-of-revived-mail-is-not-noted.md) A release applied revived mail that an operator had skipped.
- [`skip_on_parked_ends_a_call_unannounced`](bug-skip-on-parked-ends-a-call-unannounced.md) Skip on the Parked page ended a call unannounced, and dropped its sequel.
- [`skipped_repeat_is_listed_as_lost`](bug-skipped-repeat-is-listed-as-lost.md) A skipped repeat was listed as plainly lost.
- [`slow_actor_holds_call_slots`](bug-slow-actor-holds-call-slots.md) One slow actor held all of a service's slots.
- [`slow_actor_holds_others_parked_timers`](bug-slow-actor-holds-others-parked-timers.md) A slow actor kept other actors' messages parked.
- [`slow_answer_hides_clock_error`](bug-slow-answer-hides-clock-error.md) A slow answer hid a clock that was ahead, and timers fired early.
- [`slow_answers_move_now`](bug-slow-answers-move-now.md) Slow answers hide a wrong clock from a turn.
- [`slow_backup_overwrites_a_newer_one`](bug-slow-backup-overwrites-a-newer-one.md) A slow backup replaced a newer one in the same place.
- [`slow_bodies_keep_out_batches`](bug-slow-bodies-keep-out-batches.md) One token's slow bodies kept out other tokens' large batches.
- [`slow_catch_up_outlasts_a_failover`](bug-slow-catch-up-outlasts-a-failover.md) A node that fails while a very slow one catches up stops shards for over 15 s.
- [`slow_commit_swaps_two_timers`](bug-slow-commit-swaps-two-timers.md) A timer passed an earlier one whose turn was not yet committed.
- [`slow_commits_outlast_a_go_clients_attempts`](bug-slow-commits-outlast-a-go-clients-attempts.md) Slow commits outlast a Go client's attempts.
- [`slow_deaths_warn_nobody`](bug-slow-deaths-warn-nobody.md) A message that killed slowly took node after node.
- [`slow_disk_gets_its_snapshot_again`](bug-slow-disk-gets-its-snapshot-again.md) A very slow disk got its snapshot again and again.
- [`slow_disk_outlasts_a_failover`](bug-slow-disk-outlasts-a-failover.md) One slow disk made a failover take half a minute.
- [`slow_failure_blocks_small_clients`](bug-slow-failure-blocks-small-clients.md) One slow failure stopped a Python or TypeScript client's sends to an actor.
- [`slow_failure_is_never_told`](bug-slow-failure-is-never-told.md) A handler that failed slowly hung its sender.
- [`slow_follower_fetches_for_ever`](bug-slow-follower-fetches-for-ever.md) An emptied node on a slow disk was never rebuilt under load.
- [`slow_host_sheds_nothing`](bug-slow-host-sheds-nothing.md) Beside busy peers, a slow node shed no hosting.
- [`slow_learner_is_never_promoted`](bug-slow-learner-is-never-promoted.md) A learner on a slow disk was never promoted.
- [`slow_link_is_not_gone_round`](bug-slow-link-is-not-gone-round.md) A slow link was worse than a cut one.
- [`slow_links_stop_shards`](bug-slow-links-stop-shards.md) On a slow network no failover ended.
- [`slow_reading_refuses_every_plan`](bug-slow-reading-refuses-every-plan.md) An operator who waited never got a plan.
- [`slow_receiver_stops_other_repairs`](bug-slow-receiver-stops-other-repairs.md) One slow receiver stopped the repair of other shards.
- [`slow_sandbox_proves_nothing`](bug-slow-sandbox-proves-nothing.md) A deadly handler returned to the node, because its sandbox was too slow to crash.
- [`slow_services_hold_up_a_quick_one`](bug-slow-services-hold-up-a-quick-one.md) Slow services' large calls kept an idle service's call from leaving.
- [`slow_setup_renews_a_probation_for_ever`](bug-slow-setup-renews-a-probation-for-ever.md) A slow set-up renewed a sound handler's probation for ever.
- [`slow_setup_stalls_a_handler_after_two_kills`](bug-slow-setup-stalls-a-handler-after-two-kills.md) After two kills, a busy handler waited for a sandbox to start.
- [`slow_start_lets_a_handler_kill_for_ever`](bug-slow-start-lets-a-handler-kill-for-ever.md) In a program that was slow to start, a handler killed nodes for ever.
- [`slow_uplink_sends_for_ever`](bug-slow-uplink-sends-for-ever.md) On a narrow link, every attempt was cut off before its end.
- [`slow_views_outgrow_memory`](bug-slow-views-outgrow-memory.md) Slow reads of binary states can all overdraw the workspace at once.
- [`slow_vote_is_thrown_away`](bug-slow-vote-is-thrown-away.md) Elections threw away the one vote that they needed, again and again.
- [`small_body_with_vast_exponent_stops_nodes`](bug-small-body-with-vast-exponent-stops-nodes.md) A body of 24 bytes took a node past its memory.
- [`small_calls_wait_behind_large_ones`](bug-small-calls-wait-behind-large-ones.md) Small calls waited behind large ones, though their service had slots free.
- [`small_clients_never_get_past_a_backlog`](bug-small-clients-never-get-past-a-backlog.md) The Python and TypeScript clients never got past an actor's backlog.
- [`small_disk_never_merges_again`](bug-small-disk-never-merges-again.md) A disk that was small for its memory never merged again.
- [`small_tables_are_synced_in_turn`](bug-small-tables-are-synced-in-turn.md) A slow disk stopped all its replicas for half a minute after each snapshot.
- [`snapshot_during_a_cut`](bug-snapshot-during-a-cut.md) An old copy of a disk voted while its one witness was cut off.
- [`snapshot_ends_doubt`](bug-snapshot-ends-doubt.md) A snapshot ended a replica's doubt.
- [`snapshot_fills_a_disk`](bug-snapshot-fills-a-disk.md) A lagging voter's snapshot could fill a disk that had room for its shard.
- [`sole_receivers_share_a_scope`](bug-sole-receivers-share-a-scope.md) After a forced recovery, the calls of two actors had one key.
- [`sound_csv_row_is_taken_for_a_seam`](bug-sound-csv-row-is-taken-for-a-seam.md) Sound csv row is taken for a seam.
- [`sound_recovery_demands_overwrite`](bug-sound-recovery-demands-overwrite.md) A sound recovery demands `--overwrite`.
- [`sound_settings_are_refused`](bug-sound-settings-are-refused.md) Stricter settings refused sound ones.
- [`source_stays_with_a_cut_off_broker`](bug-source-stays-with-a-cut-off-broker.md) A source went on fetching from a leader that had been replaced.
- [`sources_in_two_files_give_one_id`](bug-sources-in-two-files-give-one-id.md) Sources in two files can give one actor one id.
- [`spare_go_between_is_never_tried_again`](bug-spare-go-between-is-never-tried-again.md) A spare go-between counted after it had lost its link.
- [`split_after_a_vouch_forks`](bug-split-after-a-vouch-forks.md) A shard that split after a vouch forked on the node that returned.
- [`split_changes_host_four_times`](bug-split-changes-host-four-times.md) A stranded shard changed its host four times.
- [`split_strands_actors`](bug-split-strands-actors.md) A split strands the actors whose replicas are on the smaller side.
- [`spoiled_sector_takes_acknowledged_turn`](bug-spoiled-sector-takes-acknowledged-turn.md) A power cut in one write spoiled the acknowledged write before it.
- [`sql_null_hides_a_sealed_types_fields`](bug-sql-null-hides-a-sealed-types-fields.md) A sql.Null hid a new field of a sealed type.
- [`stale_half_keeps_its_other_half_down`](bug-stale-half-keeps-its-other-half-down.md) A replica that missed a split kept the other half down.
- [`stale_rows_stop_a_refilled_sink`](bug-stale-rows-stop-a-refilled-sink.md) The deletion of stale rows holds up a refilled sink.
- [`stale_split_recurses`](bug-stale-split-recurses.md) After a split, routing recursed until the stack overflowed.
- [`stale_survivor_blocks_recovery`](bug-stale-survivor-blocks-recovery.md) An old copy that stayed on as a witness blocked a forced recovery.
- [`stalled_batch_counts_a_thousand_sends`](bug-stalled-batch-counts-a-thousand-sends.md) A stalled batch of two sends counted as a thousand.
- [`stalled_disk_hangs_the_whole_process`](bug-stalled-disk-hangs-the-whole-process.md) A frozen file system stopped a node's whole process.
- [`stalled_host_keeps_its_shards`](bug-stalled-host-keeps-its-shards.md) A host whose disk had stalled kept its shards for a minute.
- [`stalled_peer_stops_a_rebooted_node`](bug-stalled-peer-stops-a-rebooted-node.md) A fix made a rebooted node wait for a stalled peer.
- [`stalled_store_hangs_the_command`](bug-stalled-store-hangs-the-command.md) A store that stalled held the command for ever.
- [`stalled_watcher_keeps_its_seat`](bug-stalled-watcher-keeps-its-seat.md) A watcher that read nothing kept its seat for 35 s.
- [`stand_in_costs_a_request_its_connection`](bug-stand-in-costs-a-request-its-connection.md) A test of typed reads failed about one time in twenty.
- [`standby_connector_stops_vacuum`](bug-standby-connector-stops-vacuum.md) A connector that stood by kept the whole database from being vacuumed.
- [`starved_node_blames_its_disk`](bug-starved-node-blames-its-disk.md) A starved node takes its disk for stalled.
- [`status_is_healthy_while_every_send_is_refused`](bug-status-is-healthy-while-every-send-is-refused.md) The status was healthy while every send was refused.
- [`status_overcounts_unavailable`](bug-status-overcounts-unavailable.md) With many shards, the status counted too many as unavailable.
- [`stop_in_a_rebalance_is_unclean_in_silence`](bug-stop-in-a-rebalance-is-unclean-in-silence.md) A stop during a rebalance was unclean in silence.
- [`stranded_mail_throttles_others`](bug-stranded-mail-throttles-others.md) Mail for a stranded shard slowed all other mail.
- [`stranger_memory`](bug-stranger-memory.md) A stranger took a node to 1.7 GiB in a second.
- [`strangers_cut_off_a_webhook`](bug-strangers-cut-off-a-webhook.md) Strangers cut off a webhook whose token was the URL's password.
- [`strangers_keep_their_places`](bug-strangers-keep-their-places.md) Strangers, or one token, could lock every new client out.
- [`stray_crash_starts_a_sandbox_for_each`](bug-stray-crash-starts-a-sandbox-for-each.md) A crash that no call repeated started a sandbox for each handler.
- [`stricter_unmarshaler_calls_an_id_reused`](bug-stricter-unmarshaler-calls-an-id-reused.md) A stricter release called a redelivery's id reused.
- [`stuck_actors_delay_a_go_clients_others`](bug-stuck-actors-delay-a-go-clients-others.md) Thousands of stuck actors delayed a Go client's other messages.
- [`stuck_actors_hold_up_their_shard`](bug-stuck-actors-hold-up-their-shard.md) Stuck actors held up the healthy ones of their shard.
- [`stuck_actors_stop_a_go_client`](bug-stuck-actors-stop-a-go-client.md) Messages to stuck actors filled a Go client, and stopped its others.
- [`successor_of_repeat_overtakes`](bug-successor-of-repeat-overtakes.md) A message that names only a repeat can overtake what that comes after.
- [`successor_replays_backlog`](bug-successor-replays-backlog.md) A replica with much left to apply took over, and stopped its shard.
- [`suddenly_full_disk_frees_no_items`](bug-suddenly-full-disk-frees-no-items.md) A disk that fills at once may not free its dead items and timers.
- [`superseded_disk_keeps_a_rebuild_out`](bug-superseded-disk-keeps-a-rebuild-out.md) A superseded disk kept a later rebuild out.
- [`survey_counts_unsynced_entries`](bug-survey-counts-unsynced-entries.md) A survivor offered a forced recovery entries that it had not synced.
- [`suspect_call_never_acquitted`](bug-suspect-call-never-acquitted.md) One kill kept a sound call from ever being made.
- [`swapped_unique_values_stay_refused`](bug-swapped-unique-values-stay-refused.md) Two rows that swapped unique values stayed refused.
- [`sweep_fills_the_disk_for_good`](bug-sweep-fills-the-disk-for-good.md) The sweep of an upgrade left a cluster that refused sends for good.
- [`sweep_lists_only_some_old_values`](bug-sweep-lists-only-some-old-values.md) The sweep listed only some of the old values that it left.
- [`sweep_of_pending_calls_outgrows_memory`](bug-sweep-of-pending-calls-outgrows-memory.md) The sweep of pending calls outgrew a node's memory.
- [`swept_sink_keeps_its_refused_mark`](bug-swept-sink-keeps-its-refused-mark.md) A sink's cursor still said `refused:` after a sweep.
- [`time_out_stalls_sound_shard`](bug-time-out-stalls-sound-shard.md) One caller's time-out stalled a sound shard for up to two seconds.
- [`timers_wait_behind_one_actors_backlog`](bug-timers-wait-behind-one-actors-backlog.md) Timers waited behind one actor's backlog.
- [`tiny_floats_switch_to_a_decoder_that_differs`](bug-tiny-floats-switch-to-a-decoder-that-differs.md) Many tiny floats switched to a decoder that differs.
- [`token_rotation_ends_watches`](bug-token-rotation-ends-watches.md) Rotating a token ended every watch.
- [`too_few_replicas_abort_a_committed_page`](bug-too-few-replicas-abort-a-committed-page.md) A topic sink lost a committed page in silence if its mending was aborted.
- [`topic_change_puts_off_a_time_out`](bug-topic-change-puts-off-a-time-out.md) A change of topic put a time-out off by an hour.
- [`topic_changes_keep_mail_late`](bug-topic-changes-keep-mail-late.md) After an outage, a busy pair's mail stayed late.
- [`topic_refill_keeps_an_idle_removed_type`](bug-topic-refill-keeps-an-idle-removed-type.md) A topic's refill keeps an idle type that was removed.
- [`torn_manifest_passes`](bug-torn-manifest-passes.md) A crafted key let a torn write of the manifest pass its checksum.
- [`traced_mail_is_dropped_after_its_loss`](bug-traced-mail-is-dropped-after-its-loss.md) Traced mail was dropped after its receiver had lost it, and not listed.
- [`true_disk_is_taken_for_old`](bug-true-disk-is-taken-for-old.md) The newest disk was taken for an old one, after an old copy had been started in its place.
- [`true_disk_waits_for_retired_disk`](bug-true-disk-waits-for-retired-disk.md) Both true disks were put back, and their shards stayed down.
- [`trusting_drops_an_added_authority`](bug-trusting-drops-an-added-authority.md) An authority that a program added was no longer trusted.
- [`tsv_quotes_swallow_rows`](bug-tsv-quotes-swallow-rows.md) Quotes in a file that quotes nothing swallowed rows.
- [`tunnel_drops_large_packets`](bug-tunnel-drops-large-packets.md) A tunnel crossed the very link that dropped large packets.
- [`tunnelled_peer_is_never_caught_up`](bug-tunnelled-peer-is-never-caught-up.md) A node that could dial all never said that it had caught up.
- [`turn_gets_a_stale_now`](bug-turn-gets-a-stale-now.md) In a burst, a turn's time was 11 s old.
- [`twins_share_a_cluster`](bug-twins-share-a-cluster.md) Clients were served by a staging copy of the cluster.
- [`two_clocks_delay_timers`](bug-two-clocks-delay-timers.md) With only two clocks, one that was behind stopped all timers.
- [`two_hung_handlers_stall_sound_bodies`](bug-two-hung-handlers-stall-sound-bodies.md) After two handlers had hung, sound bodies waited for the sandbox again and again.
- [`two_kills_bar_a_handler`](bug-two-kills-bar-a-handler.md) Two kills from outside fail a sound handler for an hour.
- [`two_kills_convict_a_handler_with_scratch_memory`](bug-two-kills-convict-a-handler-with-scratch-memory.md) Two kills convict a handler that needs much memory for a moment.
- [`two_nodes_count_no_shard_short`](bug-two-nodes-count-no-shard-short.md) A cluster of two nodes counted no shard as under-replicated.
- [`two_nodes_pass_the_check`](bug-two-nodes-pass-the-check.md) A cluster that had shrunk to two nodes passed `status --check`.
- [`two_nodes_share_a_folder`](bug-two-nodes-share-a-folder.md) Two nodes of one process could share a data folder.
- [`two_nodes_that_cannot_call_out_stop_shards`](bug-two-nodes-that-cannot-call-out-stop-shards.md) Two nodes that cannot call out stop the shards that they share.
- [`two_reads_are_blamed_for_a_crash`](bug-two-reads-are-blamed-for-a-crash.md) Two reads of one actor were blamed for another's crash.
- [`two_recoveries_at_once`](bug-two-recoveries-at-once.md) Two recoveries at once restarted the directory on two nodes.
- [`two_rotations_pass_one_check`](bug-two-rotations-pass-one-check.md) Two rotations pass one check.
- [`two_slow_leaders_take_all_fetches`](bug-two-slow-leaders-take-all-fetches.md) Two slow leaders could take all of a node's memory for fetches.
- [`two_sources_give_one_actor_one_id`](bug-two-sources-give-one-actor-one-id.md) Two sources of one topic gave one actor the same id.
- [`two_sources_letters_breed`](bug-two-sources-letters-breed.md) The letters of a record that two sources refuse never run out.
- [`two_sources_letters_count_twice_after_a_restore`](bug-two-sources-letters-count-twice-after-a-restore.md) After a restore, a record that two sources had refused counted twice in each.
- [`typed_feed_zeroes_a_renamed_field`](bug-typed-feed-zeroes-a-renamed-field.md) A typed feed gave zeros for a renamed field.
- [`typed_read_zeroes_a_hidden_field`](bug-typed-read-zeroes-a-hidden-field.md) A Go client read 0 for a field that JSON passes over.
- [`typed_read_zeroes_binary_state`](bug-typed-read-zeroes-binary-state.md) A typed read gave a binary state as zero.
- [`typed_send_drops_a_hidden_field`](bug-typed-send-drops-a-hidden-field.md) A Go client sent 0 for a field that JSON passes over.
- [`typescript_burst_jams_a_narrow_uplink`](bug-typescript-burst-jams-a-narrow-uplink.md) A burst from the TypeScript client jams a narrow uplink.
- [`typescript_client_crashes_its_process`](bug-typescript-client-crashes-its-process.md) The TypeScript client ended its process.
- [`typescript_crowd_starts_late`](bug-typescript-crowd-starts-late.md) A TypeScript client's crowd of watches started late.
- [`typescript_getter_becomes_zero`](bug-typescript-getter-becomes-zero.md) TypeScript left a getter's value out of a body.
- [`typescript_large_number_changes_value`](bug-typescript-large-number-changes-value.md) TypeScript sent a large number as another integer.
- [`typescript_large_number_is_refused_for_any`](bug-typescript-large-number-is-refused-for-any.md) An `any` refused TypeScript's large numbers.
- [`typescript_nan_becomes_zero`](bug-typescript-nan-becomes-zero.md) TypeScript sent NaN as null, which was saved as 0.
- [`typescript_null_id_drops_messages`](bug-typescript-null-id-drops-messages.md) TypeScript gave every message with a null id the id "null".
- [`typescript_null_skips_items`](bug-typescript-null-skips-items.md) TypeScript took null for the text "null".
- [`typescript_redirect_says_not_applied`](bug-typescript-redirect-says-not-applied.md) TypeScript followed a redirect, and said "not applied".
- [`typescript_rounds_integers`](bug-typescript-rounds-integers.md) TypeScript rounded integers above 2^53.
- [`typescript_stays_on_cut_off_node_behind_balancer`](bug-typescript-stays-on-cut-off-node-behind-balancer.md) The TypeScript client stayed on a cut-off node behind a balancer.
- [`typescript_takes_any_200_for_a_read`](bug-typescript-takes-any-200-for-a-read.md) TypeScript and Python took a proxy's page for a read.
- [`typescript_webhook_outlasts_its_signal`](bug-typescript-webhook-outlasts-its-signal.md) A TypeScript webhook's call outlasted its signal and its time-out.
- [`unanswered_reset_stops_a_webhook_sink`](bug-unanswered-reset-stops-a-webhook-sink.md) An unanswered reset stopped a webhook's sink for good.
- [`unattempted_repeat_is_overtaken`](bug-unattempted-repeat-is-overtaken.md) A later message passed one whose repeat was told Unknown.
- [`unchanged_states_fill_an_entry`](bug-unchanged-states-fill-an-entry.md) One entry took a small follower far past its memory.
- [`unknown_message_is_dropped_and_overtaken`](bug-unknown-message-is-dropped-and-overtaken.md) The Go client said "unknown", dropped the message, and let the next one pass.
- [`unmarshaler_shares_host_bytes`](bug-unmarshaler-shares-host-bytes.md) An unmarshaler that kept its slice let a handler edit the host's copy of the state.
- [`unmarshaler_zeroes_a_renamed_field`](bug-unmarshaler-zeroes-a-renamed-field.md) A client read 0 for a renamed field of a type with an unmarshaler.
- [`unnoticed_broker_crash_spoils_a_topic`](bug-unnoticed-broker-crash-spoils-a-topic.md) A broker's crash that the connector missed lost a page's turns, or doubled them.
- [`unnumbered_loss_is_applied_and_stays_listed`](bug-unnumbered-loss-is-applied-and-stays-listed.md) The repeat of a loss that the upgrade had yet to number was applied, and stayed listed.
- [`unreachable_newcomers_stop_the_cluster`](bug-unreachable-newcomers-stop-the-cluster.md) New nodes with a wrong address took seats until the cluster had no majority.
- [`unreachable_replica_counts_as_whole`](bug-unreachable-replica-counts-as-whole.md) A replica that got no entries counted as whole.
- [`unread_answers`](bug-unread-answers.md) The weakest token could have all others refused.
- [`unread_metrics`](bug-unread-metrics.md) Unread scrapes took a node past its --memory.
- [`unread_reports_shed_others`](bug-unread-reports-shed-others.md) Reports that nobody reads get others refused.
- [`unread_webhook_is_told_unknown`](bug-unread-webhook-is-told-unknown.md) A webhook that gave up before its body was read was told Unknown.
- [`unreadable_retry_is_called_reused`](bug-unreadable-retry-is-called-reused.md) A retry that could not be read was called another message.
- [`unset_decimal_stops_being_zero`](bug-unset-decimal-stops-being-zero.md) A decimal that nobody set stopped being unset.
- [`unset_enum_is_saved_and_never_shown`](bug-unset-enum-is-saved-and-never-shown.md) A state was saved that no reader could be given.
- [`untold_death_repeats`](bug-untold-death-repeats.md) A handler kills again when no node learns of its last death.
- [`unverified_repeat_hides_its_erasure`](bug-unverified-repeat-hides-its-erasure.md) An erased reply passed for null in id_unverified.
- [`upgrade_applies_parked_mail_twice`](bug-upgrade-applies-parked-mail-twice.md) The upgrade applied parked mail twice.
- [`upgrade_checks_no_index`](bug-upgrade-checks-no-index.md) The deploy that upgraded to version 12 checked no index.
- [`upgrade_sets_an_omitted_field`](bug-upgrade-sets-an-omitted-field.md) A save turned an unset value into an empty one.
- [`upgrade_stops_an_actor_by_a_map_key`](bug-upgrade-stops-an-actor-by-a-map-key.md) A map's key stopped its actor from saving.
- [`upgraded_sink_is_never_ready_over_an_old_migrate`](bug-upgraded-sink-is-never-ready-over-an-old-migrate.md) An upgraded sink asks for a refill over an old `Migrate`.
- [`urgent_job_makes_a_queue_overrun`](bug-urgent-job-makes-a-queue-overrun.md) One job at the front made a queue's turns overrun again.
- [`users_transaction_stalls_a_refilled_sink`](bug-users-transaction-stalls-a-refilled-sink.md) A user's open transaction stalls a refilled sink.
- [`value_from_before_a_fold_is_refused`](bug-value-from-before-a-fold-is-refused.md) After the upgrade, a value from before a folded field is refused.
- [`varying_member_stops_a_newer_client`](bug-varying-member-stops-a-newer-client.md) A member from the clock stopped a newer Go client.
- [`vast_number_inside_a_text`](bug-vast-number-inside-a-text.md) A number inside a text ended every node, and a checksum was refused as one.
- [`voters_copy_asks_for_no_room`](bug-voters-copy-asks-for-no-room.md) A voter whose copy did not fit never got the room of a disk that was set aside.
- [`vouch_after_reboot_is_convicted`](bug-vouch-after-reboot-is-convicted.md) A node that returned convicted the disks that had been vouched for.
- [`vouch_covers_a_node_that_was_not_listed`](bug-vouch-covers-a-node-that-was-not-listed.md) `vouch --all` covered a node that it had not listed.
- [`vouch_excuses_later_copies`](bug-vouch-excuses-later-copies.md) A vouch switched the stamps off for as long as the process ran.
- [`vouch_on_a_running_node_disowns_its_syncs`](bug-vouch-on-a-running-node-disowns-its-syncs.md) After a needless vouch, a sound disk disowned its own syncs.
- [`vouched_disk_is_convicted`](bug-vouched-disk-is-convicted.md) A disk that was vouched for was convicted by its only peer.
- [`waiting_callers_fill_a_go_client`](bug-waiting-callers-fill-a-go-client.md) Callers who wait for stuck actors fill a Go client.
- [`waiting_copy_is_overtaken`](bug-waiting-copy-is-overtaken.md) A copy that was waiting when its id was applied went on waiting, and was overtaken.
- [`waiting_repeat_outlives_its_id`](bug-waiting-repeat-outlives-its-id.md) A repeat that waited outlived its id.
- [`waiting_repeats_starve_other_tokens`](bug-waiting-repeats-starve-other-tokens.md) Waiting repeats of a large body starve other tokens.
- [`watch_asks_only_its_stopped_seed`](bug-watch-asks-only-its-stopped-seed.md) A watch asked only its stopped seed.
- [`watch_from_a_lost_position_still_skips`](bug-watch-from-a-lost-position-still-skips.md) A watch whose last turn had outlived the retention skipped turns after a recovery.
- [`watch_keeps_an_old_pause_as_distance`](bug-watch-keeps-an-old-pause-as-distance.md) A watch kept an old pause as distance.
- [`watch_loses_its_advice`](bug-watch-loses-its-advice.md) A watch at a wrong address gave no advice.
- [`watch_skips_turns_after_a_recovery`](bug-watch-skips-turns-after-a-recovery.md) A watch skipped new turns after a forced recovery.
- [`watch_skips_turns_behind_a_paused_node`](bug-watch-skips-turns-behind-a-paused-node.md) A watch without a position began late, and skipped turns.
- [`watch_stays_on_a_full_node`](bug-watch-stays-on-a-full-node.md) Behind a balancer, a watch kept asking a node that had no room.
- [`watch_takes_a_count_that_is_too_high`](bug-watch-takes-a-count-that-is-too-high.md) A watch went on from a count of recoveries that its shard had not reached.
- [`watch_without_a_token_skips_turns`](bug-watch-without-a-token-skips-turns.md) A watch from a position without a token skipped turns after a recovery.
- [`watchers_take_all_connections`](bug-watchers-take-all-connections.md) Under a low limit on open files, watchers took all connections.
- [`webhook_copy_begins_again_without_reset`](bug-webhook-copy-begins-again-without-reset.md) A webhook's copy began again without a reset.
- [`webhook_with_other_values_is_denied_before_its_look_up`](bug-webhook-with-other-values-is-denied-before-its-look-up.md) A webhook's repeat with other values is told "not applied" before its look-up.
- [`whole_number_with_point_counts_twice`](bug-whole-number-with-point-counts-twice.md) An id that was saved again as 7.0 counted twice.
- [`widened_float_says_id_reused`](bug-widened-float-says-id-reused.md) A redelivery got id_reused after a float was widened.
- [`withdrawn_canary_bars_a_restore`](bug-withdrawn-canary-bars-a-restore.md) A withdrawn release barred the restore under the release that the cluster ran.
- [`withdrawn_never_restored_loses_turns`](bug-withdrawn-never-restored-loses-turns.md) `disks-never-restored` was confirmed as withdrawn while a member still went by it.
- [`witness_forgets_in_a_power_cut`](bug-witness-forgets-in-a-power-cut.md) A power cut took the number that would have convicted an old disk.
- [`woken_host_sends_cancelled_calls`](bug-woken-host-sends-cancelled-calls.md) A host that woke from a pause made calls that had been cancelled.
- [`workspace_stall`](bug-workspace-stall.md) One failed send stopped every turn over 1 KiB on its host.
- [`wrong_clock_beside_dead_node`](bug-wrong-clock-beside-dead-node.md) With one node of three down, one wrong clock still silenced timers for a day.
- [`wrong_index_answers_after_a_failover`](bug-wrong-index-answers-after-a-failover.md) An index that was found wrong answered again after a failover.
- [`wrong_vouch_spreads_a_table`](bug-wrong-vouch-spreads-a-table.md) A wrong vouch spread the wrong table.
- [`zero_under_replicated_stops_the_cluster`](bug-zero-under-replicated-stops-the-cluster.md) With no shard under-replicated, stopping a node stopped the cluster.
- [`zone_lost_during_move`](bug-zone-lost-during-move.md) The loss of one zone stopped the shards that were being moved.
- [`zone_that_cannot_call_out_keeps_its_mail`](bug-zone-that-cannot-call-out-keeps-its-mail.md) Nodes that can call only each other keep their shards, and their mail.

### Superseded: stamps and probes

The runtime now writes values by their fields ([181](181-the-runtime-writes-values.md), and [182](182-the-22-bugs-of-stored-values.md) for the bugs that were open). The writer that these mended is deleted. Their reader is frozen, and reads only old values ([183](183-freezing-the-old-reader.md)).

- [`added_field_makes_converted_items_unreadable`](bug-added-field-makes-converted-items-unreadable.md) Adding a field beside a kept `Convert` made items unreadable.
- [`added_field_sends_values_to_old_convert`](bug-added-field-sends-values-to-old-convert.md) A new field sent stored values to an old `Convert`.
- [`added_field_stops_values_beside_a_convert`](bug-added-field-stops-values-beside-a-convert.md) An added field stopped the values that were saved beside a `Convert`.
- [`back_pointer_leaves_a_field_unguarded`](bug-back-pointer-leaves-a-field-unguarded.md) A cycle left a field of a binary state unguarded.
- [`binary_enum_passes_for_derived`](bug-binary-enum-passes-for-derived.md) An enum in a binary form may pass for derived, and be read as another.
- [`binary_state_with_equal_loses_new_field`](bug-binary-state-with-equal-loses-new-field.md) A binary state with `Equal` lost a new field.
- [`bytes_misread_as_raw_message`](bug-bytes-misread-as-raw-message.md) Bytes were misread as raw JSON.
- [`changed_form_of_another_package_is_misread`](bug-changed-form-of-another-package-is-misread.md) A changed form of another package's type was misread.
- [`clock_member_doubts_another_field`](bug-clock-member-doubts-another-field.md) A member from the clock casts doubt on another field.
- [`clock_member_hides_list_field`](bug-clock-member-hides-list-field.md) One member from the clock excused every loss in its list.
- [`cmp_passes_for_equality`](bug-cmp-passes-for-equality.md) A method `Cmp` passed for equality.
- [`constant_graph_hides_later_nils`](bug-constant-graph-hides-later-nils.md) A constant graph hides the nils that come after it.
- [`convert_fails_for_list_in_map_order`](bug-convert-fails-for-list-in-map-order.md) A `Convert` could not run on a list in a map's order.
- [`convert_refuses_values_from_before_its_field`](bug-convert-refuses-values-from-before-its-field.md) A `Convert` refused values from before its field.
- [`convert_skipped`](bug-convert-skipped.md) A renamed field that had no value skipped its Convert.
- [`copied_table_stops_an_upgrade`](bug-copied-table-stops-an-upgrade.md) A handler's copy of a table stopped an unchanged program after the upgrade.
- [`dash_tag_hides_a_lost_gob_field`](bug-dash-tag-hides-a-lost-gob-field.md) The tag "-" hid the loss of a field within a gob.
- [`deep_nil_is_read_as_zero`](bug-deep-nil-is-read-as-zero.md) A nil beneath three marshalers was read as zero.
- [`default_added_to_an_unmarshaler_replaces_a_zero`](bug-default-added-to-an-unmarshaler-replaces-a-zero.md) A default that was added to an unmarshaler replaced a stored zero.
- [`derived_field_in_form_stops_actor`](bug-derived-field-in-form-stops-actor.md) A derived field stops its actor if the form is encrypted, or holds that field too.
- [`derived_interface_stops_actor`](bug-derived-interface-stops-actor.md) A derived interface that had become nil stopped its binary state.
- [`derived_member_marked_kept`](bug-derived-member-marked-kept.md) A derived member was marked as kept, and its actor stopped.
- [`digest_writes_out_a_vast_float`](bug-digest-writes-out-a-vast-float.md) A digest wrote out a vast `big.Float`.
- [`dropped_field_in_list_form_stops_actor`](bug-dropped-field-in-list-form-stops-actor.md) `actor.Dropped` did not work in a map that is written as a list.
- [`dropped_in_one_kind_erases_anothers_field`](bug-dropped-in-one-kind-erases-anothers-field.md) A field that one kind had dropped erased another kind's.
- [`dropped_tagged_struct_beside_a_table_waits`](bug-dropped-tagged-struct-beside-a-table-waits.md) A gob that drops a tagged struct beside a table waits.
- [`dropped_zero_struct_beside_a_table_waits`](bug-dropped-zero-struct-beside-a-table-waits.md) A gob could not drop a zero struct and lose a table at once.
- [`embedded_interned_terms_lose_their_nils`](bug-embedded-interned-terms-lose-their-nils.md) An embedded struct that is interned loses its nils.
- [`empty_list_makes_an_added_version_wait`](bug-empty-list-makes-an-added-version-wait.md) An empty list made an added version wait.
- [`empty_number_stops_a_binary_state`](bug-empty-number-stops-a-binary-state.md) An empty number stops a binary state.
- [`empty_shape_panics`](bug-empty-shape-panics.md) An empty shape made its check panic.
- [`encrypted_part_hides_new_field`](bug-encrypted-part-hides-new-field.md) An encrypted part hid a new field.
- [`enum_cannot_stop_writing_its_zero`](bug-enum-cannot-stop-writing-its-zero.md) An enum could not stop writing its zero.
- [`enum_zero_still_changes_its_name`](bug-enum-zero-still-changes-its-name.md) An omitted enum's zero still changed its name.
- [`equal_lets_an_old_host_erase_a_zero`](bug-equal-lets-an-old-host-erase-a-zero.md) A method Equal let an old host erase a zero.
- [`field_inserted_in_a_tuple`](bug-field-inserted-in-a-tuple.md) A field that was inserted in a tuple read the next one's element.
- [`first_digests_range_over_a_shared_map`](bug-first-digests-range-over-a-shared-map.md) The first digests ranged over a map that other goroutines write.
- [`float_rounds_a_stored_integer`](bug-float-rounds-a-stored-integer.md) A float rounded a stored integer.
- [`gained_default_is_refused_despite_its_tag`](bug-gained-default-is-refused-despite-its-tag.md) A new field's default was refused despite its tag.
- [`go_rename_changes_raw_json`](bug-go-rename-changes-raw-json.md) Raw JSON was respelled when a Go field was renamed.
- [`gob_cannot_lose_a_cache_and_gain_an_array`](bug-gob-cannot-lose-a-cache-and-gain-an-array.md) A gob could not lose a cache and gain an array in one release.
- [`gob_in_an_envelope_cannot_lose_a_cache`](bug-gob-in-an-envelope-cannot-lose-a-cache.md) A gob in an envelope could not lose a cache.
- [`gob_interface_hides_a_lost_amount`](bug-gob-interface-hides-a-lost-amount.md) An interface in a gob hid a lost amount.
- [`gob_rename_empties_library_value`](bug-gob-rename-empties-library-value.md) A Go rename emptied an address in a gob.
- [`gob_rename_of_the_same_length_loses_an_amount`](bug-gob-rename-of-the-same-length-loses-an-amount.md) A rename in a gob lost the amounts of one size.
- [`gob_rename_reads_nil_as_zero`](bug-gob-rename-reads-nil-as-zero.md) A nil in a binary state was read as zero after a rename.
- [`gob_state_cannot_drop_a_field`](bug-gob-state-cannot-drop-a-field.md) A gob state could not drop a field as advised.
- [`gob_state_overruns_from_version_8`](bug-gob-state-overruns-from-version-8.md) A large binary state overran from cluster version 8.
- [`gob_state_with_derived_field_stops_at_failover`](bug-gob-state-with-derived-field-stops-at-failover.md) A gob state with a derived field stopped after a restart.
- [`gob_struct_cannot_become_a_pointer`](bug-gob-struct-cannot-become-a-pointer.md) In a binary state, a struct cannot become a pointer.
- [`grown_gob_hides_a_lost_field`](bug-grown-gob-hides-a-lost-field.md) A gob that grows hides a lost field.
- [`held_sum_vouches_for_a_stored_zero`](bug-held-sum-vouches-for-a-stored-zero.md) A digest of what fields held let a new default replace a stored zero.
- [`held_sums_follow_back_pointers`](bug-held-sums-follow-back-pointers.md) The digests of omitted fields followed pointers back.
- [`hidden_field_passes_for_its_equal`](bug-hidden-field-passes-for-its-equal.md) A hidden field passed for its equal.
- [`indented_raw_json_overfills_a_turn`](bug-indented-raw-json-overfills-a-turn.md) Indented raw JSON overfilled a turn.
- [`inserted_field_reads_other_bytes`](bug-inserted-field-reads-other-bytes.md) A field in the middle of a handwritten form may read the bytes of others.
- [`inserted_raw_field_takes_anothers_original`](bug-inserted-raw-field-takes-anothers-original.md) An inserted raw field takes another's value.
- [`json_state_ranges_over_a_shared_map`](bug-json-state-ranges-over-a-shared-map.md) The checks of a JSON value range over a map that other goroutines write.
- [`json_union_escapes_its_stamp`](bug-json-union-escapes-its-stamp.md) A union in JSON escaped its stamp.
- [`large_state_with_clock_member_stops_later`](bug-large-state-with-clock-member-stops-later.md) A large state with a member from the clock stopped later.
- [`large_union_state_overruns_after_the_upgrade`](bug-large-union-state-overruns-after-the-upgrade.md) A large JSON state with unions overran after the upgrade.
- [`late_migrate_runs_on_new_actors`](bug-late-migrate-runs-on-new-actors.md) A late migration runs on actors that are already in the new type.
- [`late_migration_strands_new_actors`](bug-late-migration-strands-new-actors.md) A late migration stopped the actors that were begun without it.
- [`lenient_enum_passes_for_derived`](bug-lenient-enum-passes-for-derived.md) A lenient enum with unusual numbers may read a later name as its default.
- [`list_in_map_order_hides_new_field`](bug-list-in-map-order-hides-new-field.md) A list in a map's order hid a new field.
- [`lock_hides_a_nil`](bug-lock-hides-a-nil.md) A lock hides an omitted nil.
- [`lock_respells_raw_json`](bug-lock-respells-raw-json.md) Raw JSON behind a lock comes back in another spelling.
- [`long_list_leaves_a_field_unguarded`](bug-long-list-leaves-a-field-unguarded.md) A long linked list left a field of a binary state unguarded.
- [`many_kinds_hide_a_field`](bug-many-kinds-hide-a-field.md) In a list of very many kinds, an old host dropped a newer zero.
- [`many_union_items_overrun_after_the_upgrade`](bug-many-union-items-overrun-after-the-upgrade.md) A turn that puts many unions overruns after the upgrade.
- [`marshaler_bars_rollback_of_a_pointer`](bug-marshaler-bars-rollback-of-a-pointer.md) JSON methods barred the roll-back from `*int` to `int`.
- [`marshaler_changes_a_meaning_unseen`](bug-marshaler-changes-a-meaning-unseen.md) A marshaler changes a value's meaning, and no stamp shows it.
- [`marshaler_drops_zero`](bug-marshaler-drops-zero.md) Behind a marshaler, an old host dropped a newer field that was false, 0 or "".
- [`marshaler_erases_explicit_zero`](bug-marshaler-erases-explicit-zero.md) A marshaler hid a pointer from the stamps.
- [`marshaler_with_clock`](bug-marshaler-with-clock.md) A marshaler that showed a figure from the clock stopped its actor for good.
- [`moved_state_finds_a_field_empty`](bug-moved-state-finds-a-field-empty.md) A state that had moved to another package found a field empty.
- [`moved_type_stops_a_binary_state`](bug-moved-type-stops-a-binary-state.md) A type that moved to another package stopped a binary state.
- [`namesake_hides_a_lost_field`](bug-namesake-hides-a-lost-field.md) A field of the same name hides one that a binary state has lost.
- [`namesake_tries_regress`](bug-namesake-tries-regress.md) The tries of 66da3db misread, stopped or hung types that were sound.
- [`nested_derived_field_stops_actor`](bug-nested-derived-field-stops-actor.md) A nested field that a binary state worked out from the clock stopped its actor.
- [`new_default_replaces_a_stored_zero`](bug-new-default-replaces-a-stored-zero.md) A new default replaced a stored zero.
- [`new_display_zone_stops_an_encrypted_state`](bug-new-display-zone-stops-an-encrypted-state.md) A new display zone stops an encrypted state.
- [`nil_element_is_read_as_zero`](bug-nil-element-is-read-as-zero.md) A binary state's nil element was read as zero.
- [`nil_rat_is_read_as_zero`](bug-nil-rat-is-read-as-zero.md) A nil `*big.Rat` was read as 0.
- [`null_is_read_as_empty_struct`](bug-null-is-read-as-empty-struct.md) A nil pointer was read as an empty struct.
- [`null_rename_reads_as_zero`](bug-null-rename-reads-as-zero.md) An old host read a renamed field that was null as zero.
- [`old_convert_takes_newer_message`](bug-old-convert-takes-newer-message.md) An old map form swallowed a new field.
- [`old_host_drops_explicit_null`](bug-old-host-drops-explicit-null.md) An old host dropped an explicit null.
- [`old_host_erases_a_bit_within_a_gob`](bug-old-host-erases-a-bit-within-a-gob.md) An old host erased a bit within a gob.
- [`old_host_erases_a_hidden_pointer_to_zero`](bug-old-host-erases-a-hidden-pointer-to-zero.md) An old host erased a hidden pointer to a zero.
- [`old_host_erases_a_pointer_into_a_table`](bug-old-host-erases-a-pointer-into-a-table.md) An old host erased a pointer into a table.
- [`old_host_erases_a_times_offset`](bug-old-host-erases-a-times-offset.md) An old host erased the offset of a time.
- [`old_host_erases_a_zero_at_the_end_of_a_form`](bug-old-host-erases-a-zero-at-the-end-of-a-form.md) An old host erased a zero at the end of a binary form.
- [`old_host_erases_an_encrypted_field`](bug-old-host-erases-an-encrypted-field.md) An old host erased a field within an encrypted form.
- [`old_host_erases_an_offset_in_a_plain_gob`](bug-old-host-erases-an-offset-in-a-plain-gob.md) An old host erased an offset in a plain gob.
- [`old_host_erases_explicit_zero`](bug-old-host-erases-explicit-zero.md) An old host erased an explicit zero.
- [`old_host_erases_field_of_another_package`](bug-old-host-erases-field-of-another-package.md) An old host erased a field of another package's type.
- [`old_host_erases_library_value_in_gob`](bug-old-host-erases-library-value-in-gob.md) An old host erased a library's value in a gob state.
- [`old_host_fills_in_an_unset_field`](bug-old-host-fills-in-an-unset-field.md) An old host filled in a field that was not set.
- [`old_host_merges_keys_of_a_gob_map`](bug-old-host-merges-keys-of-a-gob-map.md) An old host merged the keys of a gob's map.
- [`old_host_pads_a_list_and_prunes_a_map`](bug-old-host-pads-a-list-and-prunes-a-map.md) An old host padded a list, and pruned a map.
- [`old_host_turns_zero_into_nil`](bug-old-host-turns-zero-into-nil.md) A zero that passed through a pointer could not be read again.
- [`omitted_array_of_nils_is_read_as_zeros`](bug-omitted-array-of-nils-is-read-as-zeros.md) An omitted array of nil pointers was read as zeros.
- [`omitted_nil_is_read_as_zero`](bug-omitted-nil-is-read-as-zero.md) An omitted nil was read as zero.
- [`omitted_struct_erases_explicit_zero`](bug-omitted-struct-erases-explicit-zero.md) An omitted struct erases a pointer to zero.
- [`omitted_text_becomes_year_one`](bug-omitted-text-becomes-year-one.md) An omitted text came back as the year 1.
- [`omitzero_on_an_optional_stops_its_actor`](bug-omitzero-on-an-optional-stops-its-actor.md) To take `omitzero` off an optional stopped its actor.
- [`open_request_is_converted_twice`](bug-open-request-is-converted-twice.md) An open call's request was converted twice.
- [`owed_migrate_is_passed_over`](bug-owed-migrate-is-passed-over.md) A migration that was owed was passed over.
- [`pointer_into_a_table_passes_for_a_new_field`](bug-pointer-into-a-table-passes-for-a-new-field.md) A pointer into a table passed for a new field.
- [`raw_message_changes`](bug-raw-message-changes.md) A `json.RawMessage` came back as other bytes.
- [`raw_message_hides_binary_field`](bug-raw-message-hides-binary-field.md) A `json.RawMessage` switched off its neighbours' digests.
- [`renamed_field_escapes_its_digests`](bug-renamed-field-escapes-its-digests.md) A renamed field of a binary state escaped its digests.
- [`renamed_fields_are_refused`](bug-renamed-fields-are-refused.md) A nil was refused, since any of two fields might have had it.
- [`renamed_kind_loses_its_nils`](bug-renamed-kind-loses-its-nils.md) A union's kind lost its nils when it was renamed.
- [`renumbered_enum_changes_an_omitted_zero`](bug-renumbered-enum-changes-an-omitted-zero.md) A renumbered enum changed the meaning of an omitted zero.
- [`reordered_list_loses_marks`](bug-reordered-list-loses-marks.md) A lenient enum in a list that is written in another order was read as its default.
- [`retype_is_misread`](bug-retype-is-misread.md) A change from string to []byte, or within a binary form, misread stored values.
- [`rollback_of_an_array_of_pointers_waits`](bug-rollback-of-an-array-of-pointers-waits.md) The rollback of an array of pointers waits.
- [`rollback_strands_new_actors`](bug-rollback-strands-new-actors.md) A rollback stops the actors that a release without its `Migrate` began.
- [`runtime_upgrade_stops_a_working_program`](bug-runtime-upgrade-stops-a-working-program.md) An upgrade of the runtime stopped a program that had not changed.
- [`save_enters_a_table_behind_a_lock`](bug-save-enters-a-table-behind-a-lock.md) A save entered a table behind a lock.
- [`save_enters_an_embedded_table`](bug-save-enters-an-embedded-table.md) A save entered an embedded table.
- [`save_probe_hangs`](bug-save-probe-hangs.md) A save hangs if a marshaler loops on a value that the program never makes.
- [`saved_floats_stop_their_actor`](bug-saved-floats-stop-their-actor.md) A state of tiny floats could be saved and never read.
- [`second_digests_range_over_a_shared_map`](bug-second-digests-range-over-a-shared-map.md) The second digests ranged over a map that other goroutines write.
- [`set_reorders_a_list`](bug-set-reorders-a-list.md) A set that is written in any order reorders another release's list.
- [`shared_default_hides_a_stored_map`](bug-shared-default-hides-a-stored-map.md) A shared default hid a stored map.
- [`shared_default_passes_for_a_map_of_its_size`](bug-shared-default-passes-for-a-map-of-its-size.md) A shared default passed for a map of its size.
- [`shifted_reader_moves_an_address`](bug-shifted-reader-moves-an-address.md) A shifted reader moved an address without a text.
- [`small_map_with_clock_member_stops_actor`](bug-small-map-with-clock-member-stops-actor.md) A small map with a member from the clock stopped its actor.
- [`sound_changes_are_newly_refused`](bug-sound-changes-are-newly-refused.md) A sound change is refused, since a fix for a loss.
- [`stamps_and_scopes_outgrow_a_turn`](bug-stamps-and-scopes-outgrow-a-turn.md) Stamps and scopes both counted on the same room.
- [`stored_field_passes_for_derived`](bug-stored-field-passes-for-derived.md) A stored field passed for a derived one.
- [`stored_time_passes_for_the_clock`](bug-stored-time-passes-for-the-clock.md) A stored time passed for the clock.
- [`table_without_a_map_is_walked`](bug-table-without-a-map-is-walked.md) A table without a map is walked.
- [`text_read_as_quoted_number_loses_its_zeros`](bug-text-read-as-quoted-number-loses-its-zeros.md) A text that was read as a quoted number lost its zeros.
- [`time_loses_its_offset`](bug-time-loses-its-offset.md) A time lost its offset.
- [`traded_pointers_pass_for_a_rename`](bug-traded-pointers-pass-for-a-rename.md) Two fields that trade a pointer pass for renamed ones.
- [`tuple_that_ends_in_zero_is_refused`](bug-tuple-that-ends-in-zero-is-refused.md) A tuple that ended in zero was refused.
- [`unmarked_string_is_retyped`](bug-unmarked-string-is-retyped.md) A string with no mark is still misread after a change to `[]byte`.
- [`unmarshaler_only`](bug-unmarshaler-only.md) A type with only an unmarshaler changed stored values in silence.
- [`unsaved_field_stops_its_actor`](bug-unsaved-field-stops-its-actor.md) A change to a field that is never stored stopped its actor.
- [`unstamped_value_is_misread`](bug-unstamped-value-is-misread.md) A value without a stamp can still be misread.
- [`unstored_nil_stops_a_deploy`](bug-unstored-nil-stops-a-deploy.md) A nil that is not stored stops a deploy.
- [`unstored_table_stops_a_deploy`](bug-unstored-table-stops-a-deploy.md) A table that is not stored stopped a deploy.
- [`widened_uint8_list_stops_its_actor`](bug-widened-uint8-list-stops-its-actor.md) A list of uint8 cannot be widened.
- [`wire_struct_hides_a_retype`](bug-wire-struct-hides-a-retype.md) A marshaler's second struct hides a retyped field.
- [`zero_struct_is_refused`](bug-zero-struct-is-refused.md) A struct that reads as zero is refused beneath JSON methods.

### Superseded: a receiver's guesses at repeated mail

Stubs, tallies and trails are deleted. A recovered shard scans for what it has forgotten ([199](199-a-scan-for-forgotten-mail.md)).

- [`new_scope_hides_repeated_sibling`](bug-new-scope-hides-repeated-sibling.md) After a forced recovery, mail in a scope that was new to its receiver was applied twice.
- [`recovery_drops_equal_call`](bug-recovery-drops-equal-call.md) After a forced recovery, two payments had one key.
- [`recovery_loses_kept_mail`](bug-recovery-loses-kept-mail.md) A turn that a recovery kept was acknowledged, and its mail never applied.
- [`recovery_mistakes_kept_mail`](bug-recovery-mistakes-kept-mail.md) Mail of a kept turn passed for the mail of a lost one.
- [`recovery_repeats_late_mail`](bug-recovery-repeats-late-mail.md) After a forced recovery, mail was applied twice if it came late or of a waived id.
- [`recovery_repeats_mail`](bug-recovery-repeats-mail.md) After a forced recovery, a shard's mail was applied twice or not at all.
- [`recovery_repeats_mail_behind_made_up_keys`](bug-recovery-repeats-mail-behind-made-up-keys.md) After a forced recovery, mail by way of an actor with a made-up key was applied twice.
- [`recovery_repeats_mail_of_a_dropped_hop`](bug-recovery-repeats-mail-of-a-dropped-hop.md) After a forced recovery, mail through three actors with made-up keys was applied twice.
- [`recovery_repeats_mail_of_a_pool`](bug-recovery-repeats-mail-of-a-pool.md) After a forced recovery, mail by way of one of a pool of actors was applied twice.
- [`recovery_repeats_mail_of_named_timer`](bug-recovery-repeats-mail-of-named-timer.md) After a forced recovery, the mail of a timer with a made-up name was applied twice.
- [`recovery_repeats_mail_that_was_direct`](bug-recovery-repeats-mail-that-was-direct.md) After a forced recovery, mail that had come directly was applied again by way of another actor.
- [`restore_parks_reused_id`](bug-restore-parks-reused-id.md) After a restore, the mail of an id that was used again was parked.
- [`restore_parks_sound_mail`](bug-restore-parks-sound-mail.md) After a plain restore, sound mail was parked.
- [`upgrade_parks_sound_mail`](bug-upgrade-parks-sound-mail.md) An upgrade from version 3 could have sound mail parked.

### Superseded: rivals, and going back by a vouch

Every recovery founds a history, and going back to old folders is a recovery ([194](194-every-recovery-founds-a-history.md)). Tokens go by the date ([195](195-tokens-by-the-date.md)).

- [`abandoned_recovery_takes_a_cluster_that_shrank_again`](bug-abandoned-recovery-takes-a-cluster-that-shrank-again.md) An abandoned recovery takes a cluster that has grown and shrunk again.
- [`abandoned_recovery_takes_the_cluster_back`](bug-abandoned-recovery-takes-the-cluster-back.md) A recovery that was abandoned takes the cluster back.
- [`disk_is_deleted_across_an_old_vouch`](bug-disk-is-deleted-across-an-old-vouch.md) A damaged disk was deleted for its room, though it had turns that a vouch had given up.
- [`given_up_nodes_serve_after_meeting_the_recovery`](bug-given-up-nodes-serve-after-meeting-the-recovery.md) Nodes that were given up served again, after they had met the recovery.
- [`given_up_nodes_that_wake_stop_a_sound_recovery`](bug-given-up-nodes-that-wake-stop-a-sound-recovery.md) Nodes that were given up stopped a sound recovery when they woke.
- [`given_up_pair_serves_beside_the_cluster`](bug-given-up-pair-serves-beside-the-cluster.md) Two nodes that were given up served beside the recovered cluster.
- [`given_up_table_returns_after_a_vouch`](bug-given-up-table-returns-after-a-vouch.md) After a vouch, a node that returned brought back the table that was given up.
- [`majority_side_recovery_is_no_rival`](bug-majority-side-recovery-is-no-rival.md) If both sides of an uneven cut are recovered, the smaller one wins.
- [`missed_removal_passes_for_another_recovery`](bug-missed-removal-passes-for-another-recovery.md) A missed removal passed for another recovery.
- [`needless_vouch_spoils_a_first_return`](bug-needless-vouch-spoils-a-first-return.md) A vouch in the history that was given up spoilt the next.
- [`newcomer_follows_a_rival_without_a_quorum`](bug-newcomer-follows-a-rival-without-a-quorum.md) An empty node waited for a rival that could admit nobody.
- [`newer_disk_forks_a_vouched_majority`](bug-newer-disk-forks-a-vouched-majority.md) A node that returned with what a vouch had given up forked the logs.
- [`old_disk_is_superseded_across_a_vouch`](bug-old-disk-is-superseded-across-a-vouch.md) Before version 8, a disk with the only copy of some turns was marked as superseded.
- [`one_death_hands_the_cluster_to_an_abandoned_recovery`](bug-one-death-hands-the-cluster-to-an-abandoned-recovery.md) One death hands the cluster to an abandoned recovery.
- [`recover_tokens_above`](bug-recover-tokens-above.md) `recover --tokens-above` missed some shards, and outran a later restore.
- [`recovered_on_both_sides`](bug-recovered-on-both-sides.md) Two sides that were both recovered served two histories after the heal.
- [`recovery_takes_a_damaged_rivals_replica`](bug-recovery-takes-a-damaged-rivals-replica.md) A recovery took the replica of a rival's damaged disk.
- [`recovery_takes_a_rivals_set_aside_disk`](bug-recovery-takes-a-rivals-set-aside-disk.md) A recovery took a rival's set-aside disk by two other ways.
- [`recovery_takes_an_older_rivals_replica`](bug-recovery-takes-an-older-rivals-replica.md) A recovery restarted a shard from an abandoned history.
- [`removed_node_recovers_a_second_cluster`](bug-removed-node-recovers-a-second-cluster.md) A removed node was recovered into a second cluster, which served for ever.
- [`restarted_node_waits_for_a_table_that_it_refuses`](bug-restarted-node-waits-for-a-table-that-it-refuses.md) A node that restarted waited for a table that it refused.
- [`rival_answers_at_every_boot`](bug-rival-answers-at-every-boot.md) A rival of one node answered for a moment at every boot.
- [`rival_table_comes_by_a_node_with_two_seats`](bug-rival-table-comes-by-a-node-with-two-seats.md) One recovered side took the other's table, and deleted its own replicas.
- [`rivals_set_aside_disk_is_superseded`](bug-rivals-set-aside-disk-is-superseded.md) A rival's set-aside disk was called no longer needed, and deleted.
- [`rivals_that_seat_each_other_both_serve`](bug-rivals-that-seat-each-other-both-serve.md) Two recovered sides went on serving if each had left a seat to a node of the other.
- [`second_recovery_repeats_tokens`](bug-second-recovery-repeats-tokens.md) A second forced recovery gave out the tokens of the first.
- [`twice_recovered_node_takes_the_cluster_back`](bug-twice-recovered-node-takes-the-cluster-back.md) A node that had been recovered twice took a cluster back to its own history.
- [`unforced_recovery_escapes_the_set_aside_check`](bug-unforced-recovery-escapes-the-set-aside-check.md) A recovery took the set-aside disk of one that had restarted only shards.
- [`unreadable_table_lets_a_rivals_disk_count`](bug-unreadable-table-lets-a-rivals-disk-count.md) A bad block in its table lets an abandoned recovery's disk count.

### Superseded: guesses at a call's key

The program names its calls ([196](196-naming-calls.md)), and none leaves after lost turns until it is released ([197](197-holding-and-ending-calls.md)). A call with no name still has the key that these describe.

- [`call_keys_drift`](bug-call-keys-drift.md) After a restore, some repeated calls had new keys, and a new one had an old key.
- [`generated_key_pays_twice`](bug-generated-key-pays-twice.md) After a restore, a call from an actor with a made-up key was paid twice.
- [`polling_before_a_call_pays_twice`](bug-polling-before-a-call-pays-twice.md) After a restore, a call that came after polling was paid twice.
- [`raw_json_changes_call_key`](bug-raw-json-changes-call-key.md) Raw JSON that now comes back exactly can change a call's key.
- [`restore_across_a_deploy_pays_twice`](bug-restore-across-a-deploy-pays-twice.md) After a restore, another release gives a call a second key.
- [`restore_changes_request`](bug-restore-changes-request.md) After a restore, a message that finds another state makes a second call.
- [`restore_mismatches_calls`](bug-restore-mismatches-calls.md) After a restore, a beat or one of several like messages paid twice.
- [`restore_pays_twice`](bug-restore-pays-twice.md) After a restore, a message that was sent again paid twice.
- [`restore_repeats_beats`](bug-restore-repeats-beats.md) After a restore, later beats are taken for the ones that were lost.
- [`timer_name_pays_twice`](bug-timer-name-pays-twice.md) After a restore, a call behind a timer with a made-up name was paid twice.

### Superseded: others

- [`each_provider_starts_a_sandbox_after_a_kill`](bug-each-provider-starts-a-sandbox-after-a-kill.md) After one kill, each busy provider started a sandbox. Superseded by [198](198-providers-are-not-rehearsed.md).
- [`empty_disk_behind_a_cut_halts_the_upgrade`](bug-empty-disk-behind-a-cut-halts-the-upgrade.md) An empty disk behind a cut link halted the upgrade. Superseded by [190](190-one-planned-stop.md).
- [`eventsource_ends_during_an_upgrade`](bug-eventsource-ends-during-an-upgrade.md) A browser's watch ended during a rolling upgrade. Superseded by [190](190-one-planned-stop.md).
- [`old_cluster_loses_more_than_planned`](bug-old-cluster-loses-more-than-planned.md) Below cluster version 7 a recovery lost more than its plan said. Superseded by [190](190-one-planned-stop.md).
- [`rehearsal_reaches_a_service`](bug-rehearsal-reaches-a-service.md) A provider's rehearsal can reach its service. Superseded by [198](198-providers-are-not-rehearsed.md).
- [`sandbox_lacks_service`](bug-sandbox-lacks-service.md) Two kills parked all calls of a sound service for good. Superseded by [198](198-providers-are-not-rehearsed.md).
- [`slow_providers_hold_turns`](bug-slow-providers-hold-turns.md) After a crash, slow providers held up turns in the sandbox. Superseded by [198](198-providers-are-not-rehearsed.md).
- [`tiny_repeats_starve_other_tokens`](bug-tiny-repeats-starve-other-tokens.md) Tiny repeats of a large body starved other tokens. Superseded by [185](185-redeliveries-by-digest.md).
- [`typed_read_zeroes_a_moved_field`](bug-typed-read-zeroes-a-moved-field.md) A typed read gives 0 for a field that has moved, or a renamed optional one. Superseded by [186](186-typed-reads-ask-the-node.md).
- [`upgraded_client_gets_409`](bug-upgraded-client-gets-409.md) An upgraded client got 409 for a redelivery. Superseded by [185](185-redeliveries-by-digest.md).
- [`zero_field_in_a_long_list_gets_409`](bug-zero-field-in-a-long-list-gets-409.md) A zero field in a long list got 409. Superseded by [185](185-redeliveries-by-digest.md).
