# The promises, checked for the release

> This entry came from the snapshot `a5e2b22b` ([315](315-where-version-12-starts.md)). **The recorder's `-views`, its seeds 501 and 502, and the 17 rows did not come over.**

Somebody who wrote none of the product held [the list of promises](../../test/record/PROMISES.md) against the brief, the README and the rewritten manual, and ran its checks.
The list has 17 new rows. Pages that were not read again: the tutorial, actors, the connector, the command line, monitoring, the glossary, and most of the HTTP API and of deploying.

## The feed, an index and erasures in the recorder

The recorder knew none of the three. `-views` adds them behind a flag, so that the old seeds keep their load. Both new seeds held at their first run, before the last fixes:

| Seed | Faults | Messages | Turns in each of two feeds | Queries | Erasures |
| --- | --- | --- | --- | --- | --- |
| 501 | 40 | 132,567 | 192,663 | 1,410 | 953 |
| 502 | 71 | 100,695 | 147,976 | 874 | 857 |

To see that the checks can fail, a copy of the product was broken in four places at once, and run for 30 s:

| The break | Violations |
| --- | --- |
| The feed drops the upper half of a split | `feed` 456 |
| A full page of 300 says that it has caught up | `caught_up` 214 |
| An index keeps an actor's old value | `index` 6,632 |
| The feed does not hide erased bodies | **none** |

The first check of erasures read the feed only at the end. It now judges each page by when it was asked for, and still does not see this break. Perhaps so short a history leaves the store at once; that was not traced.

Calls, webhooks, bulk commands, limited tokens, forced recoveries and `--stop-delay` still have only their tests, and the list says so.

## Reproductions that no longer started

Of 133 outside scripts, each of which once showed a bug on real processes, 25 could not be set up on this release. A copy of each got the step that the changelog gives a user.

| Scripts | The step | Outcome |
| --- | --- | --- |
| 16 with marshalers | `ByFields` or `ByMethods`; five were run with each. One also needed `store:"-"`. | Held. In two, the case of a forgotten `Migrate` is refused at the deploy. With `ByMethods`, `time_loses_its_offset` fails its turns, and saves nothing. |
| `bytes_misread_as_raw_message`, `old_host_fills_in_an_unset_field`, `omitted_nil_is_read_as_zero` | None: the undeclared change is their trigger. | Refused at the deploy's first node. |
| `old_node_overwrites_newer_item`, and one of the 16 | Go on with a deploy while `status --check` fails only for an old host's values. | Held. |
| Three `*_pays_twice` | Name the call, and `restore --release-calls`. | See below. |
| Two `stuck_actors_*` | They went back to a build that the cluster had never run, which is now refused. The copies run it first, and give the old field its stored name. | Held. |

With the release alone, and no name, `generated_key_pays_twice` **takes 2,000 cents for 1,000.** The manual states that limit. The other two held even so.

## Seed 12

An earlier whole run failed only in seed 12, with 1,827 violations of `deadline` and no other. That is the open [`late_answers`](../bugs/clients/bug-late-answers.md), whose own test plays this seed.
In the record, all 1,846 HTTP attempts at a send that took over 2 s began within 2 s of a crowd, at the node that the crowd had struck.

## After the last change

The product was that of `72177999`, in a clean clone. CI ran on the same 32 cores, and the load average passed 230. Nothing was run twice.

**The run had not ended when this was written.** Seeds 5 and 6 and the 16 edges held. Seed 7 failed by two late 503s, and `waiting_repeats` by waits of up to 3 s.
Of the first 57 scripts 48 held, six were refused at the deploy, two could not be set up, and the unnamed call paid twice.

**`keelhaul drill pause storm split` on 300 processes was not run,** since the cores were never free.

When the recorder had ended, 25 of its 28 seeds had held, over 1,049 faults and 5.1 million messages. Seeds 7 and 12 had late answers. **Seed 502 had one violation of `restore`, which has not been traced.**
