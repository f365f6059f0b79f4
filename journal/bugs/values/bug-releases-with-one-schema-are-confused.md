# Two releases with one schema were taken for each other

**Who found it.** A review, as `releases_with_one_schema_are_confused`.

**How it showed.** A `Convert` left just the stored fields that an earlier build had. After a rollback to that build, or once the `Convert` was deleted, a net weight was read as a gross one.

**The cause.** The record did not say whether a `Convert` had changed the meaning of those fields. One that goes back, or only renames for clients, has the same schema.

**What was tried.**

| Attempt | Result |
| --- | --- |
| Run such a `Convert` on two made-up numbers for each field, and record whether both change | An independent tester showed that it missed `Amount * Count` and `Amount / 3600`, as `gate_misses_a_converted_number`. It missed texts too. It was undone, since [made-up values can harm a sound program](bug-made-up-value-outgrows-memory.md). |
| Take every such `Convert` for a change of meaning | It refused three sound releases in the gate's test, two of them rollbacks. |

**The fix.** The program says it. A new release with such a `Convert` is refused unless it gives the field a new name, or declares `actor.SameMeaning`.
So the refusal comes at the deploy that brings the doubt, and not at a rollback. One that an earlier Keelhaul admitted is still admitted, though [its oldest values may be refused](bug-value-from-before-a-fold-is-refused.md). At cluster version 12 it is recorded as unstated,
and a release that would read the values from before and after it alike is then refused.

We found one more case while fixing it. A fold that also added a field could be deleted once its own old schema was retired, though it still converted an older one's values. That is refused too.

**Test.** `TestBugGateTellsTwoMeaningsOfOneFormApart`, `TestConversionThatLeavesEarlierFieldsSaysWhatTheyMean`.

**Cost.** A sound program needs the declaration to add or delete such a `Convert`. That includes the way back from an `int` that became a `*int`, but not the way back from a rename.

**What no node can see** is in the fault model, as `same_fields_mean_another_thing`. Take a release that reads `Weight` as net where the last wrote gross, and which the cluster has never run.
It has the types and methods of a sound one that has only deleted the `Convert`. They differ in their handlers, which any sound release may change. The same holds for cents that become dollars, and for a plain `int` enum that is renumbered.
Nor does a record of version 11 say which release ran last, so the deploy that upgrades it must change no stored type.
