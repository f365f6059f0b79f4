package disk

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

func TestTableSyncsKeepToTheStoresShareOfFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncing atomic.Int64
		var most atomic.Uint64
		e := env.System(slog.New(slog.DiscardHandler))
		e.Files, e.Metrics = 256, prometheus.NewRegistry()
		e.FS = inject(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if syncsTable(op) {
				raise(&most, uint64(syncing.Add(1)))
				time.Sleep(time.Second)
				syncing.Add(-1)
			}
			return nil
		}))
		d, err := Open(e, testDir, "n1")
		must(t, err)
		defer d.Close()
		must(t, tableWriters["flush"](d))
		if open := int(most.Load()) + 2*readFiles(e.Files); open > e.Files.Store() || most.Load() < 8 {
			t.Errorf("with %d fsyncs at once, %d files may be open, of a share of %d", most.Load(), open, e.Files.Store())
		}
	})
}

// Each sync takes a second, and writes keep coming while a flush makes a table for each partition.
func TestBugFlushSyncsTheLogForEachTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slow atomic.Bool
		d := mustOpen(t, inject(vfs.NewCrashableMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if slow.Load() && op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
				time.Sleep(time.Second)
			}
			return nil
		})))
		defer d.Close()
		enrol(t, d)
		slow.Store(true)

		var writing sync.WaitGroup
		defer writing.Wait()
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		writing.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(70 * time.Millisecond) {
				b := d.DB.NewBatch()
				b.Set([]byte{KindPartition}, nil)
				if err := b.Commit(); err != nil {
					t.Error(err)
				}
				b.Close()
			}
		})
		began := time.Now()
		if must(t, tableWriters["flush"](d)); time.Since(began) > 4*time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

const partitions = 18

// tableWriters each put a row into every partition, and so write as many tables.
var tableWriters = map[string]func(*Disk) error{
	"flush": func(d *Disk) (err error) {
		b := d.DB.NewBatch()
		defer b.Close()
		for k := range byte(partitions) {
			b.Set([]byte{KindPartition + k}, nil)
		}
		if err = b.Commit(); err == nil {
			_, err = d.checkpoints.checkpoint()
		}
		return err
	},
	"snapshot": func(d *Disk) error {
		var tables []*Table
		for k := range byte(partitions) {
			table := d.NewTable()
			if err := errors.Join(table.Set([]byte{KindPartition + k}, nil), table.Close()); err != nil {
				return err
			}
			tables = append(tables, table)
		}
		return d.Ingest(tables)
	},
}

func syncsTable(op errorfs.Op) bool {
	return (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && holdsRows(op.Path)
}

func TestBugSmallTablesAreSyncedInTurn(t *testing.T) {
	for name, write := range tableWriters {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				files := vfs.NewCrashableMem()
				var slow atomic.Bool
				d := mustOpen(t, inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if syncsTable(op) && slow.Load() {
						time.Sleep(time.Second)
					}
					return nil
				})))
				defer d.Close()
				enrol(t, d)
				slow.Store(true)
				began := time.Now()
				if must(t, write(d)); time.Since(began) > 3*time.Second {
					t.Errorf("it took %v", time.Since(began))
				}

				after := mustOpen(t, powerCut(files))
				defer after.Close()
				for k := range byte(partitions) {
					_, closer, err := after.DB.Get([]byte{KindPartition + k})
					must(t, err)
					must(t, closer.Close())
				}
			})
		})
	}
}

// The sync fails long after its table was closed. The store must not have come to rely on that table.
func TestTableThatFailsToSyncIsNoPartOfTheStore(t *testing.T) {
	for name, write := range tableWriters {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				files := vfs.NewCrashableMem()
				var left atomic.Int64
				d := mustOpen(t, inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if syncsTable(op) && left.Add(-1) == 0 {
						time.Sleep(time.Second)
						return syscall.EIO
					}
					return nil
				})))
				enrol(t, d)
				left.Store(partitions)
				if write(d) == nil {
					t.Error("it has succeeded")
				}
				_ = d.Close()

				after := mustOpen(t, powerCut(files))
				defer after.Close()
				it, err := after.DB.NewIter(Span{})
				must(t, err)
				for ok := it.First(); ok; ok = it.Next() {
				}
				must(t, it.Close())
			})
		})
	}
}
