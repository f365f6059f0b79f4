# Calls under an operator's hold

**The problem.** `TestPaymentsAreHeldAndPacedUnderFaults/5` failed for 6 runtime seeds of 32: a settle took up to 27 s to reach
the provider, against a limit of 15 s. The checker did not know that an operator was holding the payments.

**Is the product slow to release?** No. Each of the operator's requests was recorded. In all six runs it picked, at random,
the one node that had no power three times running, and waited out its time-out of 5 s each time. The next request, to a live node,
was acknowledged within 51 ms. In the two runs that were read further, the first debit followed within 0.6 s.

**Options.**

| Option | Result |
| --- | --- |
| Record a hold as an outage | Not built. It would excuse timers, fees and sends too. |
| Let a hold reset the calls' clock, as a fault does | Not built. Holds come every 2 to 4 s, so no call could ever be late. |
| Stop the calls' clock from the first request to the acknowledged release | Chosen. In 44 runs the worst wait outside holds was 3.3 s. |
| Also limit each hold and release to 15 s from its first request | Failed 8 seeds of 32, on the operator's three time-outs. |
| The same, less the requests that failed at a node under a fault | Chosen. 44 runs of 44 pass. |

Making the operator avoid dead nodes would have changed the workload. It is as it was.

**What got weaker.** Calls are excused from the operator's first request, even if that went to a dead node and held nothing.
From the outside nobody can tell whether it took effect.

`TestAHoldExcusesOnlyItsOwnTime` has the good and the bad histories.
