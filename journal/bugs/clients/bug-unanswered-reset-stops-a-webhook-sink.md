# An unanswered reset stopped a webhook's sink for good

`unanswered_reset_stops_a_webhook_sink`.

**Who found it.** An independent tester.

**How it showed.** Nothing was posted or logged for 200 s.

**The cause.** Only pages had a time limit.

**The fix.** The limit is that of the webhook's HTTP client, so every request has it.

**Test.** `TestEachRequestOfAWebhookHasATimeLimitOfItsOwn`, and the tester's script on real processes.

**Cost.** A receiver must answer a reset within a minute.
