# The Go client took a proxy's page for an empty actor

`go_client_takes_any_200_for_a_read`.

**Who found it.** One of our testers.

**How it showed.** While a node restarted, its proxy answered 200 with `{"error": "down for maintenance"}`. `Read` gave position 0, and `History` and `List` nothing, with no error.

**The cause.** Any JSON object decodes as the empty document. Only sends had their form checked, and there a bare `{"status": 200}` passed. The command had the
same mistake, and also took a proxy's 502 for a refusal.

**The fix.** `api.DecodeAnswer` wants the members that every release gives. Anything else is no answer, and its connection is closed, since the true answer may
yet come by it. The command exits 3 for such answers, and also when it has lost the answer to a change and the next node refuses that.

**Test.** `TestAllClientsAreToldTheTruth` runs one story in Go, Python and TypeScript through the table of hostile proxies in `test/clients/proxy_test.go`, also with the headers taken off that earlier releases lack. For the command, `TestAProxysAnswerIsNoAnswer` and `TestARefusalByTheNextNodeEndsNoDoubt`.

**Cost.** A second pass over a read's JSON, as far as its last required member.
