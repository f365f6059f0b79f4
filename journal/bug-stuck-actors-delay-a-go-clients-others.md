# Thousands of stuck actors delayed a Go client's other messages

`stuck_actors_delay_a_go_clients_others`.

**Who found it.** One of our testers.

**How it showed.** After a rollback past a `Migrate`, 50,000 actors answered 503. A client that sent to them took over 40 s for its messages to sound actors, which another client had answered in 0.1 s.

**The cause.** The client could not tell one actor's 503 from a shard's. So stuck actors kept opening the breakers of shards that worked, and kept the window small. [The earlier fix](bug-stuck-actors-hold-up-their-shard.md)
tried the newest lines first, which fails while more stuck ones keep coming.

**The fix.** A host that is too old for an actor says `"actor_only": true` in its 503. The Go client takes that for a sign that the shard works, and backs off that actor alone. The answer still counts as unknown.
On real processes the sound messages now took under 0.1 s. Python and TypeScript have no breakers.

**Test.** `TestBugStuckActorsDelayAGoClientsOthers`.

**Cost.** A new field in errors, and in answers between nodes, with version 7. Earlier nodes and clients ignore it, and behave as before. With no breaker to hold them, each stuck actor is tried every 4 to 8 s,
which is more load than before, and its message may wait that long after the upgrade has ended.

## What is left

`stuck_actors_stop_a_go_client` is **open**. A message that has had a 503 stays in the client even after its context has ended, to keep its actor's order. An actor is known to be stuck only once it has been tried,
so messages to new ones are let in until 192 MiB are held, and then nobody's are. The mark does not change that: the tester's script still fails. A quota for small messages would only put it off.
The fix left to try is for the host to bar the message and say `settled`, as it does [for a handler that fails](bug-hung-message-blocks-its-sender.md). That costs a commit for each, and frees only those whose callers have left.
