# A standby on NFS waited half a minute for each record

**Found by** an independent tester, as `standby_on_nfs_waits_half_a_minute`. It saw new records only at its next listing.

**Cause.** The share's client remembered that the next record's name was missing.

**Fix.** A read first opens the file's folder, which has the client check what it remembers.

**Test.** Only the tester's script, on a FUSE stand-in for NFS.

**Cost.** One more open for each read.
