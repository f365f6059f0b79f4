# A plan did not warn of replicas that lay beyond the damage in a log

`plan_hides_replicas_behind_a_cut_log`.

**Who found it.** One of our testers.

**How it showed.** A rebuilt node had a bad byte in its log, from before its replicas had arrived. The plan restarted from a replica that was behind, 100 shipments lost a payment, and nothing said that the damaged disk had been further.

**The cause.** A cut was reported with each replica that the disk still listed, and these were not listed.

**The fix.** Any disk whose log is cut counts as one with replicas that cannot be read.

**Test.** `TestBugPlanHidesReplicasBehindACutLog`.

**Cost.** The warning also comes where no replica is hidden.
