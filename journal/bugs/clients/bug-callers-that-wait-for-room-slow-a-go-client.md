# Callers that wait for room slow a Go client

`callers_that_wait_for_room_slow_a_go_client`. **Fixed.** It broke P80.

**Who found it.** One of our testers.

**How it shows.** The messages of 800 stuck actors fill `MaxPendingBytes`, and 20,000 more goroutines wait in `Send` for those actors, with no time limit. Sound actors take 94 sends a second from that client, against 2,638 from another. The release of version 9 has it too.

**The cause.** They wait in `admit` on a channel that every answer closes. All wake, queue for the lock, and sleep again.

**The attempt.** We admitted such a caller at once, since it holds its message anyway. The test then passed, as did the client's other tests of its room. But the client would then retry every such message, with no bound on their number.
We did not measure what that does to the nodes, and did not keep it.

**The fix.** Those callers wait on channels of their own: one that is closed when stalled messages have room or a shard recovers, and one of their actor's line.

**Test.** `TestBugCallersThatWaitForRoomSlowAGoClient`. It checks who is woken; the rate was not measured again.
