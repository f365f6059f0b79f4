# Drain waits for ever after a resume

`drain_waits_for_ever_after_a_resume`. Open; no fix has been tried. [Its script](../test/bugs/real/drain_waits_for_ever_after_a_resume/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

Harm: hang. `keelhaul node drain` never ends, and does not say why, once its drain has been undone. The cluster is unharmed.

Needs: an operator's command: `node resume` from another terminal while a drain shows its progress.

Promise: "`keelhaul node resume n7`: undoes the drain" (docs/cluster.md). The command exits 1 when "the cluster said no" (docs/cli.md).

Trigger: four nodes with 40 MB. `node drain n4`, and a second later `node resume n4`.

Seen, in 2 of 2 runs: n4 is alive and no longer draining, and the first command had not ended after 45 s. Control (no resume; 1 run): it exits 0.

Cause (by reading): cmd/keelhaul/node.go, `undrained`, notices a node that was removed meanwhile, but never looks at its state. `follow` has no time limit.

Fix to try: fail once a view that is no older than the order shows the node as `alive`.
