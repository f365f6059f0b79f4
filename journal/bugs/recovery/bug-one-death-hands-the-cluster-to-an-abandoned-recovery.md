# One death hands the cluster to an abandoned recovery

`one_death_hands_the_cluster_to_an_abandoned_recovery`. It is a case of [`abandoned_recovery_takes_the_cluster_back`](bug-abandoned-recovery-takes-the-cluster-back.md), which is open.

**Who found it.** One of our testers, in an attack on the second attempt at that bug.

**How it showed.** The survivor of an abandoned recovery booted, and both sides refused, as the attempt meant them to. One node was then restarted. The others went over to the survivor, and read without an acknowledged payment.

**The cause.** The attempt judged anew, each second, whether a quorum of its own side was alive.

**Where it stands.** The attempt is undone, so they now go over at once. The tester's script shows the same loss with the restart and without it.
A third attempt, in which a node that has refused goes on refusing, made the script hold. It was not kept, since it [lost a payment after a sound recovery](bug-given-up-nodes-that-wake-stop-a-sound-recovery.md).

**Test.** `TestBugAbandonedRecoveryTakesTheClusterBack` is expected to fail. "Its survivor takes nobody" is this case.
