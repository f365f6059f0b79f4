# Skip on the Parked page ended a call unannounced, and dropped its sequel

`skip_on_parked_ends_a_call_unannounced`. Fixed.

**Who found it.** An independent tester.

**How it showed.** The question spoke of a message. After it the account had 300 cents settling for good.

**Cause.** A parked call is on both lists, under two ids. The Parked page skipped it as a message, which drops its sequel.

**Fix.** A listed call has its `parked_id`. The Parked page finds the call by that, and ends it through the Calls page's own function. If it cannot tell, as with a host of an earlier release, it refuses. `keelhaul parked skip` stays as documented.
A first attempt told calls by their lack of a sender, and failed the test: they are from `service/NAME`, which was also why the console linked a service as an actor.

**Test.** `TestSkipEndsACallAlikeOnBothPages`, in Chromium.

**Cost.** One more member in `GET /v1/calls`.
