# Every recovery founds a history

## The problem

Nodes deduced from rosters, epochs and version numbers whether two tables came from rival recoveries. Where the deduction failed, the table with the higher version won:
its side removed the other, or had its disks set aside. Six open bugs had that cause, and four of them lost acknowledged turns.
`vouch` also had a second meaning, "go back to these old folders", for which the table's version leapt by the clock.

## The rule

Each recovery draws a random id, and fixes the list of histories that it gives up. A node serves only if its history has given up every other that it has met.
A list names only older ids, so no two histories have given each other up, and of two that have met at most one serves. It is `recovery.Meetings`, which is pure.

We wrote the type with a model that tries every order of greetings, lost answers and recoveries with any seats, on three nodes.
With three recoveries it visits 160,276 states in about 30 s, and found no violation. By default it explores two.
The model and the product were written together, and the simulator's runs came after both.

## What the rule needed in the product

| Question | Options | Choice |
| --- | --- | --- |
| How are histories kept apart? | Each handler checks; filter by what gossip says of the peer; an id in every frame | Every frame and beat, for 8 more bytes. Gossip lags, and a handler that forgets to check mixes two logs. One kind of call passes: greetings, tables, and a plan's questions. |
| May ancestor and descendant talk? | Yes, as before, with epochs to protect them; no | No. After a return to old folders the absent node is an ancestor's, and its marks would convict the survivors. |
| How does a history stop? | Stop the hosts and let Raft go on; withhold the lease | The lease, which already stops turns, reads and calls. The directory then cannot commit, so a plan that chooses a side restarts it. No shard restarts for that. |
| How does a meeting spread? | Through the table; from node to node | Node to node: a stopped node's beats say so, and give no lease. A side may serve without a majority of its directory. |
| How are strangers found? | Poll nodes without a seat, as before; the id in the gossip profile | The profile. It costs 10 of its 512 bytes, and two tests of that limit were changed by as much. |
| Should every recovery restart the directory? | It would delete the path through the leader | No. A live directory may change the table between the survey and the write. |

One list was not enough. A node goes over only from an *ancestor*, so ancestors and rivals are two lists. And "has a seat in the plan" cannot be read from a later table,
in which the node may since have been replaced in the usual way. So the table also has the version at which its history was founded.

The price of keeping ancestors apart is a gap while nodes go over. On nine nodes in virtual time, with 2 to 12 ms on each link, the longest send during a recovery took 0.18 to 0.24 s in eight runs. On nine real processes it took 35 to 72 ms in three recoveries, beside 7 to 15 ms before them, and no send after the command had an old token. An earlier try, on a machine with a load average of 139, had stalls of seconds before and after. We have not measured it on hundreds of nodes.

## Going back to old folders

`recover --old-folders` surveys disks that are not trusted, restarts every shard, and retires every silent member. A survivor trusts its disk as it enters the new history,
but only in the process that the confirmation asked. Otherwise the same old folder, put back a year later, would clear itself by going over.
Copies of different ages now work, where the earlier was set aside before. The table's leap is deleted, so a wrong `vouch` has one defence less. The leaps of terms and boots stay.

The automatic recovery of a second node that died as it joined founds no history. It can lose nothing, and a new id would hold calls with no operator there to release them.

## Wrong guesses

- We first refused a recovery's rows if the settings had changed since the plan. A vouch changed them, so `recover` failed just after one. The leader now merges only the history's fields.
- A stopped node that restarted never trusted its disk: gossip showed a replica peer alive, which was of the other history and so never answered. The check now takes such a node for dead.
- Two safeguards were caught by their tests only because a given-up node used to take the new table. Each has a test of its own now.

## What it costs

One stray node of a rival, even without a quorum, now stops a cluster until an operator recovers it. Before, it was ignored. The rule cannot tell a stray from the side that is wanted.
A given-up node, or one whose admission the survivors missed, no longer rejoins by itself.

We expected less code, and got more: package `directory` lost 227 lines, the new package `recovery` has 393, and the wire, the tokens and the commands gained 217.
The old deduction stays, in 20 lines, for tables from before there were ids.

## The simulator

`TestRecklessRecoveries` recovers both sides of cuts and abandons sides, under load, with kills and power cuts. It checks that at most one history serves once all can meet, that no disk is given up,
that the side which is chosen last has every payment that no plan named and none of a rival, and that tokens rise.

It passed 190 seeds. To see that it can fail, we broke three things in turn. With no meeting saved, 6 of 6 seeds failed; with given-up nodes going over, 6; with no floor for the tokens, 5.
