# A revoked token saw turns for 22 s more

`revoked_watcher`

**How it showed.** A watcher was shown a turn that happened 15 s after the node had begun to refuse its token.

**Cause.** The token was checked before the wait for the next turn, and not after it.

**Fix.** It is also checked after each page has been fetched. Its kin was a request whose head came before the revocation and whose body came
up to five minutes after. The token is now checked again at the end of a body.

**Tests.** `TestBugRevokedWatcher`, `TestASendWhoseBodyEndsAfterItsTokenWasRevokedIsRefused`.

**Cost.** One more hash of the token for each page and each body; not measured.

**Attacked.** The test fails with the fix undone, and the first case holds. Reading found nothing more.
