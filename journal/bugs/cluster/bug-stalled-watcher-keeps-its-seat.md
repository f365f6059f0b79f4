# A watcher that read nothing kept its seat for 35 s

`stalled_watcher_keeps_its_seat`. It gave no wrong answer. It broke P61, which says 30 s.

**How it showed.** In [the check of 8ebcda1](../../decisions/157-the-promises-checked-with-several-faults-at-once.md), `bin/audit -seed 1 watchers-2gib` found the seat still taken after 35 s.
The stream itself had been broken off by then. The plan had held at 4401034.

**Cause.** When the write's 30 s are up, `net/http` closes the connection inside that `Write`. Closing a `tls.Conn` sends an alert, and waits up to 5 s for room
in a socket that is full. The handler returned, and gave up its seat, only after that. We suppose that the plan passed when the kernel found room for the alert.

**Fix.** A client's TLS connection closes its socket as soon as a write fails (`internal/sealed/ration.go`). That covers every answer that is not read, and not only a watcher's.

**Test.** `TestBugStalledWatcherKeepsItsSeat` measured 35.02 s in virtual time, and allows 32. The first case holds again.

**Cost.** Such a client gets no TLS alert. It would have followed a record that was cut short, so none could have read it.

**Read** by someone else, who found no fault. The socket is now closed twice, and both the seat and the place in the lobby are given up only once.
