package host_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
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

// leftBehind founds a cluster with one shard of 10 MiB, and has one of its voters need a
// snapshot while its disk has so much free.
func leftBehind(t *testing.T, nodes int, free int64, then func(*testing.T, *memcluster.Cluster, *memcluster.Node, finiteDisk)) {
	memcluster.Run(t, []actor.Definition{actor.Define("crate", actor.On[stow]("stow"))}, func(t *testing.T, c *memcluster.Cluster) {
		var disks []finiteDisk
		for range nodes {
			n := c.Add()
			n.Config.LogBytes, n.Config.RepairAfter = 1<<20, 2*time.Minute
			disks = append(disks, limitDisk(n, 100<<30))
		}
		c.Found(nodes, `"shards": 1`)
		last := nodes - 1
		for replicasOf(c, c.Nodes[last]) == 0 {
			last--
		}
		lagging := c.Nodes[last]
		var others []string
		for _, n := range slices.Concat(c.Nodes[:last], c.Nodes[last+1:]) {
			others = append(others, n.IP)
		}
		c.Net.Cut([]string{lagging.IP}, others)
		time.Sleep(15 * time.Second)
		for key := range 40 {
			response, err := c.HTTP.Do(post(t.Context(), fmt.Sprint(c.Nodes[0].URL, "/v1/actors/crate/", key, "/stow"), `{"Goods": "`+noise(256<<10)+`"}`))
			c.Must(err)
			if response.Body.Close(); response.StatusCode != http.StatusOK {
				t.Fatalf("crate %d got %d", key, response.StatusCode)
			}
			time.Sleep(50 * time.Millisecond)
		}
		time.Sleep(20 * time.Second)
		leave(free, disks[last])
		c.Net.Heal()
		time.Sleep(90 * time.Second)
		then(t, c, lagging, disks[last])
	})
}

func anyBehind(c *memcluster.Cluster) bool {
	_, vitals := c.Nodes[0].Get("/v1/cluster/vitals")
	return strings.Contains(vitals, `"behind":true`)
}

// With 66 MiB free no copy fits. With 120 it does, though a new replica's would not.
func TestAVoterWithoutRoomStaysBehindUntilThereIsSome(t *testing.T) {
	leftBehind(t, 3, 66<<20, func(t *testing.T, c *memcluster.Cluster, lagging *memcluster.Node, disk finiteDisk) {
		if !anyBehind(c) {
			t.Fatal("nobody is said to be behind")
		}
		leave(120<<20, disk)
		time.Sleep(time.Minute)
		if anyBehind(c) {
			t.Error("the voter has not caught up")
		}
	})
}

func TestAVoterWithoutRoomIsReplaced(t *testing.T) {
	leftBehind(t, 4, 66<<20, func(t *testing.T, c *memcluster.Cluster, lagging *memcluster.Node, _ finiteDisk) {
		time.Sleep(2 * time.Minute)
		if left := replicasOf(c, lagging); left > 0 || anyBehind(c) {
			t.Errorf("the full node keeps %d replicas, and it is %v that one is behind", left, anyBehind(c))
		}
	})
}
