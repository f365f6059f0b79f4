# A lease that was read too seldom

**Problem.** One run of `split-long`, under a load average of 130 to 200, saw the smaller side at work 5.8 s after the cut ([108](108-mail-that-is-pulled.md)).
The promise is 5 s. The lease ends after 4, and the last second was meant for work in flight. That run's record is gone, so we looked for every way in which it could happen.

| Suspect | Finding |
| --- | --- |
| A contact that is processed late | No. A contact is dated by our own question, so every delay makes it older ([15](15-the-majority-lease.md)). |
| A late ticker | **Yes.** A request read the lease as it came in, but a leader only at its tick. Until that came, whatever was in a mailbox, and all mail and timers, could commit. On a starved node a tick may be seconds late, and after a pause nothing makes it run first. |
| A late gateway | **Yes.** It passed on whatever a host had answered, however long that had lain in its socket. In virtual time, with a gateway that reads ever later, the last answer came 6.3 s after the cut. |
| The drill's clock | **Yes, too.** It times an answer when its own process reads it, and that process is starved with the rest. See below. |

A second of slack is a guess at how late a node can be, and a shorter lease would be another, at the cost of lapses on the larger side.
So the lease, which is one reading of the clock, is now read at each step that it guards: before an entry is proposed, before its commit is acknowledged,
before a read is confirmed, and before a gateway passes on an answer. The first three end the lead at once. Each has a test that failed before.

**What remains.** An entry that was proposed in time may reach a follower's disk later. Nobody hears of it until the heal, and its turn's time is within the lease.
And a process can always be stopped between its last look at the clock and its write to a socket. No design closes that gap, and the answer is then true, only late.

## The drill's part

After the change, `drill split` with 170 nodes on eight cores gave "the smaller side's last answer" as 3.4, 4.1, 4.4, 4.8, 5.0 and **6.0 s**. No turn was committed after 5 s in any run, and the check `minority` held in the last.
So we had each node log when its lease ended, and any answer that it wrote after that, and ran 45 nodes on two busy cores three times.

| Run | The last lease ended after | Answers written after that | The drill's figure |
| --- | --- | --- | --- |
| 1 | 4.01 s | None | 0.2 s |
| 2 | 3.97 s | None | **4.9 s** |
| 3 | 4.02 s | None | No answer |

In the second, about a second lay between a node's write and the drill's reading of it. That would also explain the 6.0 s, but that run had no such log, so it is not proved.
We had also suspected `nft`, which took 1.7 to 3.2 s to return. The leases show that its rules were in force at once.

The drill is unchanged. Its figure can only blame a node wrongly, never excuse one, and on an idle machine it is the strictest that we have. On a starved one, go by the turns and by `minority`.
