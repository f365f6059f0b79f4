# 355. A late call by way of a made-up key stays an open bug

## The problem

Decision 324 parks an unnamed call that mail or a timer makes under the hold. One that a timer or a sequel makes after the release is not parked.
If an actor with a random key leads to it, it has a new key, and 900 is paid twice (`TestBugMadeUpKeyChangesACallsKey`, after a restore and after a recovery).

Promise P136 had been reworded to allow that. A promise that is not kept retains its words, so it has them back, and is marked broken.

## Options

None was built. Each was judged from the code.

| Option | Why not |
| --- | --- |
| Give the call its old key | Impossible for a lineage that an earlier release founded: the bug's entry has the argument. For a new one it needs a count that all shards share for each client's message, which plain use would pay for. |
| Mark all that follows a turn under the hold | A repeating timer's calls would be parked for ever. It also misses a lost message that is sent again late, and work that a later message sets off. |
| Park for as long after the release as the lost turns lasted | A guess. A sequel or a question may take longer the second time. |
| Mark paths that have a made-up key | The runtime cannot tell a random key from an invoice's number. |
| Go on parking after the release while any key is unknown, until the operator says that all are settled | Sound, and free in plain use: the one to build. But unknown keys are the rule. On real nodes 30 to 619 were left after a restore, each of a call that had been answered from the books. So new traffic's unnamed calls would wait for an operator until the last lost timer has come due. It needs a state in the directory and a second release, and does nothing for `--yes`. |

## What holds meanwhile

The lost key stays unknown, so `calls check` lists it before and after the release (`TestKeyThatALaterRepeatDoesNotHaveStaysUnknown`). The manual has the operator undo it. A named call is safe.

It has since been fixed: see [decision 410](410-late-calls-wait-until-the-books-are-settled.md).
