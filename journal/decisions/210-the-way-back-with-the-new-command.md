# The way back, with the new command

## The problem

The backup from before an upgrade is the only way back, and whoever goes back has most likely replaced the `keelhaul` command already.
With tokens that follow the date, a restore's `init` gained the member `tokens_above`. Nodes of every earlier release refuse a member that they do not know, so
the restore exited 1 with an error about JSON. Nothing was lost, and the old command still worked. The command of 3d76f26 had restored into nodes of 4401034.

It showed when the reproductions of earlier bugs were played again on real processes, and only in what one of them printed: its verdict was that the promise held, since it
looked for the word `lineage`, the member that had caused the same fault before. `TestBugNewCommandCannotGoBack` passed too, because its stand-in for an old node refuses only that member.

## Options

| | |
| --- | --- |
| Refuse, and say to use the old command | Honest, but in an outage, and less than 3d76f26 did. |
| Leave the member out for every old backup | New nodes need it for an old backup too, to honour `--tokens-above`. |
| Leave it out once a node has refused it | Chosen. It is what `lineage` already does: a node has no version to ask for until it is in a cluster. |

An old node's tokens follow only the count of recoveries. So the command refuses where that count would not put them above `--tokens-above`, as for a token that
follows the date. It also refuses a backup of version 11, and says to upgrade the nodes; that branch has no test on real nodes.

`TestNewCommandRestoresIntoNodesOfEarlierReleases` uses the real nodes of 4401034, 379c13b and 3d76f26, so the next new member fails it. It takes about 3 s.
Nodes of d9d029f are left out: they take rows only with a parameter that no command since theirs has sent.

## What else the reproductions showed

No other regression. Those with marshalers need a declaration, those that restore need a release of calls, and those that deploy an undeclared change are now refused at the
first node. A reproduction that looks for one error's words proves little once it holds: read what it prints.
