# Replicas skip the read of a cold head

## The problem

A replica takes a turn only if it follows the actor's last one. It keeps recent actors' positions in memory, as *tips*, and read the head of any other from the store.
So the first turn of a cold actor cost four reads: the host's, and one on each replica, on the one goroutine that applies its shard. With 100,000 new actors on an empty store, the replicas' took 4 µs an event, of 10 for all applying.

## Options

| | Verdict |
| --- | --- |
| Followers trust the leader | Unsafe. The leader judges a turn only as it applies it. If it then rejects one that followers took, their rows differ. |
| Nobody checks a cold actor | All agree only if all call the same actors cold, and each forgets tips by its own memory. It also gives up the check. |
| Read ahead on other goroutines | Hides the wait, and saves no work. |
| **Prove that the read would agree** | Built. |

## The argument

A session numbers its entries. An activation's first turn says which of them had been applied when the host read the head. A replica knows from which entry on its tips are complete.
If that reaches back to the host's read, and it has no tip for the actor, no turn of that actor has been applied since. The head is then what the host read, and the turn follows it.

Otherwise it reads, as before: after a restart, a snapshot, or dropping tips. Either way its verdict is the same, so replicas still agree whatever each remembers. A second activation of an actor is still rejected.
`TestColdHeadIsReadOnlyIfItMayHaveChanged` has one whose rival's tip is remembered, crowded out, or dropped on one replica.

## What it gives up

A replica whose head is wrong through a fault of its own used to reject the turn, and drift further. It now overwrites that head with the right one. And if the host's own head is wrong, the followers no longer contradict its turn.
The store's checksums and the comparison of rows remain for both.

A turn that keeps its state, or sends a delta, still needs the old head, and reads it.

The read has left the profile. Its gain was measured only together with [the rest of that change](218-a-turn-encoded-once.md), and not on a store larger than memory, where it should matter most.
