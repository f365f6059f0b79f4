# An old host erased the offset of a time

**Who found it.** One of our testers.

**How it showed.** A handwritten form held a time in seconds. A release added the offset at its end, and no field changed. An old host took a turn, and 08:30 on 1 March in Tokyo became 23:30 on 28 February in UTC.
Likewise a gob's field that is tagged `json:"-"` was rounded when it went from `float64` to `float32`.

**The cause.** The digest of a time is that of its instant, and such a float has none that binds a reader.

**The fix.** From cluster version 10 the stamp lists the fields that have an offset or, if they are hidden, more digits than a `float32`. It has a digest of each with that detail and without (`binary_details.go`).
A reader that has the same values but for the detail waits, unless it writes the form as it was. So a zone that `UnmarshalBinary` attaches may still change its rules.

**Rejected.** Waiting whenever a state with a time would be written shorter than it was stored. That needs no new version, but would stop a release that makes its form more compact, and one that is compressed.

**Tests.** `TestBugOldHostErasesATimesOffset` and `TestHiddenFloatIsNotRounded`. `TestZoneThatIsNotStoredMayChange` and `TestHiddenFloatMayDrift` have what must still be read.

**Cost.** A new cluster version, and 13 bytes for each such field. Each save of a binary state takes one more walk. One with an offset is also decoded twice more, and is encoded once at each load.
If that gives other bytes, as with a cipher, the load decodes it twice more too. For a gob of 1,000 structs with a time, in three runs on a very busy machine:

| | Version 9 | Version 10 |
| --- | --- | --- |
| Save, in UTC | 10.3 ms (9.9 to 17.4) | 17.0 (16.6 to 20.2) |
| Save, with offsets | 13.8 (11.0 to 21.7) | 25.9 (21.7 to 33.4) |
| Load, in UTC | 1.9 (1.7 to 3.3) | 2.3 (1.8 to 3.2) |
| Load, with offsets | 1.9 (1.7 to 3.5) | 4.4 (3.3 to 4.4) |

**What is left.** A state that was last saved earlier [has no such list](bug-unstamped-value-is-misread.md). An offset in the padding of a cipher, or in spare bytes within a gob, [is taken on its length](bug-old-host-erases-an-encrypted-field.md#what-is-left).
A time that the writer reads in `time.Local` is not listed, since a form with no offsets is read so too, on machines whose zones may differ. That is **open**, as a case of `marshaler_changes_a_meaning_unseen`: `TestBugLocalTimeLosesItsOffset` is expected to fail.
