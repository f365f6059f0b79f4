# Three machines with the same shards

**Problem.** With [the healthiest replica hosting](133-the-healthiest-replica-hosts.md), three slow machines still kept nearly all their shards. They had nobody to give them to.

Founding makes a node's peers strangers to each other, and breaks ties by seat. Seats are in order of name, so the five nodes of one machine chose the five nodes of the next two, again and again.
Each node had six peers, as intended, but each *machine* had only four to six. Every test of the layout counted nodes, and the large ones gave each node a machine of its own.

**Choice.** Ties now go to the machine that has been in fewest sets with the others, and then to the one that has been drawn least. For 60 machines of five nodes in three zones, each keeping 204 shards:

| | Before | By strangers | **And least drawn** |
| --- | --- | --- | --- |
| Most shards that three machines have in common | 178 | 54 | 27 |
| Machines that one shares shards with | 4-6 | 13-30 | 25-30 |
| Most that one lost machine adds to another's hosting | 54% | 27% | 9% |
| Pairs of machines with a shard in common, of 1,770 | 166 | 812 | 872 |
| Most shards that such a pair has | 187 | 81 | 40 |

A node still has six peers, so it sends no more packets. Without the second tie-break the last sets could choose only among the few machines that were left.

**The price** is in the last two rows. Two machines that fail together now stop some shards half the time, and not one time in eleven, but far fewer of them. The expected number is the same.
We chose this side because one lost or slow machine is the common case, and because a backlog that falls on few nodes is [what breaks a heal](132-cells-that-lost.md#in-faults).

The slow machines in [112](112-the-campaign-after-hostile-work-and-overload.md#at-full-size) were chosen as the three that share most, so they shared nearly everything. That scenario is now a milder one as well.

**Not done.** Only founding does this. Growth and repair still prefer a node's present peers, whatever their machines.

**Measured later,** in the planner's model, on the same 60 machines. No shard had two replicas on one machine in any of these.

| | Most that one lost machine adds to another's hosting | Pairs of machines with a shard in common |
| --- | --- | --- |
| Founded | 12% | 876 |
| After one machine was rebuilt elsewhere, and came back | 12% | 886 |
| Grown from 15 nodes at once | 17% | 1,076 |
| Grown by 15 at a time | 26% | 789 |

So repair keeps the spread, and growth most of it (`TestGrowthAndRepairKeepMachinesApart`). Three replicas cannot survive the loss of any two machines, however they are placed. Five can, on five machines or more.
