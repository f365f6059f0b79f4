# Two releases with one schema were taken for each other

**Who found it.** A review, as `releases_with_one_schema_are_confused`.

**How it showed.** A `Convert` left just the stored fields that an earlier build had. After a rollback to that build, or once the `Convert` was deleted, a net weight was read as a gross one.

**The cause.** The record did not say whether a `Convert` had changed the meaning of those fields. One that goes back, or only renames for clients, has the same schema.

**The fix.** A release runs such a `Convert` on two made-up numbers for each field. If both change, the record says so from cluster version 12, and the gate refuses a release that would read both schemas' values alike.
A rollback that waits for the later values is still admitted: its Go fields tell it from a release that has deleted the `Convert`. `schema forget` retires the earlier meaning first.

**Test.** `TestVerdictsOnAFormWithTwoMeanings`.

**What no node can see** is in the fault model, as `same_fields_mean_another_thing`. Take a release that reads `Weight` as net where the last wrote gross, and which the cluster has never run.
It has the types and methods of a sound one that has only deleted the `Convert`. They differ in their handlers, which any sound release may change. The same holds for cents that become dollars, and for a plain `int` enum that is renumbered.
