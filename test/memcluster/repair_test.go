package memcluster_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// barelyAmpleDisk has only its reserve free, while short is set.
type barelyAmpleDisk struct {
	vfs.FS
	short *atomic.Bool
}

func (d barelyAmpleDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}
	if d.short.Load() {
		usage.AvailBytes = 272 << 20
	}
	return usage, nil
}

func TestRepairOfAZoneWaitsForCapacityAndSaysSo(t *testing.T) {
	for awaited, tune := range map[string]func(*env.Env, *atomic.Bool){
		"disk space": func(e *env.Env, short *atomic.Bool) { e.FS = barelyAmpleDisk{e.FS, short} },
		"less load": func(e *env.Env, short *atomic.Bool) {
			var mu sync.Mutex
			began, busy := time.Now(), time.Duration(0)
			e.Busy = func() time.Duration {
				mu.Lock()
				defer mu.Unlock()
				if short.Load() {
					busy = time.Since(began) * 8 / 10
				}
				return busy
			}
		},
	} {
		t.Run(awaited, func(t *testing.T) {
			memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
				var short atomic.Bool
				short.Store(true)
				for i := range 6 {
					n := c.Add()
					n.Config.Zone, n.Config.RepairAfter = fmt.Sprint("z", i%3), 2*time.Second
					n.Tune = func(e *env.Env) { tune(e, &short) }
				}
				c.Found(6, `"shards": 8`)
				time.Sleep(5 * time.Second)
				c.Nodes[2].Kill()
				c.Nodes[5].Kill()
				after := func(d time.Duration) (api.ShardCounts, string) {
					time.Sleep(d)
					var v api.Vitals
					_, body := c.Nodes[0].Get("/v1/cluster/vitals")
					c.Must(json.Unmarshal([]byte(body), &v))
					return v.Cluster.Shards, fmt.Sprint(v.Findings)
				}
				if shards, said := after(45 * time.Second); shards.UnderReplicated != 8 || !strings.Contains(said, "The repair of 8 shards waits for "+awaited) {
					t.Fatalf("the shards are %+v, and it says %s", shards, said)
				}
				short.Store(false)
				if shards, said := after(time.Minute); shards.UnderReplicated > 1 || strings.Contains(said, "repair_waits") { // the roster stays thin
					t.Fatalf("with capacity, the shards are %+v, and it says %s", shards, said)
				}
			})
		})
	}
}

func TestRepairThatWaitsForRoomOutlastsRestarts(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		var short atomic.Bool
		short.Store(true)
		for range 5 {
			n := c.Add()
			n.Config.RepairAfter = 10 * time.Second
			n.Tune = func(e *env.Env) { e.FS = barelyAmpleDisk{e.FS, &short} }
		}
		c.Found(5, `"shards": 10`)
		c.Nodes[4].Kill()
		waiting := func() int {
			time.Sleep(40 * time.Second)
			var v api.Vitals
			_, body := c.Nodes[0].Get("/v1/cluster/vitals")
			c.Must(json.Unmarshal([]byte(body), &v))
			return v.Cluster.Shards.UnderReplicated
		}
		before := waiting()
		for _, n := range c.Nodes[:4] {
			c.Must(n.Stop())
			time.Sleep(4 * time.Second)
			n.Start()
			if after := waiting(); after != before || before < 6 {
				t.Fatalf("%d shards waited for room, and %d do after a restart", before, after)
			}
		}
	})
}
