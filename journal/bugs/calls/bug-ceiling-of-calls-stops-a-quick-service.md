# At the ceiling for calls a quick service all but stopped

`ceiling_of_calls_stops_a_quick_service`. Fixed. It was a regression of 3c36dc68.

**Who found it.** An independent tester, on real processes.

**How it showed.** A node of 256 MiB had 40 slow services with calls of 900 kB. In 20 s a service that answers at once got 15 of 100 calls of 3 kB, and 2 of 10 of 10 bytes.

**The cause.** At [the ceiling](bug-reserves-of-many-services-outgrow-memory.md), a call joined the line of all services even within its own service's reserve. So the quick service got one call for each round of the slow ones.
Its calls waited in their slots, which kept out those that need no memory too.

**The fix.** A call within its service's reserve does not look at the ceiling. The reserves add up to no more than the ceiling, so memory is still bounded however many services there are.

**Test.** `TestSlowServicesAtTheCeilingLeaveOthersTheirReserves`. In the tester's script all 120 calls are now answered, and the node peaks at 197 MiB against 193.

**Cost.** The bound is twice the ceiling and one call, if large calls fill the ceiling first and many other services then fill their reserves. With 200 services and such a load, a node of 256 MiB peaked at 213.

**What is left.** At the ceiling, a call that is larger than a reserve still takes turns with those of slow services. With 49 services on that node, that is a request of over 680 kB, and the quick service got 37 of 100 calls of 800 kB in 20 s.
That is part of [`large_calls_hold_up_another_service`](bug-large-calls-hold-up-another-service.md), which is open.
