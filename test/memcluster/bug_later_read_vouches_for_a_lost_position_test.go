package memcluster_test

import (
	"context"
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// One part of a program has read three turns, and a recovery keeps one. Another part reads when there are three again.
func TestBugLaterReadVouchesForALostPosition(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		survivor, other := c.Nodes[0], c.Nodes[1]
		for i := range 3 {
			if time.Sleep(time.Second); i == 1 {
				survivor.Kill()
			}
			twinsPay(t, c, other, 1, fmt.Sprint("old", i))
		}
		reader, err := client.New(client.Config{URLs: []string{other.URL, survivor.URL}, Dial: c.Net.Host("10.0.1.2").Dial})
		c.Must(err)
		defer reader.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		before, err := reader.Read(ctx, "shipment", "1")
		c.Must(err)

		other.PowerOff()
		c.Nodes[2].PowerOff()
		survivor.Start()
		time.Sleep(30 * time.Second)
		oldDisksCall(c, survivor, "/v1/cluster/vouch", "{}")
		time.Sleep(30 * time.Second)
		recoversTo(t, c, survivor, 1, 0)
		twinsPay(t, c, survivor, 1, "new1")
		twinsPay(t, c, survivor, 1, "new2")
		later, err := reader.Read(ctx, "shipment", "1")
		c.Must(err)
		twinsPay(t, c, survivor, 1, "new3")

		for _, watch := range []iter.Seq2[client.Turn, error]{
			reader.Watch(ctx, "shipment", "1", uint64(before.Position)+1), reader.WatchAfterRead(ctx, "shipment", "1", before),
		} {
			for turn, err := range watch {
				if !api.HasCode(err, api.CodeExpired) {
					c.Must(err)
					t.Errorf("the watch skipped two new turns, and went on with %q", turn.ID)
				}
				break
			}
		}
		for turn, err := range reader.WatchAfterRead(ctx, "shipment", "1", later) {
			if turn.ID != "new3" {
				t.Errorf("the later reader's watch went on with %q and %v", turn.ID, err)
			}
			break
		}
	})
}
