package directory

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// A disk's write-ahead log is sound, but an entry that its replica had not applied cannot be read.
func TestBugPlanHidesACutLog(t *testing.T) {
	for name, behind := range map[string]bool{"it is still the furthest": true, "another is as far": false} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(c *testCluster) {
				damaged, lost, sound := c.nodes[0], c.nodes[1], c.nodes[2]
				c.must(damaged.Init(c.Context(), api.Init{Nodes: 3, Shards: 1}))
				if c.awaitWhole(10 * time.Second); behind {
					sound.kill()
				}
				c.mark()
				time.Sleep(time.Second)
				lost.kill()
				sound.kill()
				held := damaged.store.Replicas()[1]
				b := damaged.Disk.DB.NewBatch()
				b.SetEntry(held.Shard, held.LastIndex+1, []byte("rot"))
				c.must(damaged.Disk.Sync(b))
				b.Close()
				c.condemn(damaged)
				sound.start()
				time.Sleep(10 * time.Second)

				plan, err := sound.Recover(c.Context(), api.Recover{})
				c.must(err)
				s := plan.Shards[0]
				if said := s.SetAside != nil && s.SetAside.Cut || slices.Contains(s.CutShort, damaged.name); !said {
					t.Errorf("the plan says nothing of the damage: %+v", s)
				}
			})
		})
	}
}
