package membership

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

// TestColdStart has every node become willing a moment after
// its start, as after the check of its disk. For the figures in the journal:
//
//	go test ./internal/cluster/membership -run ColdStart -v -members 1000
func TestColdStart(t *testing.T) {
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
		c.within(2*time.Minute, "memberlist catches up", func() bool {
			return c.nodes.every(func(n *node) bool { return n.list.NumMembers() == len(c.nodes) })
		})
		t.Logf("memberlist has found all after %v", time.Since(start))
	})
}

// packetsOnly keeps memberlist from ever joining anyone.
type packetsOnly struct{ env.Network }

func (packetsOnly) Dial(context.Context, string) (net.Conn, error) {
	return nil, errors.New("no streams")
}

func TestHearsayAloneKeepsTheView(t *testing.T) {
	simulate(t, 20, func(c *cluster) {
		subject, rest := c.nodes[0], c.nodes[1:]
		c.nodes.setWilling(true)
		c.within(3*time.Second, "all see all as willing", c.nodes.seenWilling)
		subject.SetWilling(false)
		c.within(3*time.Second, "all see that one is not", func() bool {
			return rest.every(func(n *node) bool { return n.View().Alive(subject.id) && !n.View().Willing(subject.id) })
		})
		c.kill(subject)
		c.within(3*time.Second, "all see it as dead", rest.agreed)
		c.throughout(10*time.Second, "it stays dead, and the others alive", rest.agreed)
	}, func(cfg *Config) { cfg.Env.Net = packetsOnly{cfg.Env.Net} })
}
