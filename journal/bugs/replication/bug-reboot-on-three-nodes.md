# With one of three replicas down, a reboot of another stops the shard

`reboot_on_three_nodes` is open, and has no fix inside the cluster. C is down. A and B work for a while. B's machine reboots with its disk intact.
A and B then hold every turn, and wait for C all the same. On three nodes that stops the whole cluster. The test is `TestBugRebootOnThreeNodes`.

## Why they must wait

Take a second story, the same until B goes silent. There B's disk is copied at that moment, and A is cut off. C comes back. B and C are a majority,
so by promise 5 they go on, and acknowledge a turn. C goes down again. B's machine reboots from the copy, and the cut heals.

A has heard the same in both stories: nothing. B has the same disk, and no page. So they must act the same in both, and to go on would lose the turn.
Promise 6 wins. A clean stop changes nothing, since the copy [may be from that stop](../recovery/bug-old-copy-and-old-peer.md).

## What was considered

| Idea | Why not |
| --- | --- |
| Take C's vote away once it has been down a while. | The test would pass, since B and C could then commit nothing without A. But that is the same outage elsewhere: if A fails and C returns, two sound nodes of three stand still. |
| Trust a reboot that was too short for the second story. | That rests on clocks, and an election takes less time than a reboot. |
| Have B sync a note of its boot, or of a clean stop. | The copy has the note too. |
| Keep the page where neither a reboot nor a restore reaches, such as a TPM's counter or another service. | It would work, but it is a write there for every sync, or a fourth witness. Five replicas are that witness. |

## What an operator can do

- Start C. With real processes, actors answered 0.33 s after its start (median of five runs, on three nodes and on seven). `/readyz` on B names the node that it waits for.
- If C cannot come back, and you know that B's folder was never restored from a copy, run `keelhaul --url B vouch`. That is the fact which the cluster lacks, and nothing is lost.
- Reboot a machine only while no shard is under-replicated. To restart a process is safe at any time, if `--run-dir` outlives it.
- Run five nodes or more with `init --replicas 5`. A shard then comes through a reboot while one replica is down.

**Later.** Since then, [one command or a setting ends the wait](../../decisions/193-a-power-cut-that-kills-a-machine.md).
