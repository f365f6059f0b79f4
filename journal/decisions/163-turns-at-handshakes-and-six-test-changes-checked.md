# The client's turns at handshakes attacked, and six changes of fault tests checked

By someone who wrote none of them.

## The fix, 9ecf8fe

| Aim | Result |
| --- | --- |
| A client behind a load balancer | [Broken twice, and fixed](../bugs/clients/bug-batches-queue-for-handshakes.md). |
| A false "not applied", broken order, a long wait, a leak | Not found in 150 random runs under virtual time, over TLS. They mixed hung and slow handshakes, dropped connections, frozen nodes, contexts that end, and `Close`. Every message was answered within 3.8 s of the heal. The generator is not kept. |
| A retry on a stale connection | By reading, `errUnwanted` reaches no caller, and would count as "may have been applied" if it did. |
| A caller's own transport | Only read. It takes no turns, but its first attempts gather while one has no connection. |
| Its tests fail by chance | No, in 120 runs each and 30 more with the race detector, on one processor and on four. |

## The changes of fault tests

| Change | Was the old one wrong? | As strict? |
| --- | --- | --- |
| 3f8f8f9, the transcript `sender/connections` | No. It recorded a rule that the fix changed on purpose. | Yes. It is exact, forbids a request that it allowed, and still wants one when nothing is connecting. What that wait costs is the second bug above. |
| c0580e1, `TestDoctorAndLogsTellAFailover` | Yes. Any replica may win an election, and the log then rightly names n2. | Yes. With a log that names every other replica it fails, for want of the hand-over to n2. It passed three runs of three. |
| 2b224da, an interrupted `grow` | Yes. After an interruption `try` records no error, so the loop went on adding nodes. | Yes. The new condition holds only in a drill that fails anyway. Without it the new test fails. |
| a10db27, forged letters | Yes. It wanted the checks to notice lies about letters that they do not judge. | Yes. It passes over just the list that the checks drop, which is empty without a recovery. With the old forgeries the new test fails six times. |
| 0e3e3b8, `TestGeneratedValuesComeBack` | Yes. The new small case loses a zero on its second save, as `omitzero` asks. | Yes. Two of the 4,000 seeds take the new path, and both expect the same leaves as before. |
| fb6efe9, the untraced mail | No. A case was added. | Not quite, and mended: the new case printed what the list of open bugs expects of the old one, which could have passed unnoticed. It now has its own words. Both failed 60 runs of 60. |

The others needed no mending.

## A later change, checked by another who did not write it

| Change | Was the old one wrong? | As strict? |
| --- | --- | --- |
| 8c72d77, larger write buffers for three tests of slow syncs | Yes. With 24 actors for 8 it hangs, with a writer waiting for a mutex in Pebble's commit pipeline. That stops virtual time, and would not stop a real clock. The new one passes five runs of five with 24. We did not try for a hang with 8. | Yes. Checks, delays and workload are the same, and none is about full buffers. Four faults put into the host each fail one of the three: light callers not added up, a kept state not weighed, an aside not counted, and one never taken off. |

## A later check, by someone else again

| Change | Verdict |
| --- | --- |
| f0566ba, the balancer | The three cases that it left [were real, and are fixed](../bugs/clients/bug-batches-queue-for-handshakes.md#three-more-ways). |
| 0e89db1, the words of the second case of the untraced mail | Sound, and stricter. Its condition is unchanged, and only the first case now matches the list of open bugs. `make bugs` would still not notice if the second alone passed. |
| 84b6dee, `TestSaveChangesNoNamesakeToAnother` made the expected failure `TestBugSaveProbeHangsOnACountdown` | Honest, but a known regression and no correction of a test. The body is unchanged, and the README's `save_probe_hangs` covers it. 4c12670 fails it too, but for only 12 of its 118 values, the days that end in 9. Now all 118 hang, and it failed 20 runs of 20. We agree that the stop was worse, which needs no fault in the program. |
| 84b6dee, the code | Only read, and no fault found. `followers` returns no member without a proof, and the second try is that of 4c12670. |
| 2ac1d2c, stubs that expire under a repeat | Only read, and no fault found. The added look-up can only prevent a rewind, and does so only if the piece's own stub has gone, which the first look-up already treats alike. |
| 7d28e1d, backups of old nodes | Held, with three real nodes of 4401034 and 100 actors. The new command backed them up, also with one killed. It restored the first backup to new nodes, and the old command restored the second to old ones. The states were right, and all 100 ids still deduplicated. The new command cannot restore to old nodes: they refuse its `init` for the member `lineage`, so go back with the old command. No real stranger was tried. |
