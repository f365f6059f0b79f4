package frozen

import (
	"net"
	"net/netip"
	"testing"
)

func TestBugGobRenameEmptiesLibraryValue(t *testing.T) {
	type (
		peer[T any] struct {
			Port int
			IP   T
		}
		renamed[T any] struct {
			Port    int
			Address T `json:"IP"`
		}
	)
	wantFate(t, lost, gobbed[peer[netip.Addr]]{peer[netip.Addr]{80, netip.IPv6Loopback()}}, new(gobbed[renamed[netip.Addr]]))
	wantFate(t, lost, gobbed[peer[[]net.IP]]{peer[[]net.IP]{80, []net.IP{net.IPv6loopback}}}, new(gobbed[renamed[[]net.IP]]))
	wantFate(t, fits, gobbed[peer[netip.Addr]]{peer[netip.Addr]{Port: 80}}, new(gobbed[renamed[netip.Addr]]))
}
