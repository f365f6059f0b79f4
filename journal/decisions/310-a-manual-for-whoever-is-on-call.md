# A manual for whoever is on call

> This entry came from the snapshot `a5e2b22b` ([315](315-where-version-12-starts.md)). The pages came over, corrected for the fixes since ([348](348-the-release-brought-over.md)).

## The problem

The fourteen pages on running a cluster had 29,000 words. Each fixed bug had added a sentence where its mechanism was told, so they were ordered by mechanism.
To come through a forced recovery, an operator had to read four pages: the runbook, the cluster's, that on mail and that on calls. A reviewer and a trial user both found that they read as a change log.
The 18 alerts linked to nothing.

## The options

| Option | Why, or why not |
| --- | --- |
| Shorten each sentence, and keep every fact | Earlier rounds did this. It gave sentences that only their author could read. |
| Keep the old pages as a reference behind a short guide | Every fact would stand twice, and the tables of constants repeat the code with no test to keep them true. |
| **Order by task, and leave out what the product says itself** | Chosen. |

We kept a sentence if it changes what an operator does, warns of a loss, or is a promise or one of its limits. Three kinds went:

- **Mechanism and constants.** We expected to move much into the code, and were wrong: the files that we opened for placement, old disks, forgotten mail and kept messages had it already. Only the rule and the classes of [package admission](../../internal/admission/doc.go) were missing.
- **What a command says when it matters.** `recover` has six reasons to refuse a plan, and each error names the flag that overrides it. The page now says only that it may refuse.
- **Which test checks what.** [The list of promises](../../test/record/PROMISES.md) has that.

The eleven new pages have about 10,900 words, against an aim of 9,500. Recovery, the guarantees and the known issues are the furthest over. The first has six procedures that can each lose data, and the other two are lists from which nothing may be dropped.

## What the check found

The first draft cut five promises along with their mechanism, such as the 2 s in which a stalled disk gives up its shards. Mending the column "Made in" of the list of promises, row by row, brought them back.

We then followed the pages on real processes with keys, on one machine: a rolling restart, a refused build, a rollback, growth and removal, a power cut with one machine lost (by killing the nodes and deleting their `--run-dir`), rotation, a restore with a held call,
forced recoveries of three nodes and of six, old folders, two histories, and corrupt disks both taken back and salvaged. Each ended with the expected sums.

| Found | Now |
| --- | --- |
| `doctor` said that timers fire by their host's clock. They go by most machines'. | Mended. |
| The runbook said to check, before a salvage, that `status` shows all the nodes. A survivor shows those that have set their disks aside as down. | It says to make sure that they run. |
| The commands for `recover` had `http://`, which fails with keys. | They have `https://`. |
| After a restore or a recovery, `status` can say that the sweep "has not ended" with "0 slices left". | Left: a recovery can bring old rows back, and no host has reported yet. |
| `status` can show `shed` beside nodes that are dead, or that wait. | Left. It misleads, and changes nothing. |

We did not run the steps for diverged replicas, for copies that have removed their originals, or for an upgrade of Keelhaul.
