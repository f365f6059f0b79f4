# Spaces in bodies took a node past any --memory

`padded_bodies`

**How it showed.** Batches whose bodies were mostly spaces, and that waited for a predecessor, held a GiB and were charged a few hundred KiB.

**Cause.** A body was compacted in place, and then charged by its new length, at the gateway and at its host. Its whole buffer stayed.

**Fix.** A body that leaves over an eighth of its length and 256 bytes unused is copied to a buffer of its own size, for single sends too.

**Test.** `TestBugPaddedBodies`. **Cost.** That copy, for such bodies alone.
