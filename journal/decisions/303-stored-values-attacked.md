# 303. Stored values and the upgrade, attacked before the release

A program's states, items, timers, mail and calls outlive the release that wrote them. Keelhaul promises that another release reads each one rightly, or leaves it untouched: the value *waits*.
This is a check of that promise by somebody who wrote none of [the codec](181-the-runtime-writes-values.md), [the gate on deploys](184-the-gate-on-deploys.md) or [the reader of old values](183-freezing-the-old-reader.md).
*Old* means stored before cluster version 11.

## Four wrong answers

All came from reading the rules for what they assume. The first three were then shown on a real node, with one program built on `3d76f26` and on this release, and were played again after their fixes. The fourth was shown within one process.

| The deploy | What was read | The assumption | Now |
| --- | --- | --- | --- |
| 1. A refund goes from `*int`, where nil is "all", to `int`, where -1 is, with a `Convert`. It is rolled back. | An item, a timer and a call each gave a refund of -1. | A conversion renames a field, so that the earlier type cannot read the later. But an `int` fits a `*int`. | A value waits for a reader that its writer converts from. |
| 2. An enum counted from 1, and had no text for 0. It now counts from 0. | An unset stage was *paid*. | A zero without a text has no name to lose. It can gain one. | It waits if the reader has a name for 0, other than `""` or null. |
| 3. The upgrade, where an omitted field is a bool with names that were swapped, or an amount whose currencies were renumbered. | *Debit* was *credit*, and 0 USD was 0 EUR. | Only a number or a string is an enum. | The old value waits for `actor.UnchangedMarshalers`. |
| 4. `{Weight}` gains `Gross`. A later `Convert` folds that in, and so leaves `{Weight}`. | A value of the first release skipped the conversion. | A writer with the present fields is the present release. | If an earlier form reads it too, and the writer did not convert from that, both readings must agree. |

### The options

**For the first,** we could have refused at start-up every `Convert` that keeps its field's name. That would stop programs which followed the manual.
We could have applied the rule only where no field differs. But an added field that is zero is passed over, so the refund would still be misread beside one.
The rule that we chose asks how the writer would read the *reader's* values. If it would convert them, the reader is from before the conversion.

That needs the writer's conversions, which a call's request and reply did not list, since actors and providers were compiled apart. A node now compiles them together. The format already had room for the list.
One program no longer starts: two sequels take one reply, and only one has a `Convert` between types with the same fields.

**The second has a price.** To name an unnamed zero "unknown" is sound, and has just the bytes and the behaviour of the renumbering. So both wait, and the gate sees neither coming. We chose a wait, which a rollback or a `Migrate` ends, over a wrong answer.

**The third** covers bools, and the program's own structs with a text. To cover libraries' too would stop every program with an omitted decimal until it had declared that.

### What is left

- An omitted old zero of a library's struct with several fields, or of an array with a text, is read as today's zero.
- Two releases with the same schema cannot be told apart. So in case 4 a rollback over two releases still misreads, and so does deleting a `Convert` between types with the same fields. A new name for the field prevents both.
- Cases 1 and 4 are mended for the new form. An old value is still given to the form that `3d76f26` would have chosen.
- Nobody else has attacked these four fixes.

## What was asked, clause by clause

| Clause | Holds? | Evidence |
| --- | --- | --- |
| Each of the 22 earlier bugs is impossible, refused, or cannot be seen | For the new form | [The list](182-the-22-bugs-of-stored-values.md) was read against the rules, and every test that it names still exists. The codec's, the gate's, the pairs' and the round trips' tests pass. For old values, a misreading needs a false declaration, a value from before version 7, or a case above. Sound ones can still be refused. |
| Generated pairs show no silent loss | Yes | None in 20,250 pairs, below. |
| They show no false refusal | In the new form. Not quite across the upgrade. | One pair, below. |
| "Changing a type" is learnt in two minutes | Likely | It has 268 words. No reader was timed. |
| An independent attack finds no loss | **No** | This one found four. |
| What each release stored opens whole | Yes | `TestWhatEachReleaseStoredOpensWhole`, after the fixes: the backups of `d9d029f`, `4401034`, `379c13b` and `3d76f26`, and the folders of the last three, also through power cuts. The first one's folder is refused by design, and goes by a backup. |
| 40 million actors serve again within 15 s | Yes, in one run | 2.4 s, below. |

### Generated pairs

A pair is two releases of a drawn type. Values go from each to itself, to the other, and back. The seeds were 6,750 each from 610,000, 630,000 and 650,000, played after the fixes.

| Written at | Read rightly | Waited | Swept, then read rightly | Silent losses | Pairs falsely refused |
| --- | --- | --- | --- | --- | --- |
| Version 11 | 855,112 | 373,876 | 848,689 | 0 | 0 |
| Version 10 | 1,483,322 | 500,179 | | 0 | 1 |

Before the fixes, 600 pairs of binary states from seed 70,300,000 showed no fault. The pairs could not have found cases 1 and 4, since their generator renames every field that it converts.

The first fix made the test complain of 136 pairs. In those that we looked at, the renamed field lay behind a nil, and the test expected the earlier release to read such a value. The manual says that it waits for all that the new one has saved.
The test now demands that wait, and those 136 were played again under it.

The one false refusal is seed 631979: a call's old reply, whose marshalers store the clock, is taken for the type that it is converted from. It has joined the open bug `old_value_is_refused`, which is not mended.
The old reader cannot tell a field that an unmarshaler works out from one that it has lost, and to accept the value would be a guess.

### The upgrade

One node of `3d76f26` stored 40 million shipments in 8 shards, and two more then joined and copied them: about 9 GiB in all. The nodes and the load shared four cores of a busy machine, without TLS. The files were probably in the page cache.
The old `keelhaul bench` sent 3,000 events a second, a fifth of them to stored actors. All nodes were killed, and started on this release half a second later.

| From the start until all were ready | Until 96 stored actors had each taken a send | Longest send | Wrong answers |
| --- | --- | --- | --- |
| 2.0 s | 2.4 s | 3.3 s | 0 of 111,000 |

Afterwards 10,000 stored actors, drawn at random, each had its first event. We did not read all 40 million, or wait for the sweep, which had done 0.4%. In that half minute the folders grew by about 2 GiB.
