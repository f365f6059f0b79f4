package directory

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/placement"
)

// foundWithout has the first node found a cluster, and kills some others once they are reserved.
func (c *testCluster) foundWithout(victims []*testNode) {
	time.Sleep(5 * time.Second)
	first := c.nodes[0]
	first.slowSyncs.Store(true)
	founded := make(chan error)
	go func() {
		_, err := first.tryFounding(c.Context(), len(c.nodes), placement.Charter{Shards: 16})
		founded <- err
	}()
	time.Sleep(5 * time.Millisecond)
	for _, n := range victims {
		n.kill()
	}
	c.must(<-founded)
	first.slowSyncs.Store(false)
}

func TestBugRestartDuringInitNeedsForcedRecovery(t *testing.T) {
	for _, size := range []struct{ nodes, restarted int }{{2, 1}, {3, 1}, {3, 2}, {5, 2}, {5, 3}} {
		t.Run(fmt.Sprint(size.restarted, " of ", size.nodes), func(t *testing.T) {
			withCluster(t, size.nodes, func(c *testCluster) {
				victims := c.nodes[size.nodes-size.restarted:]
				c.foundWithout(victims)
				for _, n := range victims {
					n.start()
				}
				c.awaitWhole(2 * time.Minute)
				c.mark()
			})
		})
	}
}

// For all that the first node knows, they have served from the folders that they had.
func TestFoundersWithEmptyFoldersAreNotGivenUp(t *testing.T) {
	withCluster(t, 3, func(c *testCluster) {
		c.foundWithout(c.nodes[1:])
		c.nodes[1].start()
		c.nodes[2].wipe()
		if time.Sleep(time.Minute); c.nodes[0].Table().Version != placement.FirstVersion {
			t.Error("it has recovered without an operator")
		}
	})
}
