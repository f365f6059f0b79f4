package membership

import (
	"io"
	"log"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/memberlist"
)

// A node of another wire version enters no view, whichever side calls, and both sides learn why.
func TestOtherWireVersionsAreRefusedAndToldWhy(t *testing.T) {
	for _, theirs := range []string{"keelhaul", "keelhaul99"} {
		settled(t, 3, func(c *cluster) {
			const host = 9
			ours := c.nodes[0]
			w, err := listen(c.net.Host(ipOf(host)), addrOf(host), netip.MustParseAddrPort(addrOf(host)), newMetrics(ours.Membership), ours.Membership.log)
			if err != nil {
				c.t.Fatal(err)
			}
			config := memberlist.DefaultLANConfig()
			config.Name, config.Label, config.Transport, config.Logger = gossipName{id: 9}.String(), theirs, w, log.New(io.Discard, "", 0)
			other, err := memberlist.Create(config)
			if err != nil {
				c.t.Fatal(err)
			}
			w.start()
			defer other.Shutdown()

			if _, err := other.Join([]string{addrOf(1)}); err == nil || !strings.Contains(err.Error(), "run the same release") {
				c.t.Errorf("%s was told: %v", theirs, err)
			}
			time.Sleep(time.Second)
			if other.NumMembers() != 1 || !c.nodes.whole() {
				c.t.Errorf("%s has met the cluster", theirs)
			}
			if c.nodes[1].log.count("another wire version") == 0 {
				c.t.Errorf("the node that refused %s did not say so", theirs)
			}
		})
	}
}
