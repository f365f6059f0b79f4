#!/bin/sh
# Two nodes of four, of which one keeps the directory, start on old copies of their disks. One of them is admitted again
# on an empty disk, and the other is told to put its true disk back. Both true disks are put back, and no machine reboots.
# Exits 1 unless the cluster is whole again within a minute.
out=$("$(dirname "$0")/../../record/run.sh" -seed "${SEED:-208}" -nodes 4 -hold 8 -seconds 10 -faults old-most)
status=$?
echo "$out"
# While shards are down the recorder cannot read their histories, and says that it could not run.
echo "$out" | grep -q "VIOLATION of whole" && exit 1
exit $status
