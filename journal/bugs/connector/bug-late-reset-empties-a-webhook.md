# A webhook's reset was carried out late, and deleted the whole copy

`late_reset_empties_a_webhook`.

**Who found it.** An independent tester.

**How it showed.** One of a receiver's two processes was paused with the reset in its socket. The sink repeated the reset at the other, and sent the copy. The first woke, and 50 rows became 0 while the sink was ready.

**The cause.** Pages have positions by which a receiver knows a repeat. A reset had nothing of the kind, and neither had a page from before a refill.

**The fix.** Each attempt at a reset has a higher number, saved before it is posted, and every page repeats the one that was answered. The number is at least the date, so it also rises when the folder is lost. A receiver refuses a lower number with 409, so a sink whose clock is behind says so and loses nothing.

**Not possible.** A fix in the sink alone: a request without an answer may be carried out at any time, and the sink must go on some time. To send no reset would leave erased actors in the copy.

**Test.** `TestLateRequestsOfAWebhookChangeNothing`. The tester's script holds once its receiver takes the manual's new step.

**Cost.** Receivers must keep the number to be safe. One that does not works as before.
