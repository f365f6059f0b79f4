# Two releases with one schema were taken for each other

**Who found it.** A review, as `releases_with_one_schema_are_confused`.

**How it showed.** A `Convert` left just the stored fields that an earlier build had. After a rollback to that build, or once the `Convert` was deleted, a net weight was read as a gross one.

**The cause.** The record did not say whether a `Convert` had changed the meaning of those fields. One that goes back, or only renames for clients, has the same schema.

**What was tried.**

| Attempt | Result |
| --- | --- |
| Run such a `Convert` on two made-up numbers for each field, and record whether both change | An independent tester showed that it missed `Amount * Count` and `Amount / 3600`, as `gate_misses_a_converted_number`. It missed texts too. It was undone, since [made-up values can harm a sound program](bug-made-up-value-outgrows-memory.md). |
| Take every such `Convert` for a change of meaning | It refused three sound releases in the gate's test, two of them rollbacks. |

**Left to try.** Have the program state whether such a `Convert` keeps the meaning of its fields.

**It is open.** `TestBugGateTellsTwoMeaningsOfOneFormApart` is expected to fail.

**What no node can see** is in the fault model, as `same_fields_mean_another_thing`. Take a release that reads `Weight` as net where the last wrote gross, and which the cluster has never run.
It has the types and methods of a sound one that has only deleted the `Convert`. They differ in their handlers, which any sound release may change. The same holds for cents that become dollars, and for a plain `int` enum that is renumbered.
