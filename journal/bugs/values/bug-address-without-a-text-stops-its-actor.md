# An address without a text stops its actor

`address_without_a_text_stops_its_actor`. **Open,** as a case of `sound_changes_are_newly_refused`. It is new at cluster version 10.

**Who found it.** One of our testers.

**How it showed.** A binary state had an unexported `net.IP` of three bytes. A release added a field, and the actor got 500. The release of version 9 serves it. Nothing was lost.

**The cause.** Such an address cannot be written as text, so its writer stores the digest of none. Since [a shifted reader made one of stray bytes](bug-inserted-field-reads-other-bytes.md#the-second-fix), a reader gives it another.

**The first attempt.** The stamp also says that the field was not empty. Where it said that and had no text, we let the reader have such a value too. That served the actor, but [let a misreading through](bug-shifted-reader-moves-an-address.md), and was undone.

**The second attempt.** We excused every field that was not empty. But a reader that made an address of a stray byte, where a nil had followed a sound one, was served too. So it was not kept.
No reader can tell the two apart: the stamp of a sound address and a nil is, byte for byte, that of the same address and one of three bytes.

**Test.** `TestBugAddressesWithAndWithoutATextAreRefused`, which is expected to fail.

**The way out.** Keep what is no address in a `[]byte`, or add a `Migrate`.
