# An order that was carried out, and reported as failed

Seed 9000011 of the simulator failed once an unrelated change had given it a new course. An operator resumed a draining node through a node whose disk took up to 1.5 s
for each sync and was receiving snapshots. The directory's leader made the change at once, and yet every try for 17 s got 503.

After the leader's answer the node pulls the new table, so that the status in its own answer shows the change. It saves a table before it acts on one, and that save waited for the disk.
The pull's error became the order's.

A drain, a resume or a removal now succeeds once the leader has made it. The status in the answer may then be behind. The seed passes unchanged.

The other orders (a recovery, a restore's end, a release of calls, a setting) still fail if the pull does. Some of their callers act on the node's own table next, and we have not checked each.
