# Decisions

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
- [60](60-calls-to-the-outside.md) Calls to the outside world, and their keys. **Partly superseded**: keys by [causes](../bugs/recovery/bug-restore-pays-twice.md) and [196](196-naming-calls.md), and endless retries by [197](197-holding-and-ending-calls.md).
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
- [102](102-handlers-that-kill.md) Handlers that kill their process: a flight recorder and a sandbox. **Superseded** by [530](530-go-in-workers-after-a-crash.md).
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
- [124](124-partitions-that-expire-whole.md) Partitions that expire whole: a full store was slow not for its many rows, but because new ones fell among old. **Partly superseded**: ids are [kept by default](../bugs/erasure/bug-id-forgotten-after-retention.md).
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
- [198](198-providers-are-not-rehearsed.md) No sandbox runs a provider. **Superseded** by [530](530-go-in-workers-after-a-crash.md).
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
- [364](364-where-the-time-goes-at-full-size.md) Where the time goes at full size.
- [365](365-a-collapse-under-overload.md) A collapse under overload.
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

## Reviews and attacks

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

## Towards 0.1.0

- [318](318-settings-from-amazons-library.md) Settings from Amazon's library, and a probe of conditional writes.
- [332](332-what-clients-omit.md) What clients omit keeps its meaning.
- [333](333-doubt-beneath-a-marshaler.md) Beneath a `MarshalJSON`, doubt fails the read.
- [334](334-storing-what-does-not-come-back.md) Storing what does not come back.
- [335](335-an-old-fold-declares-its-meaning.md) An old fold declares its meaning.
- [344](344-one-decoder-where-one-will-do.md) One decoder where one will do.
- [345](345-a-baseline-between-two-releases-of-one-wire.md) A baseline between two releases of one wire version.
- [346](346-what-the-root-and-the-command-hold.md) What the root and the operator's command hold.
- [349](349-fitting-what-is-around-us.md) Fitting what is around us.
- [352](352-chains-in-the-default-order.md) Chains in the default order.
- [354](354-recoveries-tried-on-real-nodes.md) Recoveries and restores, tried on real nodes.
- [355](355-a-late-call-by-a-made-up-key.md) A late call by way of a made-up key stays an open bug.
- [356](356-twelve-proofs-checked.md) Twelve proofs, checked.
- [358](358-the-main-job-tried-on-real-nodes.md) The main job, chains and the upgrade, tried on real nodes.
- [359](359-values-indexes-and-timers-tried-on-real-nodes.md) Values, indexes and timers, tried on real nodes.
- [360](360-a-trial-of-the-connector.md) A trial of the connector.
- [361](361-trying-the-edges.md) Trying the manual, S3, watches and keys on real processes.
- [362](362-the-default-order-measured.md) The default order, measured.
- [363](363-the-fields-own-words.md) The field's own words.
- [370](370-news-of-hosts.md) News of hosts: no door waits for a time-out at a silent one.
- [371](371-overlapping-chains-and-answers-in-parts.md) Overlapping chains, and answers in parts.
- [372](372-room-by-host.md) Room by host, and where a refused message goes.
- [373](373-what-a-plain-request-costs.md) What a plain request costs, and what limits one actor.
- [380](380-silence-by-node.md) Silence by node.
- [381](381-a-ring-of-four-peers.md) A ring of four peers. **Superseded** by [365](365-a-collapse-under-overload.md).
- [382](382-hosting-by-capacity.md) Hosting by capacity.
- [383](383-a-needed-replica-applies-last.md) A needed replica applies last.
- [390](390-copies-that-no-write-waits-for.md) Copies that no write waits for.
- [391](391-work-that-can-wait.md) Work that can wait.
- [400](400-a-session-in-parts.md) A session in parts.
- [401](401-the-hosts-processor-time.md) The host's processor time, and the collector.
- [402](402-bursts-of-timers.md) Bursts of timers.
- [403](403-small-receipts-designed.md) Small receipts: a design, not built.
- [410](410-late-calls-wait-until-the-books-are-settled.md) A late call waits until the books are settled.
- [411](411-a-diverged-replica-can-still-host.md) A diverged replica can still host.
- [420](420-one-archive-of-the-logs.md) One archive of the shards' logs.
- [430](430-actors-in-python.md) Actors in Python: workers that keep nothing, and lanes that run ahead.
- [431](431-two-decoders.md) Two decoders for one value.
- [432](432-a-worker-that-fails.md) A worker that fails, and forks.
- [440](440-holding-and-pacing-a-service.md) Holding and pacing one service.
- [441](441-seeing-a-bad-release.md) Seeing a bad release.
- [442](442-redoing-refused-turns.md) Redoing refused turns.
- [443](443-a-field-that-is-carried.md) A field that is carried.
- [444](444-changing-the-retention.md) Changing the retention, and counting the disk.
- [450](450-quick-failovers-and-chains-tried-on-real-nodes.md) Quick failovers, chains and kept logs, tried on real nodes.
- [455](455-trying-the-repair-of-a-bad-release.md) Trying the repair of a bad release.
- [458](458-a-trial-of-actors-in-python.md) A trial of actors in Python.
- [461](461-trying-the-archive.md) Trying the archive.
- [470](470-two-checks-that-went-with-overlapping-chains.md) Two checks that went with overlapping chains.
- [471](471-a-busy-actor-at-a-late-host.md) A busy actor at a late host.
- [472](472-gathering-plain-requests.md) Gathering plain requests.
- [480](480-a-shard-that-has-moved-stays.md) A shard that has moved stays.
- [481](481-what-a-commit-costs.md) What a commit costs.
- [482](482-what-held-a-catch-up-back.md) What held a catch-up back.
- [490](490-two-changes-to-the-store-reviewed.md) Two changes to the store, reviewed.
- [491](491-a-memtable-by-hash.md) A memtable by hash, and reads that pass the line.
- [500](500-a-bound-on-the-handlers-series.md) A bound on the handlers' series.
- [501](501-overload-that-fed-on-itself.md) Overload that fed on itself.
- [502](502-what-flat-actors-would-gain.md) What flat actors would gain, and what was done instead.
- [510](510-calls-under-an-operators-hold.md) Calls under an operator's hold.
- [511](511-a-collection-that-no-test-can-see.md) A collection that no test can see.
- [512](512-the-promises-checked-at-version-13.md) The promises checked at version 13.
- [520](520-a-standby-is-a-restore-that-does-not-finish.md) A standby is a restore that does not finish.
- [525](525-trying-the-standby.md) Trying the standby on real processes.
- [530](530-go-in-workers-after-a-crash.md) Go in workers after a crash.
- [535](535-a-trial-and-review-of-workers.md) A trial and review of workers after a crash.
- [538](538-actors-in-typescript.md) Actors in TypeScript.
- [540](540-settling-the-books-for-every-loss.md) The books are settled only by a word that covers every loss.
- [541](541-an-omitted-enum-needs-a-recorded-writer.md) An omitted enum is read only from a recorded writer.
- [542](542-a-checksum-in-the-memtable.md) A checksum in the memtable, and what no check can do.
- [543](543-refusing-to-drop-later-turns.md) A recovery does not drop other actors' later turns unasked.
- [544](544-a-hold-that-outlasts-the-leases.md) A hold's answer outlasts the leases.
- [545](545-four-fixes-tried-on-real-nodes.md) Four fixes tried on real nodes.
- [550](550-the-full-size-without-the-ring.md) The full size without the ring.
- [551](551-the-full-size-after-the-mends-of-overload.md) The full size after the mends of overload, and the debt of merges.
- [560](560-a-promotion-names-its-primary.md) A repeated promotion names its primary.
- [561](561-a-reply-is-judged-by-its-own-host.md) An omitted enum is judged by the host that wrote the reply.
- [562](562-a-crowd-waits-for-its-own-process.md) A crowd of watches waits for its own process.
- [563](563-two-losses-that-stay-open.md) Two losses that have neither a fix nor a proof.
- [565](565-merges-that-keep-their-pace.md) Merges that keep their pace.
- [566](566-the-store-against-its-aims.md) The store against its aims.
- [570](570-a-catch-up-waits-for-the-flushes.md) A catch-up waits for the flushes.
- [571](571-why-hosts-changed-so-often.md) Why hosts changed so often, on 36 machines and on 300 nodes.
- [572](572-where-a-zones-loss-and-return-stand.md) Where a zone's loss and return stand at 0.1.0.
- [575](575-the-long-waits-at-a-host-that-stalls.md) The long waits at a host that stalls.
- [580](580-the-release-of-version-13-measured.md) The release of version 13, measured.
- [585](585-the-promises-checked-for-the-release.md) The promises checked for the release.
- [590](590-what-javascript-loses-in-silence.md) What JavaScript loses in silence.
- [591](591-workers-that-cannot-fork.md) Workers that cannot fork.
- [595](595-a-newcomers-first-ten-minutes.md) A newcomer's first ten minutes.
- [596](596-the-first-target-on-this-engine.md) The first target on this engine.
- [597](597-a-trial-of-actors-in-typescript.md) A trial of actors in TypeScript.
- [598](598-what-the-seal-of-version-13-covers.md) What the seal of version 13 covers.
- [600](600-the-shape-of-the-code-at-0-1-0.md) The command line without its large type, and the shape of the code at 0.1.0.
- [603](603-the-rate-that-holds.md) The rate that holds at the full size.

