package directory

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// A newcomer dies while its request waits, and starts again as another disk. Requests
// that wait for the roster are taken in any order, and the dead one's must not retire the living.
func TestBugDeadNewcomerRetiresItsSuccessor(t *testing.T) {
	withFounded(t, 3, func(c *testCluster) {
		g, busy := c.directoryLeader().controller.Load(), make(chan struct{})
		go g.submit(c.Context(), func(*placement.Table) (placement.Rows, error) {
			select {
			case <-busy:
			case <-g.ctx.Done():
			}
			return placement.Rows{}, nil
		})
		time.Sleep(2 * roundGap)
		awaitRequests := func(n int) {
			c.await(callTimeout, func() error {
				g.inbox.Lock()
				defer g.inbox.Unlock()
				if len(g.edits) < n {
					return fmt.Errorf("%d requests wait, and not %d", len(g.edits), n)
				}
				slices.Reverse(g.edits)
				return nil
			})
		}
		newcomer := c.add("n4")
		awaitRequests(1)
		newcomer.wipe()
		awaitRequests(2)
		close(busy)

		time.Sleep(2 * callTimeout)
		if t := g.Table(); !t.Seated(newcomer.Self.ID) {
			c.Fatalf("the seat has gone from the disk that runs, %v, to %v", newcomer.Self.ID, t.Named("n4").ID)
		}
		c.awaitWhole(time.Minute)
	})
}
