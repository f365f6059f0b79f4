package membership

import (
	"testing"
	"time"
)

// News of a node that only one peer can reach is late often, and not once in thousands of runs.
func TestBugLateContactDropsALiveMember(t *testing.T) {
	simulate(t, 20, func(c *cluster) {
		subject, peer := c.nodes[0], c.nodes[1]
		c.within(15*time.Second, "all see each other", c.nodes.agreed)
		c.net.Cut([]string{subject.ip}, c.nodes[2:].ips())
		c.throughout(30*time.Second, "the peer that it answers sees it", func() bool { return peer.View().Alive(subject.id) })
	}, func(cfg *Config) { cfg.Env.Net = packetsOnly{cfg.Env.Net} })
}
