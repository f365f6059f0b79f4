#!/bin/sh
# In the simulator, a node of three loses power while another, whose syncs take 0.66 s, is still getting snapshots.
# Exits 1 if the run fails. Any change to the nodes can shift its course.
exec go run ./test/sim/sweep -out "${TMPDIR:-/tmp}/slow_catch_up" 9000079
