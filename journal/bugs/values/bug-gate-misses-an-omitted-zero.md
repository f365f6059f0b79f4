# The gate admits a release that takes an omitted 0 of version 11 for a given one

**Who found it.** An independent tester, as `gate_misses_an_omitted_zero`.

**How it showed.** Version 11 saved an omitted 0 behind an embedded pointer, and the cluster was upgraded with unchanged types. A later release made the field a pointer, and read `{"Rate":0}` for `{}`.

**The cause.** [The bytes are those of a given 0](bug-omitted-zero-counts-as-given.md), and both releases have one schema. The upgraded nodes knew that the field was no pointer, and did not record it.

**The fix.** The first release that runs at cluster version 12 records, for each schema from before, the fields that it takes for omitted zeros. A later one that has a pointer there is refused.
A cluster that is founded at version 12 records that it has none.

**Test.** `TestBugGateKeepsAnOmittedZeroFromBecomingAGivenOne`, `TestOmittedZeroOfVersion11StaysOmitted`.

**Cost.** In an upgraded cluster that change needs a `Migrate` or a `Convert` for good, since nothing says when the last value of version 11 has gone.
