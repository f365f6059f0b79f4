package node

import (
	"net/netip"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

func TestRosterHostsFollowTheTable(t *testing.T) {
	var hosts rosterHosts
	var table *placement.Table
	want := func(ip string, known bool) {
		t.Helper()
		if hosts.has(netip.MustParseAddr(ip)) != known {
			t.Errorf("%s should be in the roster: %v", ip, known)
		}
	}
	want("10.0.0.1", false)
	hosts.follow(func() *placement.Table { return table })
	want("10.0.0.1", false)

	named := placement.Member{Addr: "n2.test:7800", Resolved: ident.PlaceOf(netip.MustParseAddrPort("10.0.0.2:7800"))}
	table = &placement.Table{Members: []placement.Member{{Addr: "10.0.0.1:7600"}, named}}
	want("10.0.0.1", true)
	want("::ffff:10.0.0.1", true)
	want("10.0.0.2", true)
	want("10.0.0.3", false)

	table = &placement.Table{Members: []placement.Member{named}}
	want("10.0.0.1", false)
}
