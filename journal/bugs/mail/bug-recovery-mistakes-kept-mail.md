# Mail of a kept turn passed for the mail of a lost one

`recovery_mistakes_kept_mail`, `late_answer_hides_kept_mail`

Both were found by review, and shown by tests that play the sender's relay to a real host. The second has since been shown in a whole cluster, under virtual time.
Both need a forced recovery that [keeps a cut-off host's turns](bug-recovery-loses-kept-mail.md), whose mail has numbers that the lost turns' mail had too.

**How it showed.**

1. The cut-off host and its successor had taken the same message in different states. The lost turn had sent the order y, and the kept one x and y.
   The receiver dropped x and applied y twice, and asked nobody. With x and then x, x, two payments got one key. The same mail in a new block of numbers was [parked](../calls/bug-recovery-drops-equal-call.md), as it should be.
2. A kept answer had the number of a lost order. The answer was dropped, and the kept copy of that order, which came next, was applied again.

**Cause.** A receiver judges mail by its cause only once it has seen one number with two causes. In the first case the causes were equal, since they go by rank and
not by body. In the second there was none to compare: an answer has no cause.

**Fix.** No format changes.

- A repeat must also say what its cause said, and have had the same siblings. Otherwise the count is rewound, and the rest is judged as for any kept mail.
- So is it for an answer whose number was consumed while its sequel still waits. To consume an answer always removes the sequel.
- If the question has timed out, the answer shows nothing. So an actor that has ever sent to the sender, as only such a one gets answers, looks up the cause of
  each new piece. One whose cause has come before is parked. It is not dropped, so that without a recovery no mail can be lost to a fault in causes.

**The late answer.** That left a gap. Behind such an answer, mail with a cause that was new to the receiver was applied. It could yet repeat the lost mail, if its turn now sent more or other
messages of that name, or went back to a message with `ForgetID`. In a cluster of seven the orders y and x were carried out as y, y in the first case, with an operator's skip, and as y, y, x in the second.

From cluster version 5 a number's stub says that it was no answer's (`Receipt.no_answer`). An answer that comes under such a number rewinds the count, whether or not anybody waits for it.
An answer under the number of another answer still shows nothing, and need not: the kept mail then meets each other lost piece at its own number.

No host writes the field until the version has risen, so no node of version 3 or 4 meets it, in a log or in a backup.
It would do them no harm: `8ebcda1` and `4c12670` apply the golden entries of version 5, which have it, and come to the same rows.

**What is left.** The gap stays for lost mail that was consumed before the version rose to 5. Its stub has a digest of a cause, as that of an answer has, and nothing else tells them apart.
That is part of [`recovery_repeats_untraced_mail`](../recovery/bug-recovery-repeats-late-mail.md#what-is-left). `TestBugLateAnswerHidesKeptMailOfVersion4` shows it. The look-up of causes stays for those stubs.

**Tried.** To look at the siblings' shape for each new piece. Shapes differ without any recovery too, where two sibling turns send different things, so sound mail would be parked.

**Tests.** `TestBugRecoveryMistakesKeptMail`, `TestBugRecoveryLosesKeptAnswer`, `TestBugKeptAnswersHideARepeat`. For the late answer: `TestBugLateAnswerHidesKeptMail`, `TestBugAnswerHidesKeptMailInACluster`,
`TestStubsTellAnswersFromOtherMailOnceTheVersionHasRisen`, `TestKeptAnswersHideNoRepeatFromStubsOfVersion4`.

**Cost.** Up to three more look-ups for a piece that a relay repeats. Up to two for each new piece, of which the second is only between actors that write to each other. That was not timed.
After a recovery, kept mail whose body differs from the lost mail's now waits for an operator, where it was dropped.
The field is two bytes in a stub that is kept for good, and a cluster version.

## Attacked

The first fix, by someone who did not write it. The question was whether it parks or drops sound mail where there was no recovery. **It broke once:** [in the middle of an upgrade from version 3](bug-upgrade-parks-sound-mail.md). That is fixed.

| Attack | Result |
| --- | --- |
| Three actors write to each other and to themselves: equal siblings four deep, questions with time-outs of 1 ms and 1 s, sequels that send, a repeating timer, and a `ForgetID` id used six times. Five power cuts of all nodes and a restore come while mail is under way (`TestSoundMailIsNeverInDoubt`). | Exact counts and nothing parked, in 30 runs. |
| A forced recovery in a cluster of seven keeps an answer that is still awaited, under a lost order's number | The answer and each order were applied once, with and without `ForgetID`. |
| Two sound pieces with one cause (read, not run) | None found. A client's id is applied once, or its cause is random. Each effect hashes its turn's cause, its labels and its rank. Each beat derives from the last. A sequel has one turn. A topic is no part of a cause or a stub. |
| A sound answer that is repeated while its sequel waits (read) | None: to apply, refuse or skip it removes the sequel, and an exchange's id is random. |
| What `4401034` wrote (read) | Its mail has no cause and left no stubs, so it is neither displaced nor doubted. The turns for it get causes from a number, a position or an exchange, which do not repeat. |
| Stubs of version 3 (read) | Their digests are computed as now. Erasure rewrites no stub. |

The fix for the late answer, by someone who did not write it either. **It held.** The runs with real old hosts are [with the other fix](bug-upgrade-parks-sound-mail.md#attacked).

| Attack | Result |
| --- | --- |
| Every pair of a lost and a kept history of up to three turns, 2,704 in all: late answers, one id that sends one or two messages, one with `ForgetID`. All mail comes twice, and what was not kept is then taken again. | Each line was applied once, with an operator who skips repeats. Nothing was parked before the recovery. `TestLostAndKeptTurnsInEveryOrder` keeps the histories of two turns, and fails without the field. |
| Replicas that apply one entry to different rows (read) | None. The host decides the field, and a replica stores its bytes. `machine.go` is as in `8ebcda1`. An erasure rewrites only receipts with a reply. |
| An answer's stub that says it was none (read) | None. Its turn, its refusal, its skip and its drop all have the result in their record. |
| Luck in `TestBugAnswerHidesKeptMailInACluster` | 200 runs of its four cases passed, on 1, 2 and 4 threads. |
| Luck in `TestSoundMailIsNeverInDoubt` | 80 runs passed. Its id expires after 22.5 s of hosting at most, and is given 30 s. Every actor was back within 0.21 s in 240 rounds, and 40 runs with only 25 s passed too. |

`make race` does not run `test/memcluster`. The fix's other new tests take about 2 s each under it, or less. `TestLostAndKeptTurnsInEveryOrder` took 28 s on busy cores, and is left out as bulky.

**The changed fault test** (`fb6efe9`) was checked by someone who did not write it, and **is sound**. It only adds a case: the story and the condition of the former open test, at version 4.
Both cases of the file failed in 50 of 50 runs, each with mail applied twice, and the new one passes at version 5. They share a line of `open.txt`, so `make bugs` would not notice if only one were fixed.
