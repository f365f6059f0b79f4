# Beside busy clients, an actor's timers fired out of order

`busy_actors_timers_fire_out_of_order`, found by an independent tester: while clients kept an auction's mailbox full, lots were closed before they were opened.

**Cause.** A timer was shed at the mailbox like a client's message, and came back a second later. The next one might find room meanwhile.

**Fix.** [Nothing from an agenda is shed](bug-answered-call-ends-unanswered.md), since an actor's allowance bounds it already. And the order no longer rests on how timers arrive: it is [checked at each one's turn](bug-slow-commit-swaps-two-timers.md).

**Test.** `TestClientsLeaveRoomInAMailboxForWhatIsPromised`.

**Cost.** A mailbox may hold up to 256 timers beyond its share.
