# Where version 12 starts, and what its first fixes cost

## The unreleased work

Work towards a 0.1.0 failed CI, on a simulated run and on a safeguard that survived by chance. So 79a1140c is the release.
Commit a5e2b22b has all of that work as one snapshot, with its journal entries 296 to 314. It is in the history without its changes. Version 11 is sealed as 79a1140c writes it.

| What that work had found | Now |
| --- | --- |
| Seven misreadings of stored values ([303](303-stored-values-attacked.md), [313](313-checking-the-fixes-of-convert.md)) | Its fixes and tests are taken over. |
| `releases_with_one_schema_are_confused`, `old_value_is_misread`, a case of `old_value_is_refused`, `open_snapshot_stalls_writes` | Open, with its tests. |
| An erased reply that was shown (seed 66), the safeguard that survived, `status --check` just after a death, two holes in `tokens.json`, an empty `--hold` | Fixed anew. |
| A test of elections that failed by chance | Replaced, and checked independently. |
| Settings that are misread as typed (its 301), the console (302), and balancers, time zones, S3, certificates' names and a returning node (300) | Open. Its fixes there are mixed with features, and are not yet taken over. |

## Fixes that broke something

Independent tests of the fixes, on real processes, found 16 regressions in about half an hour each. Most came of a new guard that refused or waited for too much.
Each has its entry. `join_costs_a_slow_node_its_lease` is open, since the bug that it replaced let a minority commit. A test of those fixes found two more, which are open: `second_recovery_forgets_a_skip` and `csv_keyed_by_email_takes_a_row_for_a_header`. The bugs that they replaced charged twice after one recovery, and swapped columns in silence. Two are answered only by an upgrade step,
since the bugs that they replaced lost values: `library_struct_stops_the_upgrade` and `named_zero_stops_actors_at_the_upgrade`.

## Changed tests

The same testers judged the changes to existing tests in their parts. All were as strict, but for these:

- Three tests of recovered mail and one helper gained an operator's release, since new mail that is like listed mail is now parked. None of them checks any longer that such mail passes by itself.
- test/pairs excuses any wait of a swept value whose nil list became empty, which is wider than the new rule needs.
- The audit excuses any panic whose first frame is the test program's, since a report no longer has the panic's value. Its check of exits covers that.

## Costs

`make bench` on 32 cores, in three alternating runs. These are medians and ranges, and no answer was wrong. The ranges overlap. Like runs after the first fixes, at e3627522, gave 210 and 193 thousand.

| | 79a1140c | 9318c69d |
| --- | --- | --- |
| Saturated, thousands a second | 211 (200-216) | 198 (194-218) |
| CPU for an event, µs | 97 (95-100) | 107 (99-109) |
| p99 at 20,000 a second, ms | 9.3 (8.5-22) | 9.4 (7.7-9.7) |

Each bug's entry has its own cost. The connector's are measured, in [its page](../../docs/connect.md). These may show in the rate, and have not been measured one by one:

- A round trip to a follower for each attempt of a call, and for each repeat that has a reply.
- A timer's turn reads its slice's agenda, and an indexed type decodes its state once more.
- Nodes no longer ask for huge pages.
- A node takes turns at about an eighth of its free space a second at most.
