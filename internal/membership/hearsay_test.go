package membership

import (
	"testing"
	"time"
)

// TestColdStartDoesNotWaitForRumours has every node become willing a moment after
// its start, as after the check of its disk. For the figures in the journal:
//
//	go test ./internal/membership -run ColdStart -v -members 1000
func TestColdStartDoesNotWaitForRumours(t *testing.T) {
	simulate(t, max(*members, 100), func(c *cluster) {
		start := time.Now()
		time.Sleep(500 * time.Millisecond)
		waiting, rest := c.nodes[0], c.nodes[1:]
		rest.setWilling(true)
		c.within(3*time.Second, "all see all as willing", rest.seenWilling)
		t.Logf("all see all as willing after %v", time.Since(start))
		c.throughout(time.Second, "rumours of the start unsay nothing, and a node that waits is not taken for willing", func() bool {
			return rest.seenWilling() && rest.every(func(n *node) bool { return !n.View().Willing(waiting.id) })
		})
		if gone := c.nodes.total(departures); gone > 0 {
			t.Errorf("a healthy node dropped out of a view %v times", gone)
		}
	})
}

func TestNodeKnownOnlyByHearsayIsDroppedWhenItDies(t *testing.T) {
	simulate(t, 100, func(c *cluster) {
		dead, rest := c.nodes[99], c.nodes[:99]
		c.within(2*time.Second, "all see all", c.nodes.agreed)
		if rest.every(func(n *node) bool { return n.size() == len(c.nodes) }) {
			t.Fatal("memberlist was as quick, so this tests nothing")
		}
		c.kill(dead)
		c.within(10*time.Second, "all see it as dead", rest.agreed)
	})
}
