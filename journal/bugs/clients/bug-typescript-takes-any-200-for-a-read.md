# TypeScript and Python took a proxy's page for a read

`typescript_takes_any_200_for_a_read`.

**Who found it.** One of our testers.

**How it showed.** TypeScript's `read` resolved with a maintenance page. Python's raised a `TypeError`. A watch took the page for a stream that had ended, and asked again for ever.

**The cause.** Only the answer to a send had its form checked.

**The fix.** Each request lists the members that its answer must have. A stream counts as open only once its first event has come, at the position that was
asked for, and a later event that is out of step ends it.

**Test.** `TestAllClientsAreToldTheTruth` runs one story in Go, Python and TypeScript through the table of hostile proxies in `test/clients/proxy_test.go`, also with the headers taken off that earlier releases lack.

**Cost.** None that we know of.
