# Messages to actors that hung held up a client's others

`hung_actors_stop_a_clients_others`.

**Who found it.** One of our testers.

**How it showed.** A client sent to 1,000 actors whose handler overran. Its sends to sound actors then took 25 s in Python and TypeScript. In Go, behind 10,000, they took up to 18 s.

**The cause.** Only an answer widens a window. Calls waited for it in order, so no sound one could show that the host was well until all ahead of it had timed out.
Go's breaker tries the newest lines, but those trials waited behind all retries.

**The fix.** While calls fail, the newest get a turn too.

- Python and TypeScript let one more call go every 200 ms for as long as none gets through, by turns the next and the newest.
- Go takes a shard's newest untried lines first while most first attempts fail, and a trial of a message that was never sent goes ahead of the retries.

Each actor's own order is untouched. With the tester's script the median is now under a second in Python and TypeScript, and the longest 5 s.

**Tests.** `TestBugHungActorsStopAClientsOthers`, and "a call gets past a queue of calls that hang" for the other two.

**Cost.** Up to five more requests a second to a host that fails them all. During an outage, later calls to different actors may be tried before earlier ones.

**What is left.** A sound call can still wait some seconds. One that has thousands of hung ones both before and behind it, and no other sound one to widen the window, waits its turn as before: no client can tell it from them.
That is **still open**, as [`lone_call_waits_among_hung_ones`](../calls/bug-lone-call-waits-among-hung-ones.md). In Go against a stand-in, it takes 97 s behind 1,000, and over ten minutes behind 5,000.

**Not taken.** To widen the window on a 503. A host that is overloaded, or whose disk is slow, gives those too.
