# The example logged its payment provider's key

`example_logs_its_payment_key`. Fixed.

**Who found it.** One of our testers.

**How it showed.** With the key as the user's name in `--payments-url`, one lost connection put it in the node's log.

**The cause.** The provider returned the error of `http.Client.Do` as it was. That quotes the URL, and hides only a password.

**The fix.** It returns the cause without the URL. The complaint about a malformed `--payments-url` no longer quotes it either.

**Test.** `TestBugExampleLogsItsPaymentKey`.

**Cost.** None.
