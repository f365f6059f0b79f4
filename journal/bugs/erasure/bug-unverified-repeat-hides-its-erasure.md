# An erased reply passed for null in id_unverified

`unverified_repeat_hides_its_erasure`, found by an independent tester: a repeat that was written differently got a `first` with `"reply": null`, and no word of the erasure.

**Cause.** `FirstAnswer` had no member for it.

**Fix.** It has `erased`, in the API and all three clients. The table of `keelhaul send` prints `(erased)`, for a plain repeat too.

**Test.** `TestUnverifiedRedeliverySaysThatItsReplyIsErased`.

**Cost.** None.
