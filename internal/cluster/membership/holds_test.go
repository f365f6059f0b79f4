package membership

import (
	"sync/atomic"
	"testing"
	"time"
)

// The last node reaches only one other, which never gets the table either. Its lease rests on that one's contacts.
func TestLeaseCarriesWhatItsContactsRequire(t *testing.T) {
	var required atomic.Uint64
	stamped := func(cfg *Config) {
		cfg.Self.History = 1
		cfg.Stamp = func() Stamp { return Stamp{} }
		if name := cfg.Self.Name; name != "node3" && name != "node4" {
			cfg.Stamp = func() Stamp { return Stamp{Required: required.Load()} }
		}
	}
	settled(t, 5, func(c *cluster) {
		far := c.nodes[4]
		c.net.Cut(c.nodes[:3].ips(), []string{far.ip})
		c.throughout(10*time.Second, "it may act on its table", func() bool { return far.LeasedWith(6) })
		required.Store(7)
		time.Sleep(LeaseOutlasted)
		c.throughout(10*time.Second, "it needs the later table", func() bool { return !far.LeasedWith(6) && far.LeasedWith(7) })
		c.net.Cut(c.nodes[:4].ips(), []string{far.ip})
		time.Sleep(LeaseOutlasted)
		if far.LeasedWith(7) {
			t.Error("it may act without a lease")
		}
	}, stamped)
}
