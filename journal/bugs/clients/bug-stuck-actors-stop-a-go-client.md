# Messages to stuck actors filled a Go client, and stopped its others

`stuck_actors_stop_a_go_client`.

**Who found it.** One of our testers.

**How it showed.** After a rollback past a `Migrate`, a client sent 100 kB to each of 2,500 actors that answered 503, and allowed each 5 s. Then 125 of its 160 messages to sound actors failed after 40 s.

**The cause.** A 503 leaves a message in doubt, so it stayed in the client after its caller had left, to keep its actor's order. At 192 MiB nothing more was let in.

**The fix.** The doubt can now be ended. A host that is too old for an actor bars the sender's copies when asked to, and says `settled`, as it does [for a handler that fails](bug-hung-message-blocks-its-sender.md).
The client asks only when stuck messages have used up `MaxPendingBytes`, and only for one whose caller has left. Then it drops that. The tester's script holds. Python and TypeScript have no such budget.

**Test.** `TestBugStuckActorsStopAGoClient`.

**Cost.** A small commit for each message that is dropped. A Go client of an earlier release asks at every retry, so it costs one every 4 to 8 s for each stuck actor. A host of an earlier release settles nothing, and its clients fill as before.
