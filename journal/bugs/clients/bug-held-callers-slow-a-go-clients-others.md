# Callers that `Go` holds slow a Go client's others

`held_callers_slow_a_go_clients_others`. **Fixed.** It came with [the fix that has `Go` hold its caller](bug-waiting-callers-fill-a-go-client.md), was never released, and gave no wrong answer.

**Who found it.** One of our testers.

**How it showed.** After a rollback, 20,000 goroutines each passed `Go` a message for a stuck actor. A sound actor then took 13 sends a second from that client, and 223 from another.

**The cause.** All held callers waited on one channel, which every answer closed. So each answer woke them all, and they queued for the client's lock.

**The fix.** Each has a channel of its own. That is closed when its message is answered, or when it is the oldest that is held and there is room to keep it. The same trial now gives 134 and 133 sends a second.

**Cost.** Held callers leave in their order, so a small message's may wait for room for a large one that came first.

**Test.** `TestBugHeldCallersSlowAGoClientsOthers`. It checks who is woken, since a fake clock does not show CPU time.
