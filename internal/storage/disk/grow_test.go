package disk

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

func TestLargeBuffersAreThereBeforeTheFirstWrite(t *testing.T) {
	for buffer, grown := range map[uint64]bool{smallBuffer: false, 48 << 20: true, 128 << 20: true} {
		synctest.Test(t, func(t *testing.T) {
			e := env.System(slog.New(slog.DiscardHandler))
			e.FS = vfs.NewMem()
			d, err := Open(e, testDir, "n1", WithMemory(int64(2*memTables*buffer)), WithCollector(settle))
			must(t, err)
			defer d.Close()
			synctest.Wait()
			m := d.db.Metrics()
			if inUse, spare := m.MemTable.Size, m.MemTable.ZombieSize; (inUse == buffer && spare == buffer) != grown {
				t.Errorf("with buffers of %d bytes, the store began with %d and a spare of %d", buffer, inUse, spare)
			}
			if tables := m.Total().TablesCount; tables > 1 { // which says where replay begins
				t.Errorf("an empty store has %d tables", tables)
			}
		})
	}
}

func TestGrowthDoesNotHoldUpASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const doubling = 2 * time.Second
		e := env.System(slog.New(slog.DiscardHandler))
		e.FS = vfs.NewMem()
		began := time.Now()
		d, err := Open(e, testDir, "n1", WithMemory(2*memTables*128<<20), WithCollector(func() {
			time.Sleep(doubling / 2) // in place of the syncs, which Pebble makes under its locks
		}))
		must(t, err)
		defer d.Close()
		if took := time.Since(began); took > doubling {
			t.Errorf("the disk took %v to open", took)
		}
	})
}

// settle stands in for a collection, which gives the store's own goroutines time.
func settle() { synctest.Wait() }

// Each write of a growth is made to fail in turn, with a power cut just before it.
func TestGrowthMayBeCutShortAnywhere(t *testing.T) {
	t.Parallel()
	for nth, reached := int64(1), true; reached; nth++ {
		synctest.Test(t, func(t *testing.T) {
			files, random := vfs.NewCrashableMem(), env.Seeded(uint64(nth), 0)
			var writes atomic.Int64
			var growing atomic.Bool
			var cuts []*vfs.MemFS
			cut := sync.OnceFunc(func() {
				for _, kept := range []int{0, 50, 50, 100} {
					cuts = append(cuts, files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: random}))
				}
			})
			faulty := inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if growing.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose && writes.Add(1) >= nth {
					cut()
					return syscall.ENOSPC
				}
				return nil
			}))
			d := mustOpen(t, faulty)
			enrol(t, d)
			must(t, put(d, "row", nil))
			must(t, d.Close())

			const memory = 32 << 20 // for buffers of 4 MiB, which are quicker to test
			e := env.System(slog.New(slog.DiscardHandler))
			e.FS = faulty
			d, err := Open(e, testDir, "n1", WithMemory(memory))
			must(t, err)
			growing.Store(true)
			d.growBuffers(d.db, memory/(2*memTables), func() {})
			if err := d.Err(); err != nil && (!errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrCorrupt)) {
				t.Fatalf("write %d: a full disk was reported as %v", nth, err)
			}
			_ = d.Close() // which may be the write that fails
			reached = writes.Load() >= nth

			for _, after := range append(cuts, files) {
				next := mustOpen(t, after)
				if next.Node() != d.Node() || !has(next, "row") || has(next, string([]byte{kindNothing})) {
					t.Fatalf("write %d: the store's rows have changed", nth)
				}
				must(t, next.Close())
			}
		})
		if !reached {
			t.Logf("cut each of %d writes short", nth-1)
		}
	}
}
