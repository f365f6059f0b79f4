# A live member left the view when news of it was late

`late_contact_drops_a_live_member`.

**Who found it.** A test. `TestHearsayAloneKeepsTheView` failed once in CI, and once in some thousands of runs by hand.

**How it showed.** With no fault, one node of 19 dropped another from its view for a moment. With other seeds that happened in 2 runs of 800. A wrong view costs only time: the member's shards change hosts.

**The cause.** A member that memberlist has not found yet, or has wrongly condemned, stays in the view for as long as the last contact with it is recent: 1.8 s among 19. Contacts spread between peers that are chosen at random, so nothing bounded their age. The oldest in a run was mostly 1.2 to 1.4 s, and once 1.9 s.

**The fix.** In the last two beats before such a member would be dropped, the node asks it directly (`fading`), and at most four such members in a beat. In 2,300 runs with other seeds no contact reached 1.6 s. The test that failed is unchanged.

**Test.** `TestBugLateContactDropsALiveMember` makes the news late on purpose. It fails 40 runs of 40 without the fix.

**Cost.** Two or three more small packets from each node to a dead member that is in the view in that way. No format or protocol changes.
