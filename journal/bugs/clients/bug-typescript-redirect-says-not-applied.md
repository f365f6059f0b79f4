# TypeScript followed a redirect, and said "not applied"

`typescript_redirect_says_not_applied`.

**Who found it.** One of our testers.

**How it showed.** A proxy passed a send on, lost the answer and gave a 302. The client reported `method_not_allowed`, and the payment was applied.

**The cause.** `fetch` follows redirects, and the answer at the other end says nothing of the first request.

**The fix.** It is told not to. If a `fetch` of the user's own follows one all the same, a response that is `redirected` is no answer.

**Test.** `TestAllClientsAreToldTheTruth` runs one story in Go, Python and TypeScript through the table of hostile proxies in `test/clients/proxy_test.go`, also with the headers taken off that earlier releases lack. The rows are those with 302 and 307.

**Cost.** An address that only redirects to the cluster no longer works from TypeScript. It never did from Go or Python.
