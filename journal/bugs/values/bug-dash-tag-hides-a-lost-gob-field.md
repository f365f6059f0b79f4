# The tag "-" hid the loss of a field within a gob

`dash_tag_hides_a_lost_gob_field`.

**Who found it.** One of our testers.

**How it showed.** One of two releases had the tag `json:"-"` on a struct that gob stores, and lacked a field within it. It read 900 cents as 0, and saved that.

**The cause.** A writer lists the fields beneath that tag, and has digests for the others. A reader with the tag passed over those digests, and its writer, who had none, had made no list.

**The fix.** Beneath the tag a reader must still have each field that has a digest, or write the form as it was (`checkDigests`). Its values stay excused, since that is what the tag is for.

**Test.** `TestBugDashTagHidesALostGobField`.

**Cost.** Two more readings of the form, at the first load after a field has gained the tag.
