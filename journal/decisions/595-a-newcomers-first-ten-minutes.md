# A newcomer's first ten minutes

## The question

Can a new user, from the README and its links alone, put an actor of their own on a secure cluster of three nodes in ten minutes?
CI runs the tutorial's commands, but it cannot notice what a page leaves out, and it retries where a reader would see an error.

## The trial

A model that had read neither the source nor the manual tried it, in a fresh clone of 03962789, on two cores. It read the README, the tutorial and the page on installing.
It wrote a lending library in Go (a book, a timer for its due date, and a fine mailed to the reader), and then an auction in Python.

| Step | Go | Python |
| --- | --- | --- |
| Start | 10:26:21 | 10:27:11 |
| The commands are built or installed | 10:26:35 | 10:27:36 |
| Three nodes with TLS and tokens are founded | 10:26:56 | 10:27:55 |
| A message is sent twice, its host is killed with SIGKILL, and the state is read back | 10:27:08 | 10:27:55 |
| In all | 47 s | 44 s |

Both programs worked as first written. Each repeat got the first answer, and each timer that the dead host had set fired once on its successor.
The README's `make run`, its example and its `curl`, the commands in the README of `keelhaul new`, and `keelhaul-node dev` also worked. `make test` was not run.

**These times flatter.** A model reads and types in seconds, and Go's caches were warm. So the builds were timed again, once, in this order, from an empty build cache.
The modules were already downloaded, and tests shared the two cores for most of the first build.

| Build | Seconds |
| --- | --- |
| The `keelhaul` command | 173 |
| The new module's test | 12 |
| The new module | 44 |
| `make build`, which `make run` begins with | 173 |

The tutorial then spends four of its ten minutes on compiling. Whoever runs `make run` first spends nearly seven, since `make` builds without cgo and the earlier builds saved it little.
So on two cold cores a person would probably miss the ten minutes by that way. No person was timed.

## The stumbles

No statement proved wrong. These were missing:

| Stumble | What was done |
| --- | --- |
| The README shows a program and a `curl`, but not where the program goes or what starts it. Nor does it say that the first build is slow. | It names `keelhaul new` and `go run . dev`, and warns of the build. |
| The tutorial's script runs `./parking`, so it must be changed for any other module. | It builds and runs `bin/app`, as the new module's README does. |
| The tutorial's binary, logs and process ids were left for git to add. | The binary is in `bin/`, and a new module ignores `*.log` and `*.pid`. |
| A column headed `TOKEN` appears just after the access token is set up, and is something else. | One sentence explains it and `POSITION`. |
| Pasted together, the last step's restart and `get` fail with "connection refused". CI retries that step. | The page says to wait a second. The command is unchanged: `send` waits for a node, but a read fails at once by design, as the address is most likely wrong. |
| No page shows a secure cluster for Python. The trial pieced one together from two. | The tutorial's fourth step has the one substitution. |
| Installed from a clone as its page says, `keelhaul-node` is not on the path. That page also never names `t.now` or `t.key`; the trial guessed the first. | Three lines for the page on actors in Python, which go with the change that adds actors in TypeScript. |

## Left

- The tutorial and the new module's README start their clusters differently: other ports, other names, and `--machine` only in the first. Both work.
- The tutorial could build as `make` does, and reuse its work. That would put `CGO_ENABLED=0` and `-trimpath` on every command of a newcomer's, to save one build. It was not tried.
