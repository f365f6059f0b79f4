# `doctor` did not say that a shard waited for a second plan

`doctor_hides_a_second_plan`.

**Who found it.** One of our testers.

**How it showed.** A shard waited because its keeper [no longer had what a plan had promised](../recovery/bug-second-bad-block-empties-actors.md). `doctor` took that for a failover, and said to look again or to check the network.

**The cause.** The status did not tell a shard that is being recovered from one that has no host.

**The fix.** It counts them, as `shards.recovering`. `doctor` has a finding of that name, which points to the keeper's log and to a second `keelhaul recover`.

**Test.** `TestBugDoctorHidesASecondPlan`, and each test in which a shard must wait for a second plan.

**Cost.** A new field in the status, which is left out while it is zero.
