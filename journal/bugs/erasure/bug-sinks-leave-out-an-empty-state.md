# Topics and webhooks got no state where the feed had an empty one

`sinks_leave_out_an_empty_state`.

**Who found it.** An independent tester.

**How it showed.** A turn whose state was `{}` came without `state`.

**The cause.** The sinks encoded records with a library whose `omitempty` drops empty objects.

**The fix.** They use the feed's own encoder.

**Test.** `TestWebhookGetsAnEmptyState`, and the tester's script on real processes.

**Cost.** `ended`, `erases` and the like are now left out when false or zero, as in the feed.
