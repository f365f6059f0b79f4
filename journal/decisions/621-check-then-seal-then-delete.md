# Check, then seal, then delete

## The problem

A promotion sealed a cut, and only then found out whether the standby could reach it. Shards deleted their rows before they had read the base that was to replace them, since "[the bucket has all](520-a-standby-is-a-restore-that-does-not-finish.md)". With one flipped bit that destroyed the last copy.

## Options

| Option | Why not, or why |
| --- | --- |
| Allow a second seal, for another cut | Every reader relies on there being one, and the rows would be gone by then. |
| Load a base beside the old rows | It doubles the disk that a standby needs, and the seal would still be wrong. |
| Refuse where damage is known | A delayed standby has not read its last stretch, and none reads a base again. |
| **Have every shard's leader read all that it would need** | Chosen. A shard that is at the cut answers at once, so the usual promotion pays nothing. |

A check may take longer than a request. So it runs in the shard's follower, and the request only asks again. While it is being asked, a shard goes no further than that cut, or a delayed one could pass it between its answer and the seal.
A node of the last release ignores the question. Its shards count only once they are exactly at the cut.

## What is left

An object that is damaged between the check and the load still stops the opening. If that happens while a base is being loaded, the shard's rows are gone.
