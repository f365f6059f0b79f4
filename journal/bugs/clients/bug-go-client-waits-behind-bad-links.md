# The Go client held messages while one node's links to its peers were bad

## How it showed

One node's links to its peers lose half their packets, or the large ones. Plain HTTP to the other nodes got through within seconds, but some actors took
none of a Go client's messages for up to 29 s. No answer was wrong. The first case, now a line of [runs.txt](../../../test/record/runs.txt):

```sh
test/record/run.sh -seed 25 -nodes 4 -shards 24 -hold 30 -bulk 200 -seconds 150 -faults loss:50,mtu
```

## Cause

Such a node answers clients and passes their probes, and the routes may go on naming it as a host.

- Every first attempt went to it, and had to time out there. So a busy actor got a message through every few seconds.
- A batch of retries went by the node that suited its first message. If that had failed only once, it led all the others to the host again.

## Fix

- A batch of retries goes by the node that suits the line that has failed most (`start` in [dispatch.go](../../../client/dispatch.go)).
- If a shard fails by a host that is up, and then works by another node, it takes a [detour](../../../client/detour.go) by that one. The detour ends when it fails too,
  when the routes name another host, or with the first routes after 10 s.

Any node answers for any actor, and neither change touches ids or predecessors, so a wrong choice costs only time.

The Python and TypeScript clients had a related flaw: a retry, which would try another node, waited in the host's window behind all first attempts. A call's first two
retries now go ahead of those. Each actor has only one message in the window, so its order cannot change.

## Tests

`TestBugGoClientWaitsBehindBadLinks` checks the waits, each actor's turns, and that the detour ends. The longest wait was 29.1 s, and is 4.5 s.
Python and TypeScript each test that "a retry does not wait behind all first attempts", and fail without the change. They were not run under real bad links.

The first case held both times that it was run again, on a busy machine. The longest that an actor took none of the client's messages was 8.6 and 9.0 s, where it had been 27.0 s.

## Cost

A detour adds a hop to the shard's messages for 10 to 15 s, even if the host has recovered. One slow message can start it, if its retry is answered by another node.
While the fault lasts, each end of a detour costs the messages of that moment two or three attempts. In Python and TypeScript, a first attempt may wait for others' retries.
No format or protocol changes.

## Attacks on the fix

`TestOrderAcrossDetours` moves the fault from node to node under pipelines of up to 40 messages, freezes nodes so that their copies land late, and loses answers.
Coverage shows that detours begin in it. In 45 runs of its four seeds, 20 of them under the race detector, every message took one turn, in order, and was told its right position.
It runs against the scripted cluster, and changes no routes. A split or a new host during a detour was only read, and nothing was found.
