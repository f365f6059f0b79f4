# A module of one's own

> This entry came from the snapshot `a5e2b22b` ([315](315-where-version-12-starts.md)). `keelhaul new` came over as it was. The moves of test packages, in the last section, did not.

## The problem

Keelhaul is in no registry, so `go get` cannot find it. The tutorial began with five lines of module plumbing and three files to paste, and ended on a cluster without keys.
We wanted a stranger to have an actor of their own on a secure cluster within ten minutes.

## How the new module finds the runtime

| Option | Verdict |
| --- | --- |
| Require the module, as if it were published | It fails, or one day fetches a stranger's code. |
| Look for a clone around the program or the working folder | A guess, and wrong once the program is copied onto the path. Not built. |
| Embed the source in `keelhaul` | It needs a step before `go build`, whose result can be stale. Not built. |
| Copy the source into the module | It would stand alone at once, but `go mod vendor` does that already. Not built. |
| **The user names the folder, with `--source`** | Chosen. A clone and the source archive serve alike. |

The price is that a `git pull` in the clone upgrades the runtime of every module that has not been vendored.

`new` copies the source's `go.sum` and runs `go mod tidy`. The module's README has the commands for three nodes with keys, and `test/install` runs them as they are written.

With empty caches, on four cores and beside a mirror of the libraries, one run took 73 s to clone and build the command, 1 s for `new`, and 24 s for that README. Nobody was timed reading it.

## What we got wrong

- We took a name that `go mod init` accepts for a good one. But a module named `log` is ambiguous with the standard library, so `new` also asks `go list`, and undoes its work.
- `go mod vendor` writes a list that it cannot read back if the source's path has a space. Everything else works there. The README says so; copying the source would have avoided it.
- The first instructions began with `make build`. Its flags differ from a user's `go build`, so everything was compiled twice. They now use plain `go build`.

## The command and test/

`keelhaul chaos` and `drill` pulled nine packages of `test/` into the released program, 11,700 lines. A second program would have left them out, but then documented commands would depend on a file beside `keelhaul`.
So they moved to `internal/ops`. That makes the program no smaller; it says what ships, and `imports_test.go` keeps the rest of `test/` out.
The audit shared one of them, which forges message bodies and judges nothing. It is now the one exception to the audit's rule against `internal/`, and is held to that rule itself.
