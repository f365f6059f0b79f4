# A stricter simulator

## Callers who are rare and impatient

The simulator's load is busy and goes from node to node, so one request repairs a route for the next. It never saw
[a gateway that served nobody](../bugs/clients/bug-dead-host-is-never-forgotten.md). Each run of `make sim` now ends with a round of its own, in `test/sim/rare.go`.

Every node gets a caller for each of eight actors. A caller keeps to its node, asks every 10 s, and allows between 0.1 and 1 s. All must be served within three tries
after the last heal. The idle cluster then meets one more fault, and all must be served while that lasts, if a majority is left and the lease is on, and again after its heal.
In a third of the runs they then only read. The round comes after all else, so a seed's earlier course is as it was. `go test` and `make sabotage` do not play it.

With that bug's fix taken out of `internal/router/call.go`, seeds 3, 8 and 28 of the first 30 fail in this round.

## The wait for an operator

[Journal 153](153-changed-fault-tests-checked.md) found that the time until the operator vouches was excused for all actors. So was every watcher at the waiting node.
Now a fault can name the slices that it spared, and the checker excuses only work that needs an actor outside them:

- A shard must wait only if it has a replica on the waiting node and one on a lost disk, and no majority on the other nodes that do not wait.
  For a shard that is moving, both its old and its new nodes count, and no majority is assumed. This is worked out from the table, not from what the node says that it waits for.
- A send, a timer, a call and a watcher need their own actor. A fee and a question need two, since the sender's shard keeps the mail and the receiver's applies it.
- That the cluster is whole again needs every node to be ready, so it is excused as before.

A wait of the directory's replicas excuses no actor.

## At f6f7255

Seeds 210001 to 210800 and 1201001 to 1201080 held. With about 2,800 at the commits before it, that makes about 3,700 new seeds since `8ebcda1`, where we had aimed at 5,000.
Seeds 311001 to 311450 and 1301001 to 1301450 held at `aab71a6`, which makes about 4,600.
Seeds 312001 to 312200 and 1302001 to 1302200 held at `9946fe3`, which makes about 5,000.
