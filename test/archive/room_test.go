package archive_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
	"github.com/keelhaul/keelhaul/test/membucket"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// fillingDisk is near its reserve while short is set, but holds no turn back yet.
type fillingDisk struct {
	vfs.FS
	short *atomic.Bool
}

func (d fillingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.short.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 300 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 700 << 20}, nil
}

func TestABackupGivesWayToTurns(t *testing.T) {
	for name, c := range map[string]struct {
		short  int // nodes
		before bool
		fails  bool
	}{
		"all disks fill":           {short: 3, fails: true},
		"one replica has room":     {short: 2},
		"they were short at first": {short: 3, before: true},
	} {
		t.Run(name, func(t *testing.T) {
			var short atomic.Bool
			nodes := 0
			tell(t, func(n *memcluster.Node) {
				if nodes++; nodes <= c.short {
					n.Tune = func(e *env.Env) { e.FS = fillingDisk{e.FS, &short} }
				}
			}, func(s *story) {
				short.Store(c.before)
				s.charge(2 * time.Second)
				cluster := &backup.Cluster{URLs: []string{s.Nodes[0].URL}, HTTP: s.HTTP}
				_, err := backup.Take(s.t.Context(), cluster, new(membucket.Bucket), backup.Options{
					Parallel: 1,
					Progress: func(p backup.Progress) {
						if p.Step == "Copying" && !short.Swap(true) {
							time.Sleep(time.Second)
						}
					},
				})
				if (err != nil) != c.fails || c.fails && !strings.Contains(err.Error(), "disk is nearly full") {
					s.t.Fatalf("the backup ends with: %v", err)
				}
			})
		})
	}
}

// slowBases is a bucket that takes no base while slow is set.
type slowBases struct {
	objects.Store
	slow    *atomic.Bool
	waiting *atomic.Int32
}

func (b slowBases) Put(ctx context.Context, name string, data []byte) error {
	if strings.Contains(name, "bases/") && b.slow.Load() {
		b.waiting.Add(1)
		defer b.waiting.Add(-1)
		<-ctx.Done()
		return ctx.Err()
	}
	return b.Store.Put(ctx, name, data)
}

func TestABaseGivesWayToTurnsAndIsTakenAgain(t *testing.T) {
	var short, slow atomic.Bool
	var waiting atomic.Int32
	tell(t, func(n *memcluster.Node) {
		n.Tune = func(e *env.Env) { e.FS = fillingDisk{e.FS, &short} }
		open := n.Config.OpenStore
		n.Config.OpenStore = func(place string) (objects.Store, error) {
			store, err := open(place)
			return slowBases{store, &slow, &waiting}, err
		}
	}, func(s *story) {
		s.charge(time.Second)
		slow.Store(true)
		s.start()
		for began := time.Now(); waiting.Load() == 0; time.Sleep(100 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				s.t.Fatal("no base is begun")
			}
		}
		time.Sleep(time.Second)
		short.Store(true)
		if time.Sleep(time.Second); waiting.Load() > 0 {
			s.t.Fatal("a base keeps its view while the disk fills")
		}
		short.Store(false)
		slow.Store(false)
		s.wantWhole()
	})
}
