# Mail that is pulled, and searches that wait

Two things could grow without limit because their sender decided how much to send: the mail that a relay held, and the questions that
routers asked of a shard without a host. All real-time figures here are from one run each, on a machine that was very busy with other work.

## Mail

**Problem.** One message starts a handler that sends two more, for ever ([101](101-a-search-by-the-front-door.md#what-is-not-mended)). The relay kept every
waiting pair of sender and receiver in memory, in one queue, and a new host loaded them all. Our tests had slow receivers and long cuts, but no backlog larger than memory.

**What we built.** The outbox on the disk is the queue, and memory holds only what has *credit*.

- **Topics.** An outbox is sorted by the kind of message before the sender, so a new host finds one kind's mail without passing another's.
  Mail that the handlers of mail or timers send is a topic apart from the same message sent for a client, since only the first can multiply.
  A pair keeps its first message's topic for good, because order must hold across kinds. That costs no new row, and four bytes in a key.
- **Credit** is a fifth of the host's memory for messages. It is shared by a nested dynamic threshold: a topic, then its mail for one node, then one receiver or one sender.
  Each stops while there is still room beside it. New mail and a backlog have credit apart, so neither waits for the other.
- **A backlog** is a bitmap of slices and a cursor, for whichever of those ran out. It is scanned only when that has room again, a page at a time, and paced by the admission queue.
- **Mail that fails** waits in memory while a twentieth of the budget lasts, and after that as one bit. Mail that was refused for overload keeps its credit, and is tried again within half a second.

One node with two processors and `--memory 768MiB`, for 40 s. Every 10 s, 16 other actors sent themselves mail.

| Each turn sends two | Others' sends, before | Their mail | Resident | Others' sends, now | Their mail | Resident |
| --- | --- | --- | --- | --- | --- | --- |
| To new actors | All taken | 18 s, then never seen | 2,345 MiB | All taken | 117 ms or less | 683 MiB |
| Of 200 KiB, among 500 | None taken | | 3,542 MiB | All taken | 525 ms or less | 543 MiB |

Later, once all other memory counted too, the first peaked at 154 MiB with `--memory 256MiB`. After a restart with a mended handler, its backlog drained at 12,000 to 13,000 messages a second,
with 1.8 of the two processors busy. In virtual time, five nodes that were cut for five minutes applied the 18,618 messages that had waited within 1.0 s of the heal.

**It may cost speed.** In four pairs of runs of `keelhaul bench local` on six shared cores, the saturated rate was 24, 21, 6 and 18% lower with this change than without,
and the processor time for an event was 2% lower, and 15, 3 and 6% higher. The old code's own rate ranged from 12,000 to 44,000 a second, so this must be repeated on a quiet machine.
The suspects are the relay's one lock for all shards, and new mail's leaving from the goroutine that applies commits.

**Not built.** A scan of the outbox in its old order needs no new format, but after a failover the good mail is somewhere among millions of keys. An index by kind would add a row and its deletion to every message.

**What went wrong.** At first a backlog's own 8 KiB counted against the credit. Making one could then fill a receiver, ending it could make room again, and two backlogs passed a route to and fro
for ever. A test in virtual time hung about once in ten runs. It took three tries, of which two mended only the case in view. Now a scan changes nobody's room.
The topic was at first its name, which broke the bound on a turn's size; it is now a hash. And paying the admission queue for only every fourth read made no difference to the drain, so we left that out.

**What is left.** Nothing stops a runaway from filling the disk. `doctor` names its message after 15 s, and a deployment ends it.
Mail of the very same topic, from other senders, passes a backlog only while new mail has credit, and a runaway among ever new actors takes that too.

## Searches

**Problem.** A router polled the three replicas of every shard whose host it had lost, up to 750 times a second in all. That bounds the sender. After a heal, 300 routers sent it all
to the fifteen nodes of three machines, whose elections then took too long to end. Smaller clusters have too few routers to show it.

**What we built.** A router asks each peer one question, "what do you host?", and the peer holds it for up to 2 s while the answer is what the router has heard already.
A search is now only an entry in a list. Its circuit breaker opens after 5 s, and mail sleeps until a host has been *found*. It used to wake when gossip showed a majority,
which was too soon, and so had been made to sleep on for 2 to 6 s ([69](69-a-heal-that-fed-on-itself.md)). That delay is gone, and thirteen constants have become four.

| Switched off | Where | Result | So |
| --- | --- | --- | --- |
| The long poll, for the old search | 48 searches for 4 s, in virtual time | 9,238 frames from two nodes, Raft's included, for 3,409 | Kept |
| Only the holding of questions | The same | 129 probes for 12 | Kept |
| The delayed wake | The five-minute cut above, and the test of stranded mail | Both pass | Deleted |
| A pause of 8 s for peers that gossip counts out | The test of stranded mail, which counts dials | It passes: the transport paces its own dials | Deleted |
| Asking such peers at all | The same, with gossip that lies | The mail does not arrive | Kept |
| The circuit breaker | The tests of `router` and `node` | They pass | Kept all the same, or a cut's calls would fill the memory that a failover's need |
| The handshake's longer time-out in a slow crowd | `split-long`, 24 nodes, see below | Nothing can be concluded | Kept |
| The lobby's grace | The tests in `test/security` | They pass, but have no burst of honest clients | Kept |
| No grace at the transport's own handshake | `TestSlowStrangersLockNobodyOut` | With a grace it fails | One type of lobby, with the grace as a parameter |

We ran `drill split-long --nodes 24 --load 1500 --rate 100 --hold 40s` on four cores, under a load average of 130 to 200. Every shard had served 25.6 s after the heal with the old search, 16.2 s with the new,
and 20.4 s with the new and a fixed handshake time-out. All three missed the promise. The second, whose p99 was 5 s even before the cut, also saw the smaller side answer for 5.8 s.

**Handshakes between nodes do not wait in the admission queue.** The listener cannot tell Raft's connection from any other until the handshake is over, and the outage was not made of handshakes.
