# A release in a half-upgraded cluster paid twice

`release_beside_old_hosts_pays_twice`.

**Who found it.** A review of what the journal had admitted.

**How it showed.** After a recovery during the upgrade from 5002eb52, 10 of 400 bills were paid twice.

**The cause.** An old host parks no call in doubt. Only the manual said so.

**The fix.** Below cluster version 13, `calls release` refuses until every member reports that it parks such calls. The version that a node speaks would not do, since an upgraded node may hold the cluster at 12.

**Test.** `TestCallsAreReleasedOnlyWhereEveryNodeParksRepeats`.

**Cost.** Calls stay held until the last node is upgraded or removed. The check is the command's, since an old node would take the request.
