# Python gave one request another's answer

`python_client_crosses_answers_after_103`.

**Who found it.** One of our testers.

**How it showed.** Behind a proxy that sent `103 Early Hints`, reads gave another actor's state, and refused sends were reported as applied.

**The cause.** `http.client` skips only a 100. The 103 passed for the whole answer, and the connection went back to the pool with the true one still to come.

**The fix.** The client reads on past any 1xx, and closes a connection after whatever is not a node's answer. [The echo](bug-reads-are-stale-behind-a-cache.md) would now show a crossed answer too.

**Test.** `TestAllClientsAreToldTheTruth` runs one story in Go, Python and TypeScript through the table of hostile proxies in `test/clients/proxy_test.go`, also with the headers taken off that earlier releases lack. The row is "103 before the answer".

**Cost.** None.
