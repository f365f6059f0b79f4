# Journal

One entry for each decision: the problem, the options, what was measured, and the
wrong guesses. Entries tell what happened at the time. For the code as it is, see
[ARCHITECTURE.md](../ARCHITECTURE.md).

## Start here

These entries explain why Keelhaul is as it is.

| To learn | Read |
| --- | --- |
| How the parts fit | [01](decisions/01-how-the-parts-fit.md) gossip, a fenced journal and consensus; [02](decisions/02-keys-and-entries.md) keys and entries; [03](decisions/03-replicas-and-elections.md) replicas and elections; [04](decisions/04-the-host.md) the host |
| Who may serve, and where | [15](decisions/15-the-majority-lease.md) the majority lease; [20](decisions/20-placing-replicas.md) placing replicas; [133](decisions/133-the-healthiest-replica-hosts.md) which replica hosts |
| What a program looks like | [30](decisions/30-the-actor-api.md) the actor API; [196](decisions/196-naming-calls.md) named calls; [202](decisions/202-one-stream-from-many-shards.md) the feed |
| How stored data outlives a deploy | [181](decisions/181-the-runtime-writes-values.md) values by their fields; [184](decisions/184-the-gate-on-deploys.md) the gate on deploys; [190](decisions/190-one-planned-stop.md) one planned stop |
| What happens when disks lie or die | [26](decisions/26-old-disks.md) old copies; [193](decisions/193-a-power-cut-that-kills-a-machine.md) a power cut; [194](decisions/194-every-recovery-founds-a-history.md) histories; [199](decisions/199-a-scan-for-forgotten-mail.md) forgotten mail; [78](decisions/78-backup-cut.md) backups |
| Where the time goes | [120](decisions/120-a-log-of-our-own.md) a log of our own; [124](decisions/124-partitions-that-expire-whole.md) partitions that expire whole; [129](decisions/129-group-commit-across-shards.md) group commit; [149](decisions/149-at-full-size-again.md) 300 nodes |
| How overload is met | [104](decisions/104-one-admission-queue.md) one admission queue; [105](decisions/105-keeping-within-memory.md) memory; [102](decisions/102-handlers-that-kill.md) handlers that kill |
| How it is tested | [11](decisions/11-the-simulator.md) the simulator; [40](decisions/40-checking-histories.md) checking histories; [45](decisions/45-breaking-the-safeguards.md) breaking the safeguards |
| What all that testing missed | [an election won twice](bugs/replication/bug-leader-elected-twice-in-one-term.md); [180](decisions/180-the-second-attacks-at-version-10.md) fixes that bred bugs |

The rest are in [decisions/](decisions/README.md), by subject, and in [bugs/](bugs/README.md), by area.
**Superseded** marks an entry whose mechanism is gone, and names what replaced it. Its measurements and mistakes still stand.
An entry's figures are of the commit that it was written at, and paths in older ones are from before `internal/` was divided into folders.
