# Mail waited for as long as clients kept its receiver's mailbox full

`clients_starve_an_actors_mail`, found by an independent tester: an account took 3,600 messages of clients in 30 s, and none of its mail.

**Cause.** Clients and mail had one share of a mailbox. Small messages refilled each gap before it was wide enough for a large delivery.

**Fix.** Promised work is judged only by the promised work that the mailbox has. Clients are judged by all of it, and so give way.
Mail may still be refused for other mail. That loses nothing and keeps its order, since it stays in its sender's outbox.

**Test.** `TestClientsLeaveRoomInAMailboxForWhatIsPromised`.

**Cost.** A mailbox can for a moment hold two shares, one of each kind.
