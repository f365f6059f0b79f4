#!/bin/sh
# In the simulator, a node is lost while another, whose syncs take 1.3 s, is still catching up.
# Exits 1 if the run fails. Any change to the nodes can shift its course.
exec go run ./test/sim/sweep -jobs 1 -out "${TMPDIR:-/tmp}/slow_catch_up" 9000089
