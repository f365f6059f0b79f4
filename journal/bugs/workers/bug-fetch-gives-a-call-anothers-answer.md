# `fetch` gave a call another's answer

**Found by** a test: a chaos run, in which 7 of 452 debits in TypeScript got another debit's answer. The manual only warned.

**Cause.** `fetch` and `node:http` use a connection again, and take a faulty server's extra answer for the next request's.

**Fix.** In the providers' worker both close a connection after its first answer, unless the request names its own dispatcher or agent.
Against a server that answers every fifth request twice, 1,203 of 4,000 answers were wrong with `fetch`, and 731 with `node:http`. Now none is.

**Test.** `TestAProviderInTypeScriptNeverGetsAnotherCallsAnswer`.

**Cost.** A connection, and any TLS handshake, for each request.
