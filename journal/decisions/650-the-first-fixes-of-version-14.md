# The first fixes of version 14: what they broke, and what they cost

## The problem

Independent testers had shown 135 bugs in 0.1.0 on real processes. We took them by cause, the lost data and wrong answers first, and left disks, memory, overload and the chart.
Meanwhile three more testers searched 0.1.0, and made 18 finds. One of them checked twenty recorded runs against the promises.

## What testing the fixes found

Five further testers each read a group of fixes, and tried to break it on real processes. They made 33 finds, and some twenty were new with the fixes. None of the fixes' own tests had noticed.

| Fix | What it broke | Why |
| --- | --- | --- |
| Pinning a worker's code ([611](611-a-node-pins-its-code.md)) | Threads in Node.js, and reading the stack in Python | The pin runs inside every program, and was tried only on ours. |
| No forks in Python | A module loaded by its path, and data files, came from the next release | The template had pinned those by accident. Data files are still open. We kept the change, since forks gave wrong answers with no deploy at all. |
| The check of loads | A default such as a URL without its slash failed every turn | It took a default for a stored value. |
| The archive as a witness | A copy could stop production, in two ways | Whoever wrote first passed for the original. |
| Checking before the seal | The seal could land beneath a lost mount | The wait opened a window that the old code did not have. |
| One identity for a refused event | A replay dropped some records of 0.1.0, and doubled others | It read old dead letters as if they had today's meaning. |

Most of those are mended, each with its own entry, and the rest are known issues. The mends have not had a tester of their own.

The lesson: a fix that adds a wait, or reads what an earlier release wrote, needs a tester with that release at hand.

## What they cost

`make bench`, saturated, on 32 shared cores, alternating with 0.1.0. No answer was wrong. These runs came before the gate on handlers that compute.

| | 0.1.0 | With the fixes |
| --- | --- | --- |
| Thousands of events a second | 218, 196, 220 | 162, 221, 222 |
| CPU an event, µs | 96, 103, 97 | 107, 96, 97 |

The run of 162 waited 87 s for its processors, and the others at most 16. So no cost shows.

With the gate, the host was far busier: each run waited 75 to 309 s. 0.1.0 gave 55, 114 and 101 thousand, and the new code 39, 127 and 193. That says nothing, so the gate's cost is not measured.

The costs in availability are in each fix's entry. The largest:

- A primary with a standby stops three minutes after it last wrote to its archive.
- `promote` takes 5 s just after the primary's death, where it took under one.
- Python's loads and saves take about twice the processor time.
- A burst of fatal messages delays the same Python handler's sound ones by 3 to 4 s, where it was 0.2.
- After a restore the operator puts refused records' letters back, and after a recovery confirms the settings.
