# 561. An omitted enum is judged by the host that wrote the reply

## The problem

`reply_changes_in_a_deploy_at_version_12`. Below cluster version 13 the gate admits a build that gives another name to the 0 of an enum in a reply.
During that deploy `Ask` checked a first answer against the outline of whichever node it reached, and read `draft` as `booked`. Nothing tied the outline to the reply.

## The decision

The tie was at hand: a reply has its host's token, and one token is one process. `GET /v1/outlines?slice=N` now goes to the slice's host at any cluster version, and returns that host's outlines, token and slices.
An omitted enum is read only by the word of the host with the reply's token, or of a later one for which the gate speaks. Otherwise `Ask` fails with `ErrBadReply`.

That is one rule for first answers and repeats, which had one each. A client keeps the last four hosts of each shard, for the replies that a failover overtakes. It costs one request for each shard, host and kind of reply, and only if a reply omits an enum.

| Option | Why not |
| --- | --- |
| Refuse every such reply below version 13, as [541](541-an-omitted-enum-needs-a-recorded-writer.md) did | It also fails upgraded nodes that `--cluster-version` holds at 12, which may be for days. |
| Record replies at version 12, and refuse the deploy | A node of `5002eb52` neither records nor heeds them, and drops them when it rewrites the record. |
| Trust an old node's outline if it came from the host's own URL | A guess: a proxy or a restart may lie between two requests. |
| Trust it while `/v1/cluster` shows one build | That view lags, and only `status` has the builds. |

## The price

A node of `5002eb52` does not say whose outline it gives, so **a new client cannot read such a reply until the nodes are upgraded,** even in a sound program. [545](545-four-fixes-tried-on-real-nodes.md) had chosen the rare wrong answer over that.
We choose the refusal, since an order of steps avoids it: nodes first. The changelog says so. The upgrade still rolls under the load of the clients that are running.

## On three real nodes

One client asked in a loop. "Balancer" sends all its connections to one node.

| The nodes | New client | Client of `5002eb52` |
| --- | --- | --- |
| All of `5002eb52` | 435 refused | 541 right |
| One new, as the balancer's node | 160 right, 239 refused | 506 right, without a balancer |
| All new at version 12, restarted in turn | 4,717 right | 5,160 right |
| Two of them renumbered, behind a balancer | 189 read, 269 refused | **all 501 read as `booked`**, whichever host gave them |
| Restarted in turn, and rising to 13 | 5,134 right | 5,266 right |

The old client's misreading is in code that has been released. From version 13 the gate protects it too.
