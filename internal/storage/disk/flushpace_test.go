package disk

import (
	"crypto/rand"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

func TestFlushIsSpreadUntilSomebodyWouldWait(t *testing.T) {
	fill := func(t *testing.T, d *Disk, megabytes int) {
		for range 32 * megabytes {
			must(t, put(d, string(append([]byte{KindPartition}, rand.Text()...)), make([]byte, 32<<10)))
		}
	}
	for name, press := range map[string]func(*testing.T, *Disk){
		"checkpoint": checkpoint,
		"writes":     func(t *testing.T, d *Disk) { fill(t, d, 40) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				e := env.System(slog.New(slog.DiscardHandler))
				e.FS, e.Metrics = vfs.NewMem(), prometheus.NewRegistry()
				d, err := Open(e, testDir, "n1", WithMemory(100<<20))
				must(t, err)
				defer d.Close()
				fill(t, d, 21)
				if time.Sleep(100 * time.Millisecond); !d.flusher.draining.Load() {
					t.Error("a window was flushed in one burst")
				}
				began := time.Now()
				if press(t, d); time.Since(began) > 5*flushRest {
					t.Errorf("the flush held that up for %v", time.Since(began))
				}
			})
		})
	}
}

func TestOnlyAFlushThatWaitsForTheDeviceHoldsOthersBack(t *testing.T) {
	const writeSize, deviceRate = 64 << 10, 64 << 20 // a write takes a millisecond
	for name, c := range map[string]struct {
		betweenWrites time.Duration
		holdsBack     bool
	}{
		"it waits for the device":  {100 * time.Microsecond, true},
		"it waits for a processor": {3 * time.Millisecond, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			late := newFlushPace(0, func() float64 { return 0 }, func() bool { return true })
			g := newGuard(narrowDevice{vfs.NewMem(), deviceRate, make(chan struct{}, 1)}, nil, nil, nil, 0)
			g.flush.Store(late)
			file, err := g.Create("1.sst", flushing)
			must(t, err)
			for range 10 {
				time.Sleep(c.betweenWrites)
				_, err := file.Write(make([]byte, writeSize))
				must(t, err)
			}
			began := time.Now()
			late.goFirst(writeSize)
			if waited := time.Since(began); waited > 0 != c.holdsBack {
				t.Errorf("if %s, a merge's write waits %v", name, waited)
			}
		})
	}
}
