# `recover` waited for a vouch that it did not name

`recover_waits_for_an_unnamed_vouch`.

**Who found it.** One of our testers.

**How it showed.** On seven nodes, two of the directory's five voters were lost, and a third rebooted. `recover` made a plan, and `--confirm` said for ever that the directory had no leader.

**The cause.** The plan counts every surviving voter, so it left the directory as it was. The rebooted one waited for the lost two, and only its own `/readyz` said so.

**The fix.** That error now names the directory's replicas that run and do not vote, and `keelhaul vouch`. The wait itself stays, since that disk could be an old copy.

**Test.** `TestBugRecoverWaitsForAnUnnamedVouch`.

**Cost.** None.
