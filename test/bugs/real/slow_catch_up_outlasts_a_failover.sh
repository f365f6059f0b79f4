#!/bin/sh
# In the simulator, a node is lost or drained while another, whose syncs take 0.45 or 1.2 s, is still catching up.
# Exits 1 if a run fails. Any change to the nodes can shift their course.
exec go run ./test/sim/sweep -jobs 1 -out "${TMPDIR:-/tmp}/slow_catch_up" 9000004 9000011
