# Large calls hold up another service

`large_calls_hold_up_another_service`. Open. Since [each service may make one attempt](bug-slow-services-hold-up-a-quick-one.md), 12 of the 20 calls leave in time. [Its script](../test/bugs/real/large_calls_hold_up_another_service/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

**Harm.** A wait, with no loss.

**Needs.** The edge of the limits: four slow services with requests and sequels of 1 MB, on a node of 256 MiB. With requests of 900 KB and no sequel it held.

**A regression** that ae2b05ba leaves: 79a1140c does not have it (`run --old`). It may be a cost to record.

**Promise.** `Limits.Concurrency`: "Other calls wait on the disk, and delay nothing else". `callMemory` says that a slow service "keeps no other waiting".

**Trigger.** Each of the four gets four such calls of 8 s. Then 20 other actors each make a call of 51 KB to a fifth service.

**Seen.** In 2 of 2 runs, 4 of the 20 left within 15 s. On 79a1140c all did, at a peak of 187 MiB. The control holds.

**Cause** (read). `internal/host/call_memory.go`: each service's first call may take the last of the shared budget's three quarters. Beyond that, a service that holds anything gets no more.

**Fix to try.** Let each service hold a megabyte or two whatever the others have.
