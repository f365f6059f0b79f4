# Node command gives up in a failover

`node_command_gives_up_in_a_failover`. Open; no fix has been tried. [Its script](../test/bugs/real/node_command_gives_up_in_a_failover/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

Harm: promise. `keelhaul node` exits 3 at once if the directory is changing its leader, though it would work 0.3 s later. A script of drains and removals stops half way.

Needs: an operator's command just after the directory's leader has died or been drained.

Promise: "`--timeout`: How long to keep trying; 15 s by default, which outlasts a failover" (docs/cli.md, For every command).

Trigger: six nodes. Kill one, and at once run `node resume n6` against n6.

Seen, in 3 of 3 runs: exit 3 after 0.0 s, "the directory ... has no leader that can act now". Random runs of drains and removals met it twice more, once with no fault at all; that drain had been carried out all the same.

Control (5 s after the kill; 1 run of five kills): it exits 0.

Cause (by reading): `Directory.callLeader` asks each replica once, and cmd/keelhaul/request.go, `call`, makes a POST once at each `--url` that it can reach, and does not go on after a 503. Only `get` keeps trying.

`set`, `parked` and `calls answer` post through the same function; the last two also exited 3 at once on a node that was restarting.

Fix to try: repeat drain, resume, remove and set after a transient error until `--timeout`. A repeated removal must take "no member is named" for success.
