# The doctor was silent on two zones

`doctor_is_silent_on_two_zones`. Fixed.

**Who found it.** An independent tester.

**How it showed.** Four nodes in two zones were healthy, although the loss of either zone stops them.

**Cause.** An indispensable place was looked for only among three or more.

**Fix.** `doctor` looks for it among two or more. The larger is named, or the first by name.

**Test.** `TestOneOfTwoZonesIsIndispensable`.

**Cost.** None. To fail `status --check` on two machines as well [was a mistake](../tools/bug-check-on-two-machines-hides-a-hung-node.md).