## Cluster version 14

- [610](610-every-answer-names-its-question.md) Every answer names its question.
- [611](611-a-node-pins-its-code.md) A node pins its code.
- [612](612-no-worker-is-a-fork.md) No worker is a fork.
- [615](615-finishing-erasures-that-were-undone.md) Finishing the erasures that were undone.
- [616](616-a-timer-searches-at-its-turn.md) A timer searches at its own turn.
- [617](617-one-file-of-cases-of-doubt.md) One file of cases of doubt, for three clients.
- [618](618-when-a-turn-was-saved.md) When a turn was saved.
- [620](620-a-lease-on-the-archive.md) A lease on the archive.
- [621](621-check-then-seal-then-delete.md) Check, then seal, then delete.
- [622](622-the-archive-is-a-witness.md) The archive is a witness.
- [625](625-one-identity-for-a-refused-event.md) 625. One identity for a refused event.
- [630](630-a-load-loses-nothing.md) 630. A load loses nothing.
- [635](635-one-door-to-the-store.md) One door to the archive's store.
- [640](640-settings-are-unconfirmed-after-a-recovery.md) 640. Settings are unconfirmed after a recovery.
- [645](645-a-gate-for-runs-that-compute.md) A gate for runs that compute.
- [650](650-the-first-fixes-of-version-14.md) The first fixes of version 14: what they broke, and what they cost.
- [660](660-a-heap-of-steady-size.md) A heap of steady size.
- [661](661-the-storm-among-300.md) The storm among 300 nodes.
- [662](662-the-full-size-beside-the-last-release.md) The full size, beside the last release.
- [670](670-waiting-for-memory.md) 670. A send's path: waiting for memory, and what is left.
- [680](680-why-sends-waited-longer-than-reads.md) Why sends waited longer than reads.
- [681](681-slow-commits-that-drew-sends-out.md) Slow commits that drew sends out.
- [682](682-the-commits-hand-overs.md) The commit's hand-overs, and what a peer costs.
- [690](690-rows-that-quote-their-entry.md) Rows that quote their entry.
- [700](700-even-flushes-and-spills-from-the-log.md) Even flushes, and spills from the log.
- [701](701-the-stores-processor-time.md) The store's processor time.
- [710](710-what-a-snapshot-may-hold.md) 710. What a snapshot may hold.
- [711](711-rebooted-disks-wait-for-their-archive.md) 711. Rebooted disks wait for their archive.
- [715](715-the-work-of-a-redo.md) 715. The work of a redo.
- [716](716-a-node-pins-its-data-files.md) 716. A node pins its data files.
