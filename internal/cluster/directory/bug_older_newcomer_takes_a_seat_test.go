package directory

import (
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// The cluster's version rises while a newcomer's request waits. It had found the version fit, and now cannot run.
func TestBugOlderNewcomerTakesASeat(t *testing.T) {
	withFounded(t, 3, func(c *testCluster) {
		g, rise := c.directoryLeader().controller.Load(), make(chan struct{})
		go g.submit(c.Context(), func(t *placement.Table) (placement.Rows, error) {
			<-rise
			settings := t.Settings
			settings.ClusterVersion++
			return placement.Rows{Settings: &settings}, nil
		})
		time.Sleep(2 * roundGap)
		newcomer := c.add("n4")
		time.Sleep(callTimeout / 2)
		close(rise)

		time.Sleep(2 * callTimeout)
		if g.Table().Seated(newcomer.Self.ID) || !strings.Contains(newcomer.Waiting(), "run a newer program") {
			c.Fatalf("a node that cannot take part is admitted, or is not told why: %q", newcomer.Waiting())
		}
	})
}
