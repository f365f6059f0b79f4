# The majority lease

## The problem

A node on the smaller side of a cut must stop within 5 s, and a node on the larger
side must never stop because of it. Counting the live members in the gossip view
does not do. In the 170/127 split below, the view needed 5.6 s to settle even on the
larger side. And a process that wakes from a pause still holds its old view.

## Ages instead of counters

The plan was that each node raises a counter, gossips the vector of all counters, and
believes a vector only if it echoes its own recent counter. We did not build it,
because three difficulties showed on paper. After a heal neither side can echo the
other, so nothing is believed; and believing only the sender's own counter is no
cure, since across a one-way cut the deaf side's counters then pile up on the other
side and pass for contact. Counters must survive restarts. And a thousand of them fit
in one packet only if they wrap.

What we built: four times a second a node sends a random peer a reading of its own
clock. The peer echoes it, with one byte for each seat: how long ago it was last in
contact with that seat. The asker counts those ages back from its *question*, so any
delay only makes a contact look older. The peer asks in return, so three packets carry
two vectors. The lease ends 4 s after the moment since which more than half the seats
have been heard. `internal/membership/contacts.go` has the argument, and a property
test checks its invariant under delays, repeats and changing rosters.

Seats are numbers, and a number can go to another node. Each row of 32 seats therefore
carries a hash of its identities, and only rows that match are merged. One hash for
the whole roster would have split the cluster at every admission.

## Hurrying

After a cut half of a node's questions are lost, just when it needs news of nearly
everyone who is left. So with less than 2.5 s in hand it asks four peers at a time.
The least that was left of any lease on the larger side, of 300 seats in virtual time:

| Split | One peer at a time | Four when short |
| --- | --- | --- |
| 170/127 | 0.90 s | 2.08 s |
| 151/146 | **one lease lapsed** | 1.76 s |
| 501/499, of 1,000 | not run | 1.61 s |

## Measured

The slowest node's time. Up to 300: one process for each member, running only this
package, on loopback on a busy 32-core machine; the cut dropped packets in the sender.
1,000: virtual time. One run each.

| Members | 10 | 100 | 300 | 1,000 |
| --- | --- | --- | --- | --- |
| Lease gained after a cold start | 0.18 s | 0.23 s | 0.30 s | 0.46 s |
| Lost on the smaller side of a cut | 3.95 s | 4.00 s | 4.11 s | 4.00 s |
| Gained again after the heal | 0.19 s | 0.15 s | 0.31 s | 0.74 s |
| Lapses on the larger side | 0 | 0 | 0 | 0 |

With nine processes on four cores, each with 32 spinning goroutines on its one thread,
no lease lapsed on the larger side in either of two runs. The starved observers on the
smaller side reported the loss after 4.3 s and 5.1 s. That includes their own waits to
apply the cut and to look; `InMajority` reads the clock at each call.

## Limits

- The clock must run during a pause. Go's monotonic clock does under SIGSTOP, but may
  not while a whole machine is suspended. That can break promise 5 and no other.
- A beat for 1,100 seats fits a 1,500-byte packet, encrypted. Much beyond that it
  depends on IP fragmentation.
- A lease gained under one roster runs its term under the next.
