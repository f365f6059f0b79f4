# In the example, a box left with a fee unpaid

`box_leaves_with_a_fee_unpaid`. Fixed.

**Who found it.** One of our testers.

**How it showed.** A customs fee was acknowledged, the booking was then read as in port, and the box was released without the fee being paid: about one in thirty, when the fee and the release were sent together.

**The cause.** The booking asks the shipment for its balance, and releases the box in the sequel. A fee could come between the answer and the sequel, while the booking still said that the box was in port.

**The fix.** No turn spans two actors, so there must be a moment after which a fee is too late to stop the box. That moment now shows. `release` moves the booking to a new stage, `leaving`, before it asks, and the booking goes back to `in_port` if no check lets it out.
So every fee that is acknowledged while the box is in port is in the balance that releases it. We did not close the shipment to fees, since customs may levy one after the box has gone.

**Test.** `TestBugBoxLeavesWithAFeeUnpaid`.

**Cost.** Readers of a booking see one more stage. While it lasts the state has a new field, so an old host leaves that booking alone.
