# An address without a text stopped its actor

`address_without_a_text_stops_its_actor`. No release had it. A part is open, as a case of `sound_changes_are_newly_refused`.

**Who found it.** One of our testers.

**How it showed.** A binary state had an unexported `net.IP` of three bytes. A release added a field, and the actor got 500. The release of version 9 serves it. Nothing was lost.

**The cause.** Such an address cannot be written as text, so its writer stores the digest of none. Since [a shifted reader made one of stray bytes](bug-inserted-field-reads-other-bytes.md#the-second-fix), a reader gives it another.

**The fix.** The stamp also says that the field was not empty. If it says that and has no text for it, the writer had such a value, and the reader may have one too (`textlessIn`).

**Test.** `TestBugAddressWithoutATextStopsItsActor`.

**Cost.** A state of another layout has two lists of its stamp read once more. Not measured.

## What is left

**Open.** A list or a map that has both such an address and a sound one is still refused. `TestBugAddressesWithAndWithoutATextAreRefused` is expected to fail.

**The attempt.** We excused every field that was not empty. The test then passed, but a reader that made an address of a stray byte, where a nil had followed a sound one, was served too. So it was not kept.
No reader can tell the two apart: the stamp of a sound address and a nil is, byte for byte, that of the same address and one of three bytes.

**The way out.** Keep what is no address in a `[]byte`, or add a `Migrate`.
