# A token that may only send was told a stored card number

`failures_text_shows_the_state_to_a_sender`

**Who found it.** An independent tester.

**How it showed.** A handler failed to parse a stored value. The 500 quoted the error, and so the value, to a token that gets 403 for a read. It did so in all three languages.

**The cause.** The host puts a failure's whole text into its answer, and nothing asked who gets that.

**The fix.** The gateway replaces the text of every `handler_failed` for a token without the role `read`, at the one place that all sends' results pass. So it holds whatever release the host runs.

**Test.** `TestOnlyAReaderIsToldWhyAHandlerFailed`.

**Cost.** Such a token no longer hears the runtime's own words either, such as that the handler overran. The log has them. To carry two texts would have changed the wire, and left old hosts' answers as they were.
