# An open call's request was converted twice

**Who found it.** One of our testers, as a lead.

**How it showed.** A `Convert` folds a request's omitted flag into its status. A later release adds a field, while a call is open. That request was taken for the oldest form, and an open card went to the service as closed.

**The cause.** Of two forms that fit, the one that would have written just these members is taken. That is safe because a save fails if an earlier form could take the value. But an actor does not know a provider's conversions, so a request is saved without that check.

**The fix.** If a stamped request fits the present type, and has the shape of no form, a conversion must agree with the present type. Otherwise the call waits, and the error says to add a `Convert` from the type that wrote it.

**Test.** `TestBugOpenRequestIsConvertedTwice`.

**Cost.** A provider with conversions decodes each request twice. A call that stays open while its request gains a field, and then has that field converted, needs such a `Convert` too.
