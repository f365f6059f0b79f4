# Strangers cut off a webhook whose token was the URL's password

`strangers_cut_off_a_webhook`. Fixed.

**Who found it.** An independent tester.

**How it showed.** Beside 1,100 idle connections, webhooks with slow bodies were closed in mid-request.

**The cause.** The listener knew only bearer tokens, so these connections stayed among the strangers.

**The fix.** The listener and the gateway both ask `api.Token`.

**Test.** `TestAnyGoodTokenLeavesTheStrangers`.

**Cost.** None.
