# A new display zone stops an encrypted state

`new_display_zone_stops_an_encrypted_state`. It is open, as part of `sound_changes_are_newly_refused`.

**Who found it.** One of our testers.

**How it shows.** An encrypted binary state stores a time as Unix seconds, and its unmarshaler puts it in the program's zone. A release changes that zone to UTC, and those actors get 503. Nothing is lost.
So it is with a checksum over a gob that has a map. It is new with cluster version 10.

**The cause.** The stamp notes the offset that a time has once it is read, whether or not the form holds it. A reader that is left with none [must plainly write the form as it was](../erasure/bug-old-host-erases-an-offset-in-a-plain-gob.md), and a nonce never lets it.

**The attempt.** We let the form's size do for such a reader too. This test then passed, but an old host again erased an offset that a gob did store, with or without a cipher. A wait is the lesser harm, so it was not kept.
Finding out at the save whether the form holds the offset was not tried.

**Test.** `TestBugNewDisplayZoneStopsAnEncryptedState`, which is expected to fail.
