# In a mixed cluster, a send for actors with state revived erased ones

**Who found it.** An independent tester, as `old_host_ignores_if_state`. No release had it.

**How it showed.** With two of three nodes upgraded, 8 of 30 sends with `Keelhaul-If-State` were applied to erased actors.

**The cause.** A host of an earlier release passes over [that condition](bug-send-all-revives-erased-actors.md), and nothing held it back until the cluster's version was 12.

**The fix.** The router answers such a send with 503 until then. A node of an earlier release passes over the header too, so `send-all` asks for the cluster's version first, and refuses a lower one.

**Tests.** `TestSendForActorsWithStateWaitsForItsVersion`, `TestSendAllRefusesAClusterThatWouldReviveActors`.

**Cost.** This release's `send-all` does not run until the upgrade is finished. A program that sends the header to a node of an earlier release still has it ignored.
