# Journal

One entry for each decision: the problem, the options, what was measured, and the
wrong guesses. Entries tell what happened at the time. For the code as it is, see
[ARCHITECTURE.md](../ARCHITECTURE.md).

## The design

- [01](01-how-the-parts-fit.md) How gossip, a fenced journal and consensus fit together.
- [02](02-keys-and-entries.md) Keys and entries: the choices that every disk depends on.
- [03](03-replicas-and-elections.md) Replicas, and who notices that a leader is gone.
- [04](04-the-host.md) The host, and why an activation keeps bytes.

## Speed

- [05](05-the-baseline.md) The baseline that later versions are timed against.
- [06](06-not-asking-the-store.md) Removing the two reads that every turn made.
- [07](07-where-the-log-lives.md) Where the log lives, and how the store is tuned.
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
- [24](24-forced-recovery.md) Recovering when consensus is lost.

## Nodes and disks

- [25](25-when-the-disk-fails.md) When the disk fails.
- [26](26-old-disks.md) Finding out that a disk is an old copy.
- [27](27-starting-and-stopping-a-node.md) Starting and stopping a node.
- [67](67-upgrades.md) Upgrades, the cluster version and golden files.
- [73](73-memory-with-cgo.md) Why a cgo build overshot its memory.

## Actors

- [30](30-the-actor-api.md) The API: a message is its own handler.
- [60](60-calls-to-the-outside.md) Calls to the outside world, and their keys.
- [61](61-asks-and-repeating-timers.md) Asks, and timers that repeat.
- [62](62-parking.md) Parking the messages that keep failing.
- [65](65-watching-and-listing.md) Watching an actor, and listing a type.
- [66](66-collections-and-ending.md) Collections, and ending an actor.

## Gateway and clients

- [31](31-json-at-the-gateway.md) JSON at the gateway.
- [32](32-bounding-the-gateway.md) Bounding the gateway's memory and time.
- [82](82-overload.md) Three times too much: letting work in at the pace of the processors.
- [85](85-cheaper-refusals.md) Cheaper refusals, and sends behind a refused predecessor.
- [35](35-order-in-the-client.md) Order in the client, without a round trip for each message.
- [36](36-batches-and-lanes.md) Batches and lanes in the client.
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
- [79](79-restore.md) Restoring, which is a forced recovery.

## Scale

- [50](50-real-power-loss.md) Real loss of power.
- [51](51-packets-are-the-cost.md) Why packets are the cost, and three ways to send fewer.
- [52](52-what-broke-at-each-size.md) What broke at each size.
- [53](53-hot-shards.md) Shedding shards from a hot node.
- [54](54-after-a-long-cut.md) Why a heal took 30 s, and what stranded work may cost.
- [49](49-sharing-a-host-at-a-heal.md) Why it still took 17 s, and how clients now share a host.
- [64](64-a-heal-with-no-time-to-spare.md) Why it took 26 s on one crowded machine, and what a client does under congestion.
- [68](68-a-refusal-is-dear.md) Why a small backlog waited for the large ones, and refusing the largest requests first.
- [69](69-a-heal-that-fed-on-itself.md) Mail that woke too soon, handshakes that were thrown away, and the replay of quiet shards.
- [55](55-the-tail.md) The tail at a low rate: zeros ahead of the log, and rounds on a crowded machine.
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
- [89](89-a-full-store.md) Making a full store cheaper: learned filters, the shape of the tree, and pages.
- [90](90-the-last-campaign.md) The last campaign, and a seed where the test was wrong.

## Hostile work

- [91](91-a-log-that-users-cannot-forge.md) A log that users cannot forge.
- [92](92-when-every-disk-is-condemned.md) When every disk is condemned: taking back, and salvage.
- [93](93-restarting-on-three-nodes.md) Restarting one of three nodes on the word of one peer.
- [94](94-values-that-come-back.md) Acknowledging only what will be read back, and a timer that drifted.
- [95](95-changing-a-type.md) Changing a type without losing a value.
- [96](96-one-chain-of-limits.md) One chain of limits on size, from a refusal's reason to a backup's page.
- [97](97-a-shard-that-stops-in-silence.md) A shard that stops in silence: a read that Raft dropped, and noticing a stall.
- [98](98-a-message-in-doubt.md) A message in doubt, whose retry is rejected.
- [99](99-a-missed-split-and-a-flood.md) Two suspicions confirmed: recovering from a replica that missed a split, and running out of file descriptors.
- [100](100-a-hostile-workload.md) A hostile workload for the simulator and for chaos runs, and which known bugs it finds.
- [101](101-a-search-by-the-front-door.md) A search for what else a client or a handler can break: forged hashes, timers that never end, and runaway mail.
- [102](102-handlers-that-kill.md) Handlers that kill their process: a flight recorder and a sandbox.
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
- [124](124-partitions-that-expire-whole.md) Partitions that expire whole: a full store was slow not for its many rows, but because new ones fell among old.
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
