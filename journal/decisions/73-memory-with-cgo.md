# A cgo build overshot --memory

**Problem.** Under a flood of large messages `make build`'s program kept to its budget, and the same source from a plain
`go build` did not. Users will build theirs the second way.

With cgo, Pebble takes its cache and write buffers from `malloc`. Go's memory limit cannot see those, so our guess was
that the overshoot is the store's quarter of the budget. It was less than half of it.

One node with `--memory 512MiB`; 150 senders of 1 MB messages for 15 s; peak resident memory in MiB:

| Build | Peak |
| --- | --- |
| Without cgo | 537, 540, 547 |
| cgo | 952, 925, 932 |
| cgo, Go's limit lowered by the store's share | 766 |
| cgo, `MALLOC_ARENA_MAX=2` | 741 |
| cgo, the lower limit and `MALLOC_MMAP_THRESHOLD_=131072` | 556 |
| cgo, with those two built in | 558, 566 |

The rest was glibc. After a large block is freed it raises the size from which it maps blocks one by one. Later ones come
from the arena of whichever thread asks, and stay there when freed. Fixing the threshold stops that.

`serve` now does both when built with cgo (`memory_cgo.go`). The flood got 1,431 and 1,249 messages through, against 1,271 and
1,299 in the runs between, so we saw no cost. A program that calls `Node.Run` itself owns its process, and gets neither.
