# A backup took any 200 to mean that a part was stored

`any_200_passes_for_stored`.

**Who found it.** One of our testers.

**How it showed.** By reading, and then in a test. A proxy that answered an upload with a page of its own let the backup go on without that part. `backup verify` would have told.

**The cause.** The S3 library looks only at the status.

**The fix.** After each upload the command asks the store for the object, and compares the size. The store has checked the MD5 sum.

**Test.** `TestBugAny200PassesForStored`.

**Cost.** One HEAD for each part, which needs leave to read it, as the manifest already did. A store that does not show an object straight after its upload fails the backup.
