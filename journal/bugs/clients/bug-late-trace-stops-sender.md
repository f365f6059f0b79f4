# A caller's transport could stop the Go client's sends to a host for good

`late_trace_stops_sender`. It came with [the fix for handshakes that fed an overload](bug-overload-outlasts-heal.md), and gave no wrong answer.

**How it showed.** By reading, and then in `TestBugLateTraceStopsASender`. A `Config.Transport` sent a copy of each request elsewhere, after the answer and with the request's context, and got no connection there.
After that no message for that host left. The test passes at 4401034, whose senders let four batches wait for a connection.

**Cause.** A batch counts as waiting for a connection from the trace's `GetConn` until its `GotConn`, or its own end. A `GetConn` after the end was never undone, and a sender starts nothing while one batch waits.

**Fix.** A batch that is over takes back whatever it is counted for (`post` in [batch.go](../../../client/batch.go)).

**Cost.** None to speak of.

**Attacked,** by someone else, who found nothing by reading. The test passed over 70 runs, with `-cpu` 1 and 4, and five under the race detector.
