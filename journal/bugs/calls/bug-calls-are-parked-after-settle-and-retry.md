# Calls were parked after `calls settle` and `calls retry` had succeeded

`calls_are_parked_after_settle_and_retry`.

**Who found it.** An independent tester.

**How it showed.** Behind a service's rate, `retry` answered "9 of 9", and 51 more were parked afterwards and stayed unpaid.

**The cause.** A call is parked only when its attempt is due, which took a slot and a permit. `retry` saw only those that were parked by then.

**The fix.** The list of calls shows each one's doubt before it is parked. `retry` chooses by that, waits for those, and fails if they stay behind a hold or a backlog that does not move. Parking takes no slot or permit. `settle` no longer says that none will be parked.

**Test.** `TestRetryWaitsForTheCallsInDoubtThatAreNotParkedYet`, and `TestParkingTakesNoneOfAServicesRate`.

**Cost.** Once a cluster has had a loss, each call is read once more. `retry` takes as long as the backlog before its last call.
