# A lease that was read too seldom

**Problem.** One run of `split-long`, under a load average of 130 to 200, saw the smaller side at work 5.8 s after the cut ([108](108-mail-that-is-pulled.md)).
The promise is 5 s. The lease ends after 4, and the last second was meant for work in flight. That run's record is gone, so we looked for every way in which it could happen.

| Suspect | Finding |
| --- | --- |
| A contact that is processed late | No. A contact is dated by our own question, so every delay makes it older ([15](15-the-majority-lease.md)). |
| A late ticker | **Yes.** A request read the lease as it came in, but a leader only at its tick. Until that came, whatever was in a mailbox, and all mail and timers, could commit. On a starved node a tick may be seconds late, and after a pause nothing makes it run first. |
| A late gateway | **Yes.** It passed on whatever a host had answered, however long that had lain in its socket. In virtual time, with a gateway that reads ever later, the last answer came 6.3 s after the cut. |
| The drill's clock | Possibly. It counts from before it starts `nft`, and times an answer when its own process reads it. Both err towards blaming the nodes, so we left them. |

A second of slack is a guess at how late a node can be, and a shorter lease would be another, at the cost of lapses on the larger side.
So the lease, which is one reading of the clock, is now read at each step that it guards: before an entry is proposed, before its commit is acknowledged,
before a read is confirmed, and before a gateway passes on an answer. The first three end the lead at once. Each has a test that failed before.

**What remains.** An entry that was proposed in time may reach a follower's disk later. Nobody hears of it until the heal, and its turn's time is within the lease.
And a process can always be stopped between its last look at the clock and its write to a socket. No design closes that gap, and the answer is then true, only late.
