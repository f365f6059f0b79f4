# Checking histories

## The problem

A run under faults records a few hundred thousand attempts, and a campaign
millions. Many have no known outcome. The checker has to be quick on that, and
must not be able to pass by accident.

## The journal names the order

A black-box checker searches for an order that explains the answers, and every
send with an unknown outcome doubles the search. Keelhaul serves each actor's
journal, so the checker takes that as the system's claim and tests the claim: it
must agree with every answer given earlier, with a second model of Parcelwise, and
with real time. Most checks are then one pass.

Porcupine keeps a set of bits as long as the history for each state that it
visits, which cannot work for one busy actor. It gets windows of 512 operations,
cut by position. What spans two windows is an operation placed behind something
that had already been answered, and a sweep finds those. We did not measure
Porcupine on whole histories.

The worst case, 2,000,000 operations on one actor with twenty in flight, took 5.0 s
for the first ten checks (`BenchmarkTwoMillionOperations`).

## What "within 15 s" means when faults overlap

A message's wait runs from its first attempt to its first answer, so it includes
what the client lost on dead nodes. The clock restarts when another fault begins.
A heal restarts it only if the fault left some journal without a majority.
Otherwise a system that resumes only thanks to the heal would pass whenever the
fault is shorter than 15 s. For the same reason most faults are held until the
load has got through, or for 20 s.

## Showing that it can fail

Each check has known-bad histories among its tests, each one good history spoiled
in one way. We also built a node that trusts its disk without asking its peers.
The `amnesia` scenario then failed on all four clusters where it drew an old disk,
with 115 to 681 violations of exactly-once each, and passed on the two where it drew
an empty one, which that safeguard does not concern.

## A wrong guess

The first version treated a journal that could not be collected as empty. On a
cluster that was merely stuck it reported 6,287 lost messages, none of which was
known to be lost. That is now one violation for each actor, in those words.
