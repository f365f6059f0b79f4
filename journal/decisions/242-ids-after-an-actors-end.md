# Ids after an actor's end

## The problem

Ids are [kept for good](../bugs/erasure/bug-id-forgotten-after-retention.md), at 50 to 90 bytes on each replica: 0.7 TB a day at 100,000 events a second. Most belong to shipments that were delivered long ago.

## The choices

| Question | Options | Choice |
| --- | --- | --- |
| What keeps the time? | A timer; the shard's age | The age. A timer goes by the date, so wrong clocks could forget an id early. |
| How are ended actors found? | Sweep all heads; a row for each end, in order of age | The row. A pass costs a seek for each slice that has one, every 3 hours by default. |
| How does a later turn cancel it? | It deletes the row; the visit compares positions | The visit, so that no turn reads anything more. |
| What does the row say? | When the ids are due; when the actor ended | The end. A release that lengthens the time, or drops the line, then saves ids that are still there. |
| How is a message in doubt stopped? | Each gateway knows each type's time; no id goes within the cluster's retention | The second. Gateways already pass older doubts to the host, and the shard's waivers outlast any release. So a time below the retention has no effect. |

All 16 plain kinds of key were taken, so the rows share that of erasures.

An erasure's own id stays. We first deleted it with the rest. But the manual says to send all erasures again after a restore, which would then have erased a customer who had come back.

## What is left

Actors that ended before the line was added keep their ids, and so do those that cluster version 2 meant to expire. It has not been measured under load, and no run of the simulator lasts long enough to meet it.
