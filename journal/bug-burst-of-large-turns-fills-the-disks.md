# Burst of large turns fills the disks

`burst_of_large_turns_fills_the_disks`. Open; no fix has been tried. [Its script](../test/bugs/real/burst_of_large_turns_fills_the_disks/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

Harm: crash

Needs: plain use: a burst of large turns on small disks

Promise: "A shard holds turns back unless a majority of its replicas are alive and have more than that free." Only "a disk that fills well before the others" ends its node (docs/nodes.md,

Trigger: three equal, empty disks of 128 MiB. 24 clients send batches of 40 turns, each of which puts 14 items of 45 kB.

Cause: guessed. `space.Spend` (internal/storage/disk/account.go) gives each host an eighth of the free room a second, and counts a turn once. Each disk takes three hosts' turns, and writes each

about three times (entry, rows in the log, flush), so 9/8 of its room. `recent` also decays by the clock, whether or not the bytes have reached the disk.

Fix to try: charge a turn for its copies and for the number of hosts, and keep it on the account until it is flushed.

Regression: no. The same load ended a node of 79a1140c too (1 of 1).

Seen: a race; see the counts below. One pass proves little.

With 300 MiB, the script's default, nodes exited in 2 of 5 runs while five clusters shared four cores, and 0 of 2 while two did. With 128 MiB, 1 of 4 (two nodes of three, within 13 s). Controls: 2 of 2 held.

In one of the two runs that restarted the dead node, it was down again 8 s later, with 299 of 300 MiB used.
