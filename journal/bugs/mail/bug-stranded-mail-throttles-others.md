# Mail for a stranded shard slowed all other mail

`stranded_mail_throttles_others`

**How it showed.** While 13,000 questions waited for a stranded shard, a burst of 5,000 messages of another kind, between sound
actors, took 31 s. Alone it took 11 ms.

**Cause.** Mail that lacks credit is left to a backlog, which is woken as soon as credit comes back. Backlogs shared a twentieth of the
messages' memory with the routes whose delivery had failed, and those could take all of it, for as long as the shard was away.
With no room for a backlog, sound mail was put off by a timer of 1.5 to 3 s, and only one credit's worth went each time.
Mail behind a parked message, or for a failing handler, fills the same room.

**Fix.** Failed routes, whatever they wait for, may have only half of that twentieth. The rest of them wait on the disk, as
before, and wake with their shard. Backlogs may still have all of it, and the total is unchanged.

**Test.** `TestBugStrandedMailThrottlesOthers`, which `make sabotage` names too.

**Cost.** Half as many failed routes wait in memory. So it takes half as many before a route that fails once is retried after
1.5 to 3 s instead of 50 ms, and `keelhaul_host_routes_waiting` stops rising at half the number.

**What was left.** Backlogs could still [use up the room among themselves](bug-backlogs-use-up-their-memory.md).

**Repeated.** The test passed 70 more runs on a busy machine, and 9 under the race detector. In the 31 that were measured the burst took 11 ms, of 15 s allowed.

**Attacked.** It held. The 13,000 that wait were made mail of the burst's own kind, of both kinds, mail for one receiver, and mail whose deliveries fail and are retried. The burst took 11 ms each time, and 42 ms when the shard came back just as it began.
