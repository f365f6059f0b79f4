//go:build openbugs

package host_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A voter's disk has room for all of its shard, but not for a second copy beside the first.
func TestBugSnapshotFillsADisk(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("crate", actor.On[stow]("stow"))}, func(t *testing.T, c *memcluster.Cluster) {
		for range 3 {
			c.Add().Config.LogBytes = 1 << 20
		}
		lagging := c.Nodes[2]
		disk := limitDisk(lagging, 100<<30)
		c.Found(3, `"shards": 1`)
		store := func(from, to int) {
			for key := from; key < to; key++ {
				response, err := c.HTTP.Do(post(t.Context(), fmt.Sprint(c.Nodes[0].URL, "/v1/actors/crate/", key, "/stow"), `{"Goods": "`+noise(256<<10)+`"}`))
				c.Must(err)
				if response.Body.Close(); response.StatusCode != http.StatusOK {
					t.Fatalf("crate %d got %d", key, response.StatusCode)
				}
				time.Sleep(50 * time.Millisecond)
			}
			time.Sleep(20 * time.Second)
		}
		store(0, 160)
		c.Net.Cut([]string{lagging.IP}, []string{c.Nodes[0].IP, c.Nodes[1].IP})
		time.Sleep(15 * time.Second)
		store(160, 170)
		used := disk.size.Load() - disk.free.Load()
		disk.size.Store(used + used/3)
		time.Sleep(5 * time.Second)
		c.Net.Heal()
		for range 600 {
			if time.Sleep(100 * time.Millisecond); disk.free.Load() == 0 {
				t.Fatalf("the snapshot has filled a disk that was a quarter empty: %v", lagging.Stop())
			}
		}
	})
}
