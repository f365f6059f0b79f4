# Starting and stopping a node

All figures are from three processes on one shared 32-core machine.

## One life for each identity

Every part of a node is built around the disk's identity, and a stale disk gets a
new one. Either every part learns to change identity, or all are stopped and built
again. We do the second, in the same process (`internal/node`): it needs no
supervisor outside, and no part knows that it can happen. It costs 0.55 s, as
measured between the verdict and the new start.

## What ready means

A node that is in the majority can pass sends on at once. But a rolling restart
takes `/readyz` as leave to stop the next node, so it also waits until every shard
has a willing host and its own shards are back, for at most 3 s. The limit keeps one
lost shard from taking every node out of a load balancer. The price is that a
restarted node is ready after 1.8 s, although the check of its disk takes milliseconds.

Eight clients sent about 1,000 payments a second through two nodes while the third
was stopped and started. No request failed.

| The third node | Runs | Longest request as it left | Exit | Ready | Cluster whole |
| --- | --- | --- | --- | --- | --- |
| SIGTERM | 5 | 8-17 ms | 0.7 s | 1.7-1.8 s | 1.7-1.8 s |
| SIGKILL | 5 | 72-128 ms | | 2.0 s | 2.0 s |
| SIGKILL, old copy | 3 | 75-126 ms | | 0.8-0.9 s | 1.9-2.1 s |
| SIGKILL, empty disk | 3 | 124-128 ms | | 0.1 s | 1.0 s |

An empty node is ready soonest, because it hosts nothing yet. So after replacing
a disk, wait for `under_replicated` to be 0 and not for `/readyz`. The last node of
a cluster has nobody to hand over to, does not wait, and exited in 0.5 s.

## Memory

Pebble is built without cgo, so its cache is on Go's heap, where the collector
doubles it. `--memory` therefore hands out only half of itself (a quarter to the
store, an eighth each to actors and to requests), and is also Go's soft limit.
Nothing is claimed in advance: an idle node has 30 MiB resident.

| `--memory` | Saturated, a million uniform keys | Peak resident |
| --- | --- | --- |
| 256 MiB | 20 s | 251-277 MiB |
| 768 MiB, the default on 1 GiB | 45 s | 724-744 MiB |
| 4 GiB, the largest default | 45 s | 1,317-1,323 MiB |

The limit is soft, and the smallest budget overran it by 8%. The machine was too
busy during these runs for their rates to be compared.

## How `dev` takes its nodes with it

A signal handler does not run on SIGKILL, and `PR_SET_PDEATHSIG` is Linux's alone.
Each child's standard input is a pipe that the parent never writes to. However the
parent dies, the kernel closes the pipe, and the child stops as on SIGTERM.
