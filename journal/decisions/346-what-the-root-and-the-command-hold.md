# 346. What the root and the operator's command hold

**The problem.** A visitor found 23 Go files at the root, of which three were the API. The operator's command linked nine
packages of `test/`, for `chaos` and `drill`. Both had been asked for before, and had grown back, since nothing measured them.

**The command.**

| Option | Result |
| --- | --- |
| Move the nine packages under `internal/ops` | Tried on an earlier branch. The count is 0, and the command links the same code. |
| A build tag | Two programs of one name. |
| **A program of their own, `test/lab`** | The command falls from 53.4 MB to 44.3 MB. Scripts that ran `keelhaul chaos` or `keelhaul drill` must change. |

The lab's commands are about 500 lines, which now lie under `test/` and so leave the count of lines. That is a move, and no saving.

**The root** has `Main`, `Node`, `App`, the flags of `serve`, and three files of tests. The rest went to two new packages, and not to
`internal/node/program`: the operator's command imports that, and would have linked a whole node.

**The figures** are in `test/layout`, each with a limit that may only fall. A test that also failed when a figure had become better
would keep the limits tight, but every branch would then change the same line.

Two figures have no test yet. The types that time a proposal can only be counted by name, which a rename would satisfy. And there is no transcript to count.
