# A cache served old reads

`reads_are_stale_behind_a_cache`.

**Who found it.** One of our testers.

**How it showed.** Behind a caching proxy with its default settings, reads showed 100 cents for minutes after 300 had been acknowledged.

**The cause.** Answers said nothing of caching, and a cache may then keep a 200 for as long as it likes.

**The fix.** Every answer of the API says `Cache-Control: no-store`. Some caches are set to ignore that, and a faulty proxy may cross two answers. So the
three clients and the command draw a `Keelhaul-Echo` for each attempt, the node repeats it, and an answer with another counts as no answer.

**Test.** `TestAllClientsAreToldTheTruth` runs one story in Go, Python and TypeScript through the table of hostile proxies in `test/clients/proxy_test.go`, also with the headers taken off that earlier releases lack. The rows are "a cache that keeps what it may" and "the answer to an earlier request".

**Cost.** About 55 bytes in each answer, and as many in a request.

**What is left.** An answer without an echo is judged by its form alone, since nodes of earlier releases give none and a proxy may drop it. So a cache
before such a node can still be stale, if it also ignores the `Cache-Control: no-cache` that clients now send. Nor can a client see through a proxy that forges a whole answer.
