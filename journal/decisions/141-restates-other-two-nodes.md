# Restate's other two nodes

## The problem

Our comparison said that Restate's callers wait 3.3 s after a node is killed, and 29 s after one is stopped. Every one of those runs had hit
node 1, because `kill:1` was the script's default. That node provisions the cluster, and we suspected that it is not like the others.

## What we measured

`bench/peers/failover.sh` now kills and stops each node, on a fresh cluster each time. Keelhaul gets the same treatment at the same rate, 50 sends a second;
before, it was timed at half of its saturation and Restate lightly loaded. A cell is the longest wait of a send in seconds, in each of three rounds
([raw](../../bench/results/failover.jsonl)). Each cluster had four cores of an idle machine, and eight ran at a time.

| | Node 1 | Node 2 | Node 3 |
| --- | --- | --- | --- |
| Restate 1.8.1, SIGKILL | 1.2, 3.3, 5.4 | 2.2, 0.45, 1.1 | 0.18, 0.95, 1.1 |
| Restate, SIGSTOP | 16.5, 19.8, 16.2 | 12.8, 4.4, 4.4 | 4.4, 4.4, 5.5 |
| Keelhaul, SIGKILL | 0.03, 0.09, 0.06 | 0.01, 0.04, 0.09 | 0.01, 0.02, 0.03 |
| Keelhaul, SIGSTOP | 1.6, 1.5, 1.4 | 1.1, 1.5, 1.3 | 1.4, 1.4, 1.5 |

## What was wrong

Node 1 is Restate's worst, by three to four times. Over all nine runs its medians are 1.1 s and 5.5 s, so we had overstated the first threefold and the second fivefold.
Even node 1 did better than our old 29 s (18 to 50). The old runs had twelve cores and another day; we do not know what else differed. Nor did we look into why node 1 is slower to replace.

Our load still gives up on a request after a second and sends it again, which may be hard on Restate. Keelhaul's nodes show no such difference.
The documents now give the median and range over all three nodes.
