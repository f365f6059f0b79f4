# A page that had to be halved never got through to a slow webhook

`halved_page_never_reaches_a_webhook`.

**Who found it.** An independent tester.

**How it showed.** Each request was answered 200, yet the cursor never moved.

**The cause.** All of a page's 64 pieces shared one minute.

**The fix.** Each request has its own.

**Test.** `TestEachRequestOfAWebhookHasATimeLimitOfItsOwn`, and the tester's script on real processes.

**Cost.** None.
