# The gate admits a release that takes an omitted 0 of version 11 for a given one

**Who found it.** An independent tester, as `gate_misses_an_omitted_zero`.

**How it showed.** Version 11 saved an omitted 0 behind an embedded pointer, and the cluster was upgraded with unchanged types. A later release made the field a pointer, and read `{"Rate":0}` for `{}`.

**The cause.** [The bytes are those of a given 0](bug-omitted-zero-counts-as-given.md), and both releases have one schema. The upgraded nodes knew that the field was no pointer, and did not record it.

**Left to try.** Record such fields, and refuse the change while a value of version 11 may remain. Or have the unchanged program rewrite those values. Neither has been tried.

**It is open.** `TestBugGateKeepsAnOmittedZeroFromBecomingAGivenOne` is expected to fail.
