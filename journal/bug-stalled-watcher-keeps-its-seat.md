# A watcher that reads nothing keeps its seat for 35 s

`stalled_watcher_keeps_its_seat`

**Open.** It gives no wrong answer. It breaks P61, which says 30 s.

**How it showed.** In [the check of 8ebcda1](157-the-promises-checked-with-several-faults-at-once.md), `bin/audit -seed 1 watchers-2gib` found the seat still taken after 35 s.
The stream itself had been broken off by then. The plan had held at 4401034.

**Cause.** When the write's 30 s are up, `net/http` closes the connection inside that `Write`. Closing a `tls.Conn` sends an alert, and waits up to 5 s for room
in a socket that is full. The handler returns, and gives up its seat, only after that. We suppose that the plan passes when the kernel finds room for the alert.

**Test.** `TestBugStalledWatcherKeepsItsSeat` measures 35.02 s in virtual time.

**Tried.** With a `Write` on `clientConn` (`internal/sealed/ration.go`) that closes the connection underneath after an error, that test passes. No other test was run with it.
