package host_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A copy fills a small disk, is refused and is thrown away, all between two measurements of the disk.
func TestBugBriefRefusalGoesUnseen(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("crate", actor.On[stow]("stow"))}, func(t *testing.T, c *memcluster.Cluster) {
		for range 3 {
			c.Add().Config.RepairAfter = 10 * time.Second
		}
		c.Found(3, `"shards": 1`)
		for key := range 48 {
			response, err := c.HTTP.Do(post(t.Context(), fmt.Sprint(c.Nodes[0].URL, "/v1/actors/crate/", key, "/stow"), `{"Goods": "`+noise(256<<10)+`"}`))
			c.Must(err)
			if response.Body.Close(); response.StatusCode != http.StatusOK {
				t.Fatalf("crate %d got %d", key, response.StatusCode)
			}
			time.Sleep(50 * time.Millisecond)
		}
		small := c.Add()
		disk := limitDisk(small, 64<<20) // of which 16 are its reserve
		small.Start()
		time.Sleep(20 * time.Second)
		leave(10<<20, disk)
		c.Nodes[2].Kill()
		time.Sleep(40 * time.Second)
		if replicasOf(c, c.Nodes[2]) == 0 {
			t.Fatal("the shard has fitted on the small disk")
		}
		c.Add().Start()
		time.Sleep(2 * time.Minute)
		if replicasOf(c, c.Nodes[2]) > 0 {
			t.Error("the shard lacks a replica, though a node has had room for two minutes")
		}
	})
}
