# `recover --confirm` failed just after a vouch

`recover_fails_just_after_a_vouch`. Nothing was lost, and a second try worked.

**Who found it.** One of our testers.

**How it showed.** `recover` said to vouch for a node that had rebooted. Run again straight after the vouch, it said that the directory had no leader.

**The cause.** The vouch gives the directory its majority back, and an election follows. The confirmation asked each replica only once.

**The fix.** It goes on asking for 4 s. That cannot carry a plan out twice, since the leader refuses rows that have changed since the plan. If a later try is refused so, the answer says that an earlier one may have worked.

**Test.** `TestBugRecoverFailsJustAfterAVouch`.

**Cost.** Where the directory has no leader for good, the error comes 4 s later.
