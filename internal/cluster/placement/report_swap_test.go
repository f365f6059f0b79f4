package placement

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// zoned has a node for each letter, numbered from 1, in the zone of that name.
func zoned(zones string) *Table {
	t := &Table{members: map[ident.Node]*Member{}}
	for i, zone := range zones {
		t.members[ident.Node(i+1)] = &Member{ID: ident.Node(i + 1), Zone: string(zone)}
	}
	return t
}

func TestNewcomerDisplacesTheLeaverInItsZone(t *testing.T) {
	table, voters := zoned("abcad"), []ident.Node{1, 2, 3}
	s := &Shard{Replicas: voters, Target: []ident.Node{3, 4, 5}}
	for newcomer, want := range map[ident.Node]ident.Node{3: 0, 4: 1, 5: 0} {
		if got := table.Displaced(s, voters, newcomer); got != want {
			t.Errorf("node %d displaces %d, want %d", newcomer, got, want)
		}
	}
}

// Nodes 1 and 4 share a zone. If node 2 went first, they would be two voters of four.
func TestLeaverThatSharesAZoneGoesFirst(t *testing.T) {
	type set = []ident.Node
	table, target := zoned("abcad"), set{3, 4, 5}
	for _, c := range []struct{ listed, voters, want set }{
		{set{1, 2, 3, 5}, set{1, 2, 3, 5, 4}, set{3, 4, 5, 1, 2}},
		{set{3, 4, 5, 1, 2}, set{1, 2, 3, 5, 4}, set{3, 4, 5, 2}},
		{set{3, 4, 5, 2}, set{2, 3, 5, 4}, target},
	} {
		if got := table.NextVoters(&Shard{Replicas: c.listed, Target: target}, c.voters, 1); !slices.Equal(got, c.want) {
			t.Errorf("from %v, listed as %v: got %v, want %v", c.voters, c.listed, got, c.want)
		}
	}
}

// Two of five replicas leave one zone, and the other newcomer may wait long for room.
func TestANewcomerDisplacesTheLeaverOnItsOwnMachine(t *testing.T) {
	members := nodes(7, 1)
	for _, i := range []int{1, 3, 5, 6} {
		members[i].Zone = "z1"
	}
	members[6].Machine = members[3].Machine
	s := &Shard{Replicas: []ident.Node{1, 2, 3, 4, 5}, Target: []ident.Node{1, 6, 3, 7, 5}}
	if out := found(t, members, Charter{}).Displaced(s, s.Replicas, 7); out != 4 {
		t.Errorf("node 7 displaces node %d, and votes beside node 4", out)
	}
}

// Both leavers share a zone with the Target. If the wrong one went first, a zone would have half of the votes.
func TestLeaverInTheFullestZoneGoesFirst(t *testing.T) {
	type set = []ident.Node
	for _, c := range []struct {
		zones                string
		voters, target, want set
	}{
		{"aabab", set{1, 2, 3, 4, 5}, set{1, 4, 5}, set{1, 4, 5, 2}},
		{"aabbcca", set{1, 2, 3, 4, 5, 6, 7}, set{1, 3, 4, 6, 7}, set{1, 3, 4, 6, 7, 5}},
	} {
		if got := zoned(c.zones).NextVoters(&Shard{Replicas: c.voters, Target: c.target}, c.voters, 1); !slices.Equal(got, c.want) {
			t.Errorf("in the zones %s: got %v, want %v", c.zones, got, c.want)
		}
	}
}
