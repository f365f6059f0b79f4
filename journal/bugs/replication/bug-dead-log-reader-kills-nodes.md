# Nodes died when their log's reader had gone

`dead_log_reader_kills_nodes`. Fixed.

**Who found it.** An independent tester.

**How it showed.** After a log shipper had exited, each node died of SIGPIPE at its next line, so they died together at the next deploy.

**The cause.** Go ends a process whose write to standard error meets a closed pipe, unless it has asked for the signal.

**The fix.** Whatever logs asks for it: `serve`, `dev` and the connector's `run`.

**Test.** `TestANodeOutlivesItsLogsReader`. The connector's line has no test.

**Cost.** None.
