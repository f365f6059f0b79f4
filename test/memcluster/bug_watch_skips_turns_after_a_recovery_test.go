package memcluster_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A watch stands at turn 3, and a recovery keeps some turns. It must then show the next one, or fail.
func TestBugWatchSkipsTurnsAfterARecovery(t *testing.T) {
	for name, story := range map[string]struct {
		from  uint64
		kept  int64
		added int // before the watcher is back
	}{
		"the actor is behind":        {1, 1, 0},
		"the actor has gone past":    {1, 1, 4},
		"the watch has seen none":    {4, 1, 4},
		"the recovery has lost none": {1, 3, 1},
	} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(3, `"shards": 1`)
				survivor, other := c.Nodes[0], c.Nodes[1]
				for i := range int64(3) {
					if time.Sleep(time.Second); i == story.kept {
						survivor.Kill()
					}
					twinsPay(t, c, other, 1, fmt.Sprint("old", i))
				}
				watcher, err := client.New(client.Config{URLs: []string{other.URL, survivor.URL}, Dial: c.Net.Host("10.0.1.2").Dial})
				c.Must(err)
				defer watcher.Close()
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
				defer cancel()
				ended := make(chan string, 1)
				go func() {
					for turn, err := range watcher.Watch(ctx, "shipment", "1", story.from) {
						if api.HasCode(err, api.CodeExpired) {
							turn.ID = "expired"
						}
						if err != nil || turn.Position > 3 {
							ended <- turn.ID
							return
						}
					}
				}()
				time.Sleep(10 * time.Second)
				c.Net.Cut([]string{"10.0.1.2"}, []string{survivor.IP})
				other.PowerOff()
				c.Nodes[2].PowerOff()
				if story.kept < 3 {
					survivor.Start()
				}
				time.Sleep(30 * time.Second)
				oldDisksCall(c, survivor, "/v1/cluster/vouch", "{}")
				time.Sleep(30 * time.Second)
				recoversTo(t, c, survivor, story.kept, 0)
				for i := range story.added {
					twinsPay(t, c, survivor, 1, fmt.Sprint("new", i))
				}
				c.Net.Heal()
				want := "expired"
				if story.kept == 3 {
					want = "new0"
				}
				if got := <-ended; got != want {
					t.Errorf("the watch went on with %q, want %q", got, want)
				}
			})
		})
	}
}
