# An old host erased an offset in a plain gob

`old_host_erases_an_offset_in_a_plain_gob`.

**Who found it.** One of our testers.

**How it showed.** One release moved a time to UTC as it read its gob, and the next kept the offset. An old host took a turn, and the offset was gone. A hidden float within an interface was rounded likewise, and an array with an unmarshaler [padded a list](../values/bug-old-host-pads-a-list-and-prunes-a-map.md).

**The cause.** [The check of offsets](../values/bug-old-host-erases-a-times-offset.md) was spared if the gob came back as long as it was. But gob gives every time 15 bytes. The search for a `float32` did not enter interfaces.

**The fix.** The check is spared only if the form has the same bytes. A reader that is left with no offset must plainly write the form as it was, and no cipher's size will do. An array is held to a list's length unless it has a marshaler.

**Test.** `TestBugOldHostErasesAnOffsetInAPlainGob` and `TestArrayWithAnUnmarshalerPadsNoList`. The float is shown only by the tester's script.

**Cost.** A gob with an offset that another process has written may be decoded twice more. A reader that moves the time to some other zone than UTC is still taken on the size, since the zone's rules may have changed. That is **open**, as a case of `marshaler_changes_a_meaning_unseen`: `TestBugReaderMovesATimeToItsZone` is expected to fail.
