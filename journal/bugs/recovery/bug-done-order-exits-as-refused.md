# An order that had been carried out was reported as refused

`done_order_exits_as_refused`.

**Who found it.** An independent tester, on real processes.

**How it showed.** `parked skip` and `calls answer` exited 1 with `not_found` when the host died as it committed them.

**The cause.** The router repeats a request at the next host. An order has no id, so its repeat finds nothing, and that answer was passed on.

**The fix.** After a try whose outcome is unknown, every refusal of an order becomes `unavailable`, and says that it may have been done. In the directory, a release of calls and the end of a restore no longer fail because the asked node was slow to fetch the result, and a recovery that may have been carried out is `unavailable`, not `conflict`. Those three have no test of their own.

**Test.** `TestAnOrderThatMayHaveBeenCarriedOutIsNotRefused`.

**Cost.** Such a command exits 3, and the operator looks at the history.
