# 640. Settings are unconfirmed after a recovery

## The problem

A forced recovery restarts a lost directory from the newest table that is left. A survivor that was down has missed the orders of that time, and cannot know it.
An independent tester lost a service's hold, a longer retention and the archive in that way, each without a word. The same goes for a withdrawn `disks-never-restored`, and for the agreement to a standby.

## The choice

The recovery marks the settings as unconfirmed, in its one write to the table. Those that can lose data are not in force until `keelhaul set confirm`, which names the history.
The options were argued; only the chosen one was built.

| Option | Why not |
| --- | --- |
| Have each order wait for every member. | One dead node would block a hold, just when it is needed. Old folders would still lack it. |
| Only list the settings in the plan. | History would expire before the operator could set the retention again. |
| Let `calls release` confirm them. | Scripts run it with `--yes`, and it is about other books. |
| Refuse `calls release` until they are confirmed. | It breaks every script that follows the manual, which would add another `--yes`. The release is already the operator's word, so it shows the holds before it asks. |
| Take the retention from the shards' spells. | A survivor's logs are as old as its table. |

Expiry needs no new switch in the shards. The retention in force is the longest that there is, and a shard takes that up, and back, like any [other change](444-changing-the-retention.md).
A shard's background work had slept for a part of its retention, which would now have been years, so that sleep is bounded by the retention at the founding.

## What it leaves

- Below cluster version 14 the table cannot keep the mark, so only the plan lists the settings.
- A backup that is taken meanwhile has the survivor's settings, without the mark.
- A survivor that missed a *shorter* retention vouches for `ForgetID` ids for longer than the shards on other disks may have kept them.
