# Export jams its own link

`export_jams_its_own_link`. Open; no fix has been tried. [Its script](../test/bugs/real/export_jams_its_own_link/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

Harm: hang (an export of a sound cluster fills its link, writes nothing, and gives up with nothing to resume from)

Needs: plain use: states of some KB, a link such as a VPN's, and several nodes in `--url`

Promise: it exits 3 "If nothing gets through for `--timeout`"; "To resume, run the same command again." (docs/bulk.md)

Trigger: 10,000 states of 3.5 KB, 25 Mbit/s from the nodes to the command, three addresses, and the default time-out.

Seen, in 3 of 3 runs: exit 3 after 32 s, with 0 actors written, though the link has carried 99 MB for a file of 35.

With `--control`, `--url` names one node, and it has all actors in 13 s: 2 of 2.

Cause (read): eight readers each ask for a page of up to 4 MiB. `cli.read` (cmd/keelhaul/request.go) takes a node for silent until its whole answer is in, and so asks each other node too after a second.

The 24 copies share the link, none ends within `--timeout`, and all are dropped. By that sum one address fails likewise below some 15 Mbit/s. A longer `--timeout` or a low `--rate` should avoid it.

Fix to try: ask no other node once an answer has begun, and count the time-out from the last byte.
