package wal

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// References first save much, and then nothing, so that frames come where no zeros were written.
// The power is cut before each change to a file.
func TestNewSegmentGetsZerosOnlyForWhatItWillUse(t *testing.T) {
	for name, preallocate := range map[string]error{"blocks are set aside": nil, "none can be": syscall.EOPNOTSUPP} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const segment, records = 512 << 10, 1500
				var (
					files, random = vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
					mu            sync.Mutex
					synced        atomic.Int64
					tails         int
				)
				l, err := Open(folder(errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
					mu.Lock()
					defer mu.Unlock()
					if least := int(synced.Load()); least > 0 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
						cut := files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
						if end, err := replayed(t, cut, Position{Segment: 1}, 0); err != nil || end < least {
							t.Errorf("a cut kept %d records of %d that were synced: %v", end, least, err)
						}
					}
					switch {
					case op.Kind == errorfs.OpFileWriteAt && op.Offset == segment-sector: // the others lengthen one that ends
						tails++
					case op.Kind == errorfs.OpFilePreallocate:
						return preallocate
					}
					return nil
				}))), Options{SegmentBytes: segment, Segments: 4}, 0)
				must(t, err)
				for n := range records {
					ref := Reference{To: l.Durable()}
					if n < records/3 {
						ref.Saves = 2 * len(nth(n))
					}
					if _, ok := l.AppendReferring(ref, len(nth(n)), func(to []byte) { copy(to, nth(n)) }); !ok {
						t.Fatalf("record %d may not refer to its own frame", n)
					}
					if n%25 == 24 {
						must(t, l.SyncAll())
						synced.Store(int64(n + 1))
						synctest.Wait()
					}
				}
				must(t, l.Close())
				numbers, err := folder(files).segments()
				must(t, err)
				for _, n := range numbers {
					if info, err := files.Stat(folder(files).path(n)); err != nil || info.Size() < segment {
						t.Errorf("segment %d is short: %v", n, err)
					}
				}
				if (tails > 0) != (preallocate == nil) || tails >= len(numbers)-1 {
					t.Errorf("%d segments of %d have a part without zeros", tails, len(numbers))
				}
			})
		})
	}
}

// A start on a full disk flushes all that a segment stands for, and gets back only its file.
func TestEndedSegmentIsAsLongAsWithoutReferences(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewCrashableMem()
		l := open(t, files)
		stands := map[uint64]int64{}
		for n := range 40 {
			ref := Reference{To: l.Durable(), Saves: n * 3001}
			at, _ := l.AppendReferring(ref, len(nth(n)), func(to []byte) { copy(to, nth(n)) })
			stands[at.Segment] += int64(len(nth(n)) + ref.Saves)
			must(t, l.SyncAll())
			synctest.Wait()
		}
		cut := files.CrashClone(vfs.CrashCloneCfg{})
		for number := uint64(1); number < l.Durable().Segment; number++ {
			info, err := cut.Stat(folder(cut).path(number))
			if must(t, err); info.Size() < stands[number] {
				t.Errorf("segment %d stands for %d bytes, and has %d", number, stands[number], info.Size())
			}
		}
		if end, err := replayed(t, cut, Position{Segment: 1}, 0); err != nil || end != 40 || len(stands) < 10 {
			t.Errorf("%d segments have %d records: %v", len(stands), end, err)
		}
		must(t, l.Close())
	})
}

// A start replays what the references stand for, so that is what must end a segment.
func TestSegmentEndsWhereItWouldWithoutReferences(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := open(t, vfs.NewCrashableMem())
		for range 10 {
			l.AppendReferring(Reference{To: l.Durable(), Saves: 1 << 20}, 1, func(to []byte) { to[0] = 1 })
			must(t, l.SyncAll())
			synctest.Wait()
		}
		if got := l.Durable().Segment; got < 4 {
			t.Errorf("ten records that stand for 1 MiB each reach only segment %d", got)
		}
		must(t, l.Close())
	})
}
