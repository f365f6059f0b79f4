# A split strands the actors whose replicas are on the smaller side

`split_strands_actors`, which is **open**. Promise 5 says that actors resume on the majority side within 15 s, and for these it is not kept.

**How it shows.** When 300 nodes split 170/130 at random, 40% of the shards have two of their three replicas among the 130. The 170 cannot serve them without a majority of
replicas, and the 130 must refuse. They wait until the heal. Nothing is lost.

**Why no fix is possible.** Take a turn that was acknowledged just before the cut, and the nodes that hold anything of it. If they are 130 or fewer, some split puts them all on the smaller side.
To the larger side that run is then the same as one in which the turn never happened. If it serves the actor, a read misses a committed turn, a redelivery is applied a second time, and the history forks.
So it must wait, unless every turn reaches 131 nodes before it is acknowledged; to survive 151/149, 150. That holds for any protocol, and for erasure codes, which make the
pieces smaller and not fewer. At 80,000 turns a second it is over ten million writes a second, where there are now 240,000.

**What the argument does not show** is that 40% is the least. For a cut that is blind to the placement:

| Scheme | Stranded, with 3 replicas | With 5 |
| --- | --- | --- |
| A majority of replicas, as now | 40% | 38% |
| Every replica acknowledges, and the larger side carries on from any one | 8% | 1.5% |

The second is another replication protocol. Each turn would wait for its slowest replica, every failure would wait for a change of the table, and some actors would still be stranded. We have not built it.
Nor can the larger side take messages and apply them later, since a 200 means applied.

**What an operator can do.** Real networks split along racks and zones, and not at random.

- Give each node a `--zone` that matches how the network can split. With three zones or more, each with under half of the nodes, cutting off any one strands nothing. With two, cutting off the smaller strands nothing.
- More replicas hardly help against a split near the middle. They do against a small one: with 30 of 300 cut off at random, three replicas strand 2.8%, and five 0.9%.
- During a split, `keelhaul status` counts the stranded shards as unavailable. Their sends get 503, and can be repeated with the same ids. Mend the network, and **do not run `recover`**.

**Test.** `TestBugSplitStrandsActors` is expected to fail.
