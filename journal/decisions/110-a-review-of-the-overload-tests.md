# A review of the overload work's tests

Someone who wrote none of them read every change to an existing test, drill, audit plan, checker or sabotage entry that [109](109-a-review-of-the-hostile-work.md)
had not, up to `9051424`. The question was whether what users see is tested as strictly as before. The drills, the audit and the simulator were read, and not run.

## Strictness that was lost, and is back

| Change | What was wrong | Now |
| --- | --- | --- |
| `2c2a4b4` deleted the test of a late answer. | The client did fail it. It gave up on a starved node and sent the work again, just when the cluster had least to spare. | It waits up to four times as long as nodes say their queues are. The test has its old limits, and its nodes now send the header. |
| `3d85fdd` deleted the test of a generous limit on a history, with the turnstile. | The rule stayed, untested. | Tested against the admission queue. It fails without the rule. |
| `cb6f090` gave a batch of large replies 2 GiB. | Right for its purpose, but nothing showed that the batch ends with the least memory. | A second test does. |
| `2889857` dropped the checker's case of a failure that is acknowledged. | Only its example had gone. | Back. |

## Still looser

The second and the third were [made strict later](118-two-tests-made-strict-again.md).

- **One actor's backlog may take 62 requests, where 15 were allowed** (`2c2a4b4`). Fifteen need batches that wait 400 ms, and the window aims at 100, so both cannot hold.
  It does cost something. In virtual time, 6 s of work took 6.0 s from 2 ms away and now takes 6.1; from 20 ms, 6.2 and now 7.2; from 200 ms, 9.0 and now 9.8 to 10.3.
  A new test holds the first two to 97% and 80% of the host's rate.
- **A message whose predecessor got 429 is held for its whole time-out**, and with it the answer to its batch. It was 250 ms, and two tests of that went in `3d85fdd`. The API's page now says so.
- **The new splits allow any shard five changes of host.** Four are a stranded shard's own ([103](103-an-outage-of-questions.md)), but a bystander has the same allowance.
  They only note late answers and the bystanders' p99. The flood drill does hold a shard to one change, and counts late answers.
- **The simulator's seeds have no turn of 8 MiB**, since one ran out of memory, and the cost behind that is not mended ([100](100-a-hostile-workload.md)). One test and the chaos runs have them.

## As strict

| Change | Verdict |
| --- | --- |
| Catching up (`252a898`, `81f323c`), and the sweep (`3db2da1`) | The same assertions, with time from a narrow link or a slow log. A replica now has 1.5 s, where it had 2 to 46. |
| The slow stand-in nodes send `Keelhaul-Queue-Ms` | They count a batch's own work as waiting. That models a host short of processors, but not one slow actor beside idle cores. |
| The hostile workload in the simulator and in chaos | Additions. Its 10 s for a handler that hangs is right, since 503 is the documented answer before that, and it must still get 500. The changes to the simulator's runtime and trace touch no check. |
| The audit's new plans, and 5 s for the retry of a fatal letter | Additions. Only a death that a fatal message explains is excused. |
| The audit at rest, and the idle drill | They follow the two withdrawn targets, and strike the same faults. The audit runs twice as many plans at once again. |
| The turnstile, the relay's memory, the delayed wake of mail, raw sockets, dozing, renewed buffers | Tests of deleted code. Fairness, refusal, debt, mail on the disk and mail after a long cut have new ones. |
| Sabotage | No entry was dropped. Three followed their code. |
