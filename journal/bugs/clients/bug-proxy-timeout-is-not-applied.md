# A proxy's time-out passed for "not applied"

`proxy_timeout_is_not_applied`. A proxy passed a send on, lost the answer, and said 504 with a JSON body that had a `code`.
Python and TypeScript raised a `Problem`, which means "not applied", and the fee was applied.

**Cause.** They took any body of the right form for a node's verdict. Go doubted codes that it did not know, but believed a
known one under any status, so a proxy's `502 {"code": "refused"}` fooled it too. TypeScript took any 200 for an acknowledgement.

**Fix.** In all three, an error is a node's only if its code is known and came with the status that a node gives that code. A 200
must have the form of an acknowledgement. Anything else, in a batch's results too, counts as no answer: it is retried, and leaves doubt.

**Tests.** `TestAnswerOfAProxyLeavesDoubt`, and "what no node would say leaves doubt" in the Python and TypeScript suites.

**Cost.** A code that a later release adds is retried until the call's time is up, where Python and TypeScript would have reported it at once.

**Not done.** To demand a header that only nodes set would fail behind a proxy that drops headers. And no client can see through a
proxy that retries a send by itself and reports only its last try; [the API's page](../../../docs/http-api.md#errors) forbids that.

**Attacked.** A proxy before three real nodes lost, delayed and rejected requests and forged answers, for about 7,000 sends each from Python and TypeScript, with short time-outs, repeats, aborts and `KeyboardInterrupt`. Every acknowledgement and every "not applied" agreed with the histories, and so did the order. The Go test fails with the fix undone.
