# 180. The second attacks at version 10

They went as [the first](179-the-attacks-at-version-10.md) did, before version 10 was released. Each find has [an entry](../bugs/README.md), or is told in that of the fix that caused it.

| Commit | Part | Minutes | Found |
| --- | --- | --- | --- |
| `e3d5541` | The core | 56 | 2 delays. 480,000 turns under faults held |
| `e3d5541` | The clients and the command | 56 | 8: a wrong 409 after a deploy, 5 stops and 2 small ones. 479,000 turns under faults held |
| `e3d5541` | Upgrades, backup and restore | 55 | 5: a second payment after a restore across a deploy, the same 409, and 3 stops. 25 loaded upgrades and rollbacks held |
| `f79433f` | The fixes for gossip | 29 | An older delay |
| `fdb7b91` | The fixes for stored values | 25 | 4, all caused by the fixes: a crash, 2 misreadings and a stop |
| `9871979` | The fixes for recovery | 27 | 4 older ways to lose data, each after a rival or abandoned recovery |
| `9871979` | The fixes for the clients | 29 | A stop that a fix had caused, and an older wrong answer |
| `4d3939f` | The fix for redeliveries | 26 | A delay that it had caused, and more cases of the 409 |
| `2488398` | The fix for holds | 27 | An older stop |
| `6bf053c` | The next fixes for stored values | 23 | 7, all caused by the fixes: 3 misreadings and 4 stops |
| `9ddfc76` | The next fixes for the clients and redeliveries | 24 | 6, none of them lost data. The fixes had caused 2 |
| `9ddfc76` to `2a69c32` | The next fixes for recovery | 24 | A refusal that a fix had caused, whose advice lost data |

**The aim was not met.** No run under load and faults lost a turn or gave a wrong answer, and the three fresh attacks lost no confirmed data. But they found two wrong answers in an ordinary deploy, and six of the nine attacks on fixes found a bug that those had caused.

Four fixes for stored values were undone, and their bugs are open: [a nil behind a lock](../bugs/values/bug-lock-hides-a-nil.md), [an address without a text](../bugs/values/bug-address-without-a-text-stops-its-actor.md), [a constant graph](../bugs/values/bug-constant-graph-hides-later-nils.md) and [an empty number](../bugs/values/bug-empty-number-stops-a-binary-state.md).
Two fixes stay although each brought a narrower bug: [interned terms](../bugs/values/bug-embedded-interned-terms-lose-their-nils.md) and [waiting repeats](../bugs/security/bug-waiting-repeats-starve-other-tokens.md).

**Not attacked** are the last two undoings, [the waking of a Python send's successor](../bugs/clients/bug-interrupted-python-send-wakes-no-successor.md) and [the longer repeat](../bugs/values/bug-zero-field-in-a-long-list-gets-409.md). The scripts of their finds hold.

## Tests that failed by luck

CI failed once in `TestHearsayAloneKeepsTheView`, so we ran the tests over and over, some two million runs in all, most of them of the quickest. Five failed now and then.

- Twice the system was wrong, and the tests are unchanged: [a late contact](../bugs/values/bug-late-contact-drops-a-live-member.md) and [a departure](../bugs/replication/bug-departure-is-taken-for-a-false-death.md).
- Three times the test was wrong: [one of the Go client](../bugs/cluster/bug-link-test-races-with-a-dial.md), [one of a stuck disk](../bugs/replication/bug-two-slow-leaders-take-all-fetches.md), and `TestBugSlowSetupStallsAHandler`. Somebody who had written none of the changes broke the code under each, and found the new tests as strict.

Some hundreds of slow tests ran under 30 times, and those on real processes only a few times, so one that fails once in a hundred runs could still be among them.

## The broad checks

- Of the 123 scripts for the bugs that were known at `379c13b`, 121 hold at `2a69c32`. The other two are open, as before.
- A loaded cluster of `379c13b` on three nodes was upgraded to `2a69c32`, with seed 701. In 31 faults there was no violation.
- `make promises`, the 108 reproductions and the drills on 300 processes were not run again. The two fixes for gossip have run on at most 15 real nodes, and in simulated clusters of a hundred or more.
