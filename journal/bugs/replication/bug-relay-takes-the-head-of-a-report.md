# On busy cores, a crash's report lost its head, and values reached the log

`relay_takes_the_head_of_a_report`. Fixed. It was in no release.

**Who found it.** A test.

**How it showed.** The next start logged a report without its cause. In other runs the dying process logged parts of the report itself, with the functions' arguments.

**The cause.** The goroutine that passes on what libraries write to descriptor 2 relied on Go to stop it before a report. Go only asks, and a goroutine that is in a system call can run on. It then logged the report's first lines, and punched them out of the spool.

**The fix.** The node stops the world, by `runtime.ReadMemStats`, after it has seen new bytes and before it logs or forgets them. That never returns once a report has begun. So no line is judged by its text any longer, and a library's own `panic: ` is passed on.

Two faults nearby went with it. What was written to descriptor 2 just before `os.Exit` was lost, and the next start now logs it. The spool grew without bound while the log took nothing, and now keeps the last 4 MiB.

**Test.** With 16 copies at once on four cores, and `GOMAXPROCS=32`:

| Test | Failed before | After |
|---|---|---|
| `TestACrashIsLoggedOnceIfEitherDiskOrMemoryKeepsIt` | 112 of 400 | 0 of 400 |
| `TestNoPartOfAReportIsPassedOn` | 32 of 32 | 0 of 32 |
| `TestLastWordsOnDescriptorTwoAreLogged` | 31 of 32 | 0 of 32 |
| `TestRealCrashesAreLoggedWithoutValues/overflow`, five at once | 1 of 30 | 0 of 30 |

`TestSpoolThatNobodyReadsIsBounded` and `TestAReportThatIsCutOffAnywhereShowsNoValue` cover the rest.

**Cost.** Raw writes to descriptor 2 stop the world for a moment, at most 50 times a second, and reach the log up to 20 ms later. Without a spool it is once for each read. `os.Stderr` is not affected.
Last words can be logged twice. They end at anything that looks like the start of a report, and are lost without a spool.
