# How the parts fit

Keelhaul joins three known ideas. Each does one job well and leaves a gap that
another one fills.

## Virtual actors say what to run

In Orleans an actor (a *grain*) is a name that can always be sent to. The runtime
brings it into memory on some server when a message arrives, runs one turn at a
time, and drops it when it is idle. If the server dies, the next message brings
it up elsewhere. Nobody creates, finds or restarts an actor, and so 40 million of
them can exist while 2 million take up memory.

What this cannot give is a single copy. Orleans' default directory of activations
is eventually consistent, and its documentation says that two activations of one
grain may exist while the cluster is unstable [1]. The store is left to notice, by
a version tag on each write [2]. That protects the state, but not a message that
the losing copy has already sent, nor a read that it answers from memory.

We take the model. We have no directory of activations: an actor's hash names a
shard, and the shard has one host. And a turn's reply, messages and timers go into
the same write as its state.

## Gossip says where to run it

In SWIM [3] each node probes one other at a time. If that fails it asks a few
peers to try, and if they fail too it spreads a suspicion, which the suspect may
refute before it turns into a verdict. The work per node hardly grows with the
cluster. SWIM assumes that the prober is healthy, so an overloaded node accuses
the innocent. Lifeguard [4, 5] makes a node that misses expected answers slow its
own probing, and gives a suspect more time when nobody else confirms the charge.

What this cannot give is truth or agreement. A paused node looks exactly like a
dead one, two nodes may hold different lists, and each side of a cut concludes
that the other has died.

So gossip only chooses. A shard's host is its first replica that is alive and
willing, which every node works out for itself. A wrong choice wastes time.

## The fence says whose writes count

A lease is a right that ends at a known time, so that a dead holder does not keep
it for ever. But a holder can be paused between checking its lease and writing,
and the write can be delayed on its way. The cure is to number the holders and
have the *store* refuse any but the latest. Chubby calls the number a sequencer
[6]; the usual name now is a fencing token [7].

Our store is the shard's Raft log. A new host first commits a fence, which gives it
a higher token. Every turn carries the token and the position that it expects, and
every replica checks both. No clock is involved, and so a new host need not wait
for the old one's time to run out.

What this cannot give is progress, since something else must decide when to fence;
or a fresh read, since a deposed host that only reads never meets the fence. Reads
therefore confirm the leadership with a majority of the replicas. Nor does it stop
a minority: the smaller side of a cut may hold two of a shard's three replicas, and
could commit there quite safely. We promise that it will not, and that is the one
job of our only timed lease, the [majority lease](15-the-majority-lease.md).

## Which promise rests on which

| Promise | Rests on | Holds even if |
| --- | --- | --- |
| 1. Applied exactly once | The message's id, saved in its turn's own entry | gossip lies, the lease is off |
| 2. Saved on a majority before anything is released; fresh reads | Raft's commit; the read barrier | gossip lies, the lease is off |
| 3. One history, no stale writes | The token and the position, checked by every replica | gossip lies, the lease is off, clocks are wrong |
| 4. Order; timers fire once | Numbers and timers saved with the turn | gossip lies, the lease is off |
| 5. A minority refuses work | The majority lease, so clocks that run at about the same rate | gossip lies |
| 5. Actors resume within 15 s | Gossip to choose a host, one fence a shard, activation on demand | (this is the one that bad gossip can break) |
| 6. An old or empty disk catches up first | The disk's own identity and its sync numbers, as its peers remember them | the lease is off |

## Sources

We read the relevant parts of 1, 2 and 5, and memberlist's source. The papers and the essay are where the
ideas come from; we worked from summaries of them.

1. Microsoft, [Orleans grain directory](https://learn.microsoft.com/dotnet/orleans/host/grain-directory).
2. Microsoft, [Grain persistence](https://learn.microsoft.com/dotnet/orleans/grains/grain-persistence/) and [InconsistentStateException](https://learn.microsoft.com/dotnet/api/orleans.storage.inconsistentstateexception).
3. Das, Gupta and Motivala, [SWIM](https://www.cs.cornell.edu/projects/Quicksilver/public_pdfs/SWIM.pdf), 2002.
4. Dadgar, Phillips and Currey, [Lifeguard](https://arxiv.org/abs/1707.00788), 2017.
5. HashiCorp, [Serf's gossip protocol](https://github.com/hashicorp/serf/blob/master/docs/internals/gossip.html.markdown).
6. Burrows, *The Chubby lock service for loosely-coupled distributed systems*, 2006.
7. Kleppmann, *How to do distributed locking*, 2016.
