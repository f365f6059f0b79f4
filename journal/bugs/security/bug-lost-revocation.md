# A revoked token came back

`lost_revocation`

**How it showed.** `token revoke` confirmed, and a `token add` at the same time put the token back.

**Cause.** Each read `tokens.json`, changed it and replaced it, with no lock.

**Fix.** Both, and `keys rotate`, hold a `flock` on the folder. The folder is also synced after the rename, or a power cut could undo
a confirmed revocation; no test shows that part.

**Test.** `TestBugLostRevocation`. **Cost.** To be changed, the folder must be on a file system that can lock it. Nodes only read it, and take no lock.
