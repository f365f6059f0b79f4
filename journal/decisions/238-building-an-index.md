# Building an index, whoever hosts

## The problem

Only the host runs the program, and in a deploy or a rollback any build may host. One turn under a host that lacks an index makes it wrong, with nothing to show that.

## Where to record what is built

| Option | Why not, or why |
| --- | --- |
| In the shard's `Meta`, as feeds are | This was the plan. But a backup has only rows, and its slices fall into other shards, so every restore would rebuild every index. |
| **A catalog in each slice** | It goes wherever the rows go that it describes, and goes back when they do. A fence reads one short span. |

So the voiding is not in the fence's own entry, but in a second that `Fence` waits for. No turn lies between them, and a host that dies there has changed nothing. If the last host declared the same, there is no second entry.

## Other decisions

- **One job for all indexes.** A visit gives an actor just the entries that it should have, so the same code adds, changes and removes. With a job for each, three new indexes would activate every actor three times.
  The price: indexes that are being built together become ready together. One that is built goes on answering.
- **A migration counts as a new version.** Readers see the migrated state, so the index must too, and nobody would think of raising its version for that. It costs a build that may change nothing.
- **A state that cannot be indexed keeps the index unready,** and the error names the actor. To leave it out would be to answer with a part.
- **A shard with no actors is built at once,** so a new cluster never answers 503 for it.
- Nothing notices a function that changed under the same version. The actors then keep their old values until those change.

## A wrong guess

We expected an idle cluster to build at full speed. But the client that waited for the index made each node count as busy, and the sweep kept to its pace for that: a shard was at 49% after about 115 s, of a million actors in all.
Queries of indexes no longer count, and the same build took 46 s. Both ran on four cores, with other changes to the engine between them, but the first was at the pace's own limit.

## The check

In the simulator the first node lacks one of two indexes in every other life, so shards void and rebuild it as faults move them. The checker holds each page and count against the states that the journals allow.
With the voiding switched off it fails at seed 4, and with answers during a build at seed 8.

**Left open:** a simulated run has no garbage collector, and seed 28, with nine nodes and five replicas, passes its 3 GiB at 63 s. Without indexes and their reader it ends soundly at 85 s.
To decode each distinct catalog once in a fence, and not each slice's, did not mend that. The next suspect is the two rows in each of 16,384 slices, which every checksum and snapshot reads. It was not profiled.
