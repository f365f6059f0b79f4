# A process for each test, and a seed for each bubble

CI took 31 minutes on 32 cores, and its authors guessed that one run in ten failed by luck. Every such failure on record was a test in
virtual time, where Go's scheduler and `crypto/rand` chose a rare order. The race detector ran last, on four threads.

## Options

| | Outcome |
| --- | --- |
| Keep `go test`, and raise `-p` | Not tried. A package is one process, and under the race detector one thread, so `internal/host` alone is half an hour. |
| Build all tests on the simulator's runtime | Not tried. It has no preemption and a fixed source of randomness, which would change tests of real sockets and processes. |
| List the tests in virtual time by hand | There are over 1,300, in packages that mix both kinds. |
| **Let each test say so by running** | Chosen. |

`test/suite` builds each package twice. A test starts in the ordinary program, whose `synctest.Test` is overlaid to exit at once. It then starts again
in the seeded one, on one thread with the collector off until 1.5 GiB. Tests that enter no bubble keep all threads and Go's own runtime.
Of 2,050 processes, 1,321 were seeded at the first try, and three failed.

## What went wrong

- **Each bubble was reseeded alike.** A test that plays 40 bubbles and allows 8 to be late played one bubble 40 times. It happened to fail; others
  of its kind would have passed and checked a fortieth. A bubble's seed now includes its number.
- Tests that need a second thread, or wait for a child process, hang or throw without preemption. They are in `test/suite/unseeded.txt`.
  One measures a start's room before a compaction ends, which on one thread comes first.
- **The race detector's first run over `disk` failed two tests every time.** I first took it for the order of a start's own writes, and added a wait;
  300 seeds passed with and without that, and under the detector none did. Pebble's in-memory files change the buffer that they are given in that build,
  and the log cleared its zeros once, before the loop that writes them.
- `make sabotage` searched for a seed that shows a broken safeguard one run at a time. After a change to the schedule, three searches were still going after 15 minutes.
  They now run in waves that grow.

## What it does not do

A seed fixes a test's course only for that code. Any change to the code draws a new course, so a rare bug still shows now and then; but then it shows on every machine, and can be replayed.
A test that allocates over 1.5 GiB may vary from its first collection on. Tests of real processes still depend on real time.

`make sabotage` still quotes source. Of its 360 edits, 171 add `&& !BROKEN` to a condition, 58 add `|| BROKEN`, 26 skip a statement, and 105 are something else,
so marks in the source could stand for about seven in ten. That was not built while most of those files were being rewritten.

## A test whose aim had moved

`TestDamagedTablesCostOnlyWhatThePlanNames` damages one block of ids, at 92 to 96% of their span, and failed once with 95 of 200 shipments whole.
Mail's stubs had filled most of that span. Without them the aim fell on the last block, which runs on into a kind with one small row for each shipment: the very case that the test's comment
sets out to avoid. It now aims at the middle, with the same assertions. On one node 187 shipments were whole at 3d76f26, 111 with the stale aim, and 191 with the new one.
