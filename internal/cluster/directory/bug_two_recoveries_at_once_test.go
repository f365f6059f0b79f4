package directory

import (
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Both survivors are told to recover at the same moment. Each plan restarts the directory on its own node, with the same roster.
func TestBugTwoRecoveriesAtOnce(t *testing.T) {
	withCluster(t, 5, func(c *testCluster) {
		c.must(c.nodes[0].Init(c.Context(), api.Init{Nodes: 5, Shards: 4}))
		c.awaitWhole(10 * time.Second)
		survivors, lost := c.nodes[:2], c.nodes[2:]
		for _, n := range lost {
			n.kill()
		}
		time.Sleep(15 * time.Second)
		plans := make([]api.Recovery, len(survivors))
		for i, n := range survivors {
			var err error
			plans[i], err = n.Recover(c.Context(), api.Recover{})
			c.must(err)
		}
		var confirming sync.WaitGroup
		for i, n := range survivors {
			confirming.Go(func() { plans[i], _ = n.Recover(c.Context(), api.Recover{Confirm: plans[i].Confirm}) })
		}
		confirming.Wait()
		if plans[0].Done == plans[1].Done {
			c.Fatalf("both nodes say the same of their recoveries: done is %v", plans[0].Done)
		}
		for _, n := range lost {
			n.wipe()
		}
		c.awaitWhole(time.Minute)
	})
}
