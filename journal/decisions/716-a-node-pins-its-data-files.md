# 716. A node pins its data files

## The problem

[The pin](611-a-node-pins-its-code.md) had only code. A worker that was replaced during a deploy read the next release's `rates.json`, and saved tenfold sales. In 0.1.0 Python's workers were forks, so they could not.

## The choice

The first worker cannot see what the program reads before it imports the library. The second has the library in front, so it records what is opened for reading until `serve`, and adds that to the pin.
It also records the listings of the folders from which anything was loaded. A later worker reads the disk if a file's inode, size and time of change are as recorded, and otherwise a copy.
It gets the old status of what has changed or gone, and unpins what it writes itself: the first form did neither, and gave programs a mix of the pin and the disk.

| Not chosen | Why |
| --- | --- |
| Refuse a worker that reads a changed file | A node would have no workers from a change of its settings until its restart. |
| Copy the program's folder | Nobody knows its bounds. |
| Pin only files within that folder | Settings in `/etc` make two workers of one node differ just as much. |
| Pin what is read after `serve` too | A provider must see a rotated secret. For that reason `/run` is never pinned. |
| Put the data into the build's name | A file that differs from node to node would make their builds differ for good. |

## Cost

A node loads its program once more as it starts. Up to 64 MiB of data are copied to each new worker, and a change of a file beyond that leaves the node without new workers until its restart.
A secret outside `/run` that is read as the program loads needs a restart of the node, and no longer of its workers.

## What is left

Reads by native code, by `os.open` or in a thread of Node.js; tests of whether a file exists that was neither read nor listed; what a provider writes after `serve`, which new workers do not see; and a folder from which nothing was loaded.

Go's `Setup` has the same bug, `setup_differs_in_a_worker`, and this does not reach it: Go's `os` cannot be wrapped. Its workers start only after crashes, and cannot be forks.
A filter of system calls could see `Setup`'s files, but needs Linux, may be forbidden in a container, and would not see a database. To pin the files that flags name is a guess. None of these was built.
