package membership

import (
	"context"
	"log/slog"
	"net/netip"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// marked is a disk that has heard every peer reach one sync number.
type marked struct {
	forgetful
	mark uint64
}

func (m *marked) Mark(ident.Node) uint64 { return m.mark }

func TestWhichOfTwoProcessesCounts(t *testing.T) {
	const self, peer, unseated = 1, 2, 3
	at := func(id ident.Node, host int, moved ...ident.Move) life {
		l := life{gossipName: gossipName{id, int64(host)}, listed: true}
		l.addr, l.Member = netip.MustParseAddrPort(addrOf(host)), Member{ID: id, Addr: addrOf(host), Cluster: testCluster, Willing: true}
		l.setMoves(moved)
		return l
	}
	original, other := at(peer, 1), at(unseated, 7)
	home := original.process().place
	moved, copied := at(peer, 5, ident.Move{From: home, Syncs: 100}), at(peer, 5, ident.Move{From: home, Syncs: 99})
	for name, c := range map[string]struct{ listed, want []life }{
		"a node that has moved":                 {[]life{moved, other}, []life{moved, other}},
		"a whole copy beside its original":      {[]life{original, moved}, []life{original}},
		"an old copy, with its original down":   {[]life{copied}, nil},
		"a node that the copy may have seated":  {[]life{original, copied, other}, []life{original}},
		"a copy from before the original moved": {[]life{at(peer, 5, ident.Move{From: 9, Syncs: 40})}, nil},
	} {
		disk, seats := &marked{forgetful{}, 50}, &contacts{self: self}
		seats.reseat([]Seat{{ID: self}, {ID: peer, Addr: original.Addr}})
		tw := twins{homes: disk, contacts: seats, log: newLogger(context.Background(), slog.New(slog.DiscardHandler))}
		tw.choose(map[ident.Node][]life{peer: {original}})
		disk.mark = 100

		lives := map[ident.Node][]life{}
		for _, l := range c.listed {
			lives[l.id] = append(lives[l.id], l)
		}
		chosen := tw.choose(lives)
		if len(chosen) != len(c.want) {
			t.Errorf("%s: %d nodes count, not %d", name, len(chosen), len(c.want))
		}
		for _, l := range c.want {
			if chosen[l.id] != l {
				t.Errorf("%s: the process at %v does not count", name, l.addr)
			}
		}
		for _, l := range c.listed {
			if heard := tw.accepts(l.id, l.process().place); heard != (chosen[l.id] == l) {
				t.Errorf("%s: the process at %v is heard: %v", name, l.addr, heard)
			}
		}
	}
}

// We were away while others, who had heard less of a node, cleared its copy under the same host name.
func TestRosterWithHostNamesIsFollowed(t *testing.T) {
	const self, peer, name = 1, 2, "n2.example:7400"
	at := func(host int) life {
		l := life{gossipName: gossipName{peer, int64(host)}, listed: true}
		l.addr = netip.MustParseAddrPort(addrOf(host))
		l.Member = Member{ID: peer, Addr: name, Resolved: resolved(name, l.addr), Cluster: testCluster, Willing: true}
		return l
	}
	original, copied := at(1), at(5)
	disk, seats := &marked{forgetful{}, 50}, &contacts{self: self}
	tw := twins{homes: disk, contacts: seats, log: newLogger(context.Background(), slog.New(slog.DiscardHandler))}
	tw.choose(map[ident.Node][]life{peer: {original}})
	disk.mark = 100
	for _, seated := range []life{original, copied} {
		seats.reseat([]Seat{{ID: self}, {ID: peer, Addr: name, Resolved: seated.Resolved}})
		tw.choose(map[ident.Node][]life{peer: {copied}})
		if heard := tw.accepts(peer, copied.process().place); heard != (seated == copied) {
			t.Errorf("with the roster at %v, the process at %v is heard: %v", seated.addr, copied.addr, heard)
		}
	}
}
