# A review of the hostile work

Someone who wrote none of entries 91 to 102 read their code, and every change that they made to an existing fault test.
All times here are from a busy machine, with a load of 50 to 200 on 32 cores.

## Were the fault tests kept as strict?

Yes. No limit, window or check was relaxed, and no sabotage entry was dropped.

| Change | Verdict |
| --- | --- |
| The drill's window for a minority's commits | Back at its old value. |
| Renamed constants, a moved helper, and sabotage entries that followed their code | The same values and the same breakage. |
| Restarts on three nodes, in chaos, the audit and the simulator | Stricter: excuses were removed. The tests that must still see a node wait now delete its page, which is what they had before. |
| The set-aside folder | It asserted the deletion that was the bug. It still checks that only two superseded stores stay. |
| The damaged table, the depth of hostile state, and the old copy beside a laggard | Stricter: each now hits what it aimed at. |
| `ExpectCrash` | It excuses one named line for each death that a test has caused. Any other still fails. |

Two things did change what a seed means. Three new scenarios reshuffle the deck of `keelhaul chaos`, and the simulator now draws storms that it used to leave out.
And where a process restarts on an old disk, the page now stands behind the marks. `make sabotage` still catches broken marks.

## Confirmed, and mended

| Attack | Before | Now |
| --- | --- | --- |
| A handler or a provider starts a goroutine that panics, and returns. | Nothing was recorded as running, and the turn was not saved. Hosts died until one won the race: over three deaths in 4 of 10 runs. | Go copies its report of a crash to a file. If the goroutine was in no call, the last 1,024 or so calls to return are suspects. At most two deaths in 14 runs. |
| A state is fatal to read, as through a bad `Migrate`. | Each message of the type, and reads, had deaths of their own: 7 on three replicas, and 9 on five. | A handler's crash is tried again as a read. If that crashes too, the whole type is isolated. Proof goes to peers at once, and not at the next restart. A majority dies at most. |
| 200 calls of 1.5 s are in the sandboxes when one crashes. | Each got its own child, two at a time: 62 s of virtual time. | They are split in four, and again, until the culprit is alone. Under 15 s. |
| The program's set-up opens a port in the background, and exits if it cannot. | The sandbox ended by itself, so after SIGKILL an innocent timer was parked. | No call is convicted until a child has lasted a second with no call in it. |
| The program loads more at its start than a sandbox may use. | Any suspect that took 10 ms was out of memory. | The limit counts from there. |
| Go freezes a sandbox for longer than a turn may take, to print a deep stack. That took 0.8 s in a trivial program. | Every call in it had overrun, so innocents got 500. | A call has overrun only if the child still answers. |
| A `type Millis time.Time` in UTC whose unmarshaler gives local time, or an empty `json.RawMessage` with `omitempty`. | Refused as a loss. | Compared as instants, and as empty. |

Our tests missed these because their one stray panic came while its handler waited, their program had no set-up to speak of, and no test had a crowd in a sandbox that crashed.

For the first, we could have kept each call on record until its turn is saved. That also covers `os.Exit` on such a goroutine. But every SIGKILL under load would then
make hundreds of suspects, and two would put every busy handler in the sandbox. We did not build it. For the second, isolating the whole type after any crash is simpler,
but one parked timer would keep it there for good.

## Dismissed

On real processes:

- A kill at a limit on resident memory, `RLIMIT_AS`, an overflow in a marshaler, `os.Exit(0)` under `dev`, and a sequel that eats memory. Each got 500 or was parked, after two deaths at most.
- TLS and load, with two deaths of three replicas and three of five. No innocent got 500.
- Five kills of all nodes during one slow timer. It was applied once.
- Leaks: 13 s after 21 fatal messages the nodes had no child and no pipe. No child outlives a killed node.
- The console shows the crash, and now has a test for that.

By trying values: times and their zones, `json.RawMessage`, maps, pointers, `omitempty`, embedded structs, floats, `sql.Null…`, `netip` and `big.Int` all come back.
What is refused would come back different: an integer or a nil map in an `any`, an embedded pointer that writes no field, and a `big.Float` of 0.1.

By reading only: we found no way for an old disk to vote beyond those in [93](93-restarting-on-three-nodes.md), having tried a second path to one folder, a wipe followed by an old copy, and a
roster that shrinks to three. Nor did we find one to found over, delete or take back a store that is still needed or is damaged.

## Left open

- A handler that needs more than a quarter of `--memory` works in the node, and fails as out of memory once it is a suspect.
- A goroutine that kills after its turn is saved does so once for each message, and a repeating timer is always a new one.
- A program whose sandbox ends by itself has none, so a message that was running at three kills fails unrun.
- Handlers and providers share the two children that repeat calls, so slow providers can hold up a turn after a crash.
- The name of the log's key has no checksum. If it changed, the newest log would read as torn. Peers' marks would catch that, but a cluster of one would not, although its page shows it.
