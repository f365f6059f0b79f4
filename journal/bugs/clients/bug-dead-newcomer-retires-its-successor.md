# The request of a newcomer that had died retired the one that ran in its place

Fixed. Found by [random faults on a growing cluster](../../decisions/167-the-core-reviewed-and-eight-fixes-attacked.md), in one run of 120.

**How it showed.** A new node was restarted twice within a second, before it was admitted, and so had three identities. All three requests were waiting at the directory's leader.
The third was granted, and then the second. That retired the disk that ran, which was set aside as out of date. The node joined once more, half a second later. No turn was lost.

**Cause.** The leader calls a newcomer back before its request waits, and not afterwards. Requests that wait for [the roster's last change](../cluster/bug-both-sides-hold-the-lease.md) are taken in any order,
and a new disk replaces any that has its name and address.

**Fix.** A request may replace only the disk that had the name before the call back. Otherwise it is refused, and a newcomer that lives asks again.

**Test.** `TestBugDeadNewcomerRetiresItsSuccessor` failed 10 runs of 10 without the fix.

**Cost.** If the dead one's request comes first, the living one is admitted about half a second later than it was. No format changed.

**Attacked**, by someone else. A newcomer, or a member, was wiped two to four times at random gaps of under a second, with the leader's links slowed by up to 300 ms. In all 24 runs the last disk had its seat within 3 s, and kept it.
By reading, a refusal cannot last, since each request reads the name's holder afresh. A newcomer of `9946fe3` has the same code for joining, and asks again after any refusal; a leader of that release still has the bug. No mixed cluster was run.
The fix's test passed 142 runs of 142, and its requests took at most 150 ms, where it allows 3 s.
