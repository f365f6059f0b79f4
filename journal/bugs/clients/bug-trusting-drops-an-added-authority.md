# An authority that a program added was no longer trusted

`trusting_drops_an_added_authority`.

**Who found it.** One of our testers.

**How it showed.** A Go program added a second authority to the settings from `client.Trusting`, and could not connect.

**The cause.** [The fix for rotations](bug-running-clients-are-cut-off-by-key-rotation.md) put the file in place of the whole pool.

**The fix.** A pool that has been changed is used as it is. The path is also made absolute.

**Test.** `TestBugTrustingDropsAnAddedAuthority`.

**Cost.** Such a pool does not follow a rotation.
