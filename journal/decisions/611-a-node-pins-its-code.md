# A node pins its code

## The problem

The manual's deploy replaces a program's files, and then restarts one node at a time. A worker that started in between ran the next release under the old build's name. And that name covered only the files that declare handlers.

## The choice

A node's first worker lists its code, hashes it, and writes it into a file without a name. It takes no steps. Every later worker is the same command, with a copy of that file, and a variable by which the library runs ahead of the program and has it load from there.
Files keep their paths, so `__file__`, tracebacks and data files work as before. Then the worker checks what it has really loaded, and the node refuses any other code. So where the pin fails, a node loses workers and never an answer.

| | Python | Node.js |
| --- | --- | --- |
| The list | `sys.modules` and the sources run by their paths, but for the standard library | The debugger's scripts, and the cache of `require` |
| Later imports | The syntax trees of the program's own files | Relative names in the program's own files |
| Runs first by | `sitecustomize`, in a zip at `/dev/fd/7` | `--import` of a `data:` URL |
| Serves | A finder, the loader of sources, and a hook of paths for the script | The hooks of both loaders, and only if a file has changed or is imported later |

| Option, not built | Why not |
| --- | --- |
| Only refuse other code, and ask for a new folder for each release | Today's deploys would leave a node without new workers, and so without providers |
| Run from a copy of the program's folder | Nobody knows that folder's bounds, and its paths would change |
| Have the first worker say how to start the next | That would pass by whatever the command wraps around it, such as a change of user |
| A random name at each start | Nodes would differ for good, and followers would run the indexes' functions for every turn |

The interpreter is left out of the name, or a security update of Python would leave a running node without workers.

## What is left

- Native modules, and those with a loader of their own, are hashed and not pinned. If one changes, the node starts no more workers until it is restarted.
- So it is under `python -I`, and for what Node.js loads by `--require`, or imports in an ES module that was required.
- If the command sets `PYTHONPATH` or `NODE_OPTIONS` anew, a worker that finds that it has loaded other code starts again with the pin in front. That needs the new files to load as far as `serve`.
- Data files [are pinned since](716-a-node-pins-its-data-files.md), and not hashed. Neither holds for what is first imported after the start by a computed name, or by a library, or in a thread of Node.js.
- Not tried: macOS.
