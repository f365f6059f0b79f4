# Thousands of stuck actors delayed a Go client's other messages

`stuck_actors_delay_a_go_clients_others`.

**Who found it.** One of our testers.

**How it showed.** After a rollback past a `Migrate`, 50,000 actors answered 503. A client that sent to them took over 40 s for its messages to sound actors, which another client had answered in 0.1 s.

**The cause.** The client could not tell one actor's 503 from a shard's. So stuck actors kept opening the breakers of shards that worked, and kept the window small. [The earlier fix](../calls/bug-stuck-actors-hold-up-their-shard.md)
tried the newest lines first, which fails while more stuck ones keep coming.

**The fix.** A host that is too old for an actor says `"actor_only": true` in its 503. The Go client takes that for a sign that the shard works, and backs off that actor alone. The answer still counts as unknown.
On real processes the sound messages now took under 0.1 s. Python and TypeScript have no breakers.

**Test.** `TestBugStuckActorsDelayAGoClientsOthers`.

**Cost.** A new field in errors, and in answers between nodes, with version 7. Earlier nodes and clients ignore it, and behave as before. With no breaker to hold them, each stuck actor is tried every 4 to 8 s,
which is more load than before, and its message may wait that long after the upgrade has ended.

That left [their messages filling the client](bug-stuck-actors-stop-a-go-client.md).
