package membership

import (
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Member is a running node, as it describes itself.
type Member struct {
	ID      ident.Node
	Name    string // for people; a node that lost its disk keeps its name but not its ID
	Addr    string // its advertised gossip address, host:port
	URL     string // its HTTP API
	Machine string
	Zone    string
	Cluster ident.Cluster // zero until it founds or joins one
	History ident.History // likewise
	Willing bool          // it wants to host shards
	Behind  bool          // it has been away or has lagged, and its replicas have not all caught up
	Stalled uint32        // how many shards have work on it and commit nothing
	Room    ident.Room    // on its disk
	Version uint32        // the newest cluster version that it speaks

	// Resolved is where it runs, if Addr has a host name. An IP address says that by itself.
	Resolved ident.Place

	// SetAside says that it only remembers its Cluster: it has set its disk aside, and the new one has not joined.
	SetAside bool

	// Reliant says that it is Willing, has a bad link, and needs other nodes to go round it.
	Reliant bool

	// Voteless is the shards in which its replica is of no help to a majority, although it is Willing.
	Voteless Shards
}

// Enrolled reports whether the node's disk belongs to a cluster, and so has a table.
func (m Member) Enrolled() bool { return m.Cluster != 0 && !m.SetAside }

// View is the members that one node took to be alive at one moment. It never
// changes. It includes members that have no seat in the roster yet.
type View struct {
	members []Member
	index   map[ident.Node]int
	short   bool
}

// newView takes ownership of members.
func newView(members []Member) *View {
	slices.SortFunc(members, func(a, b Member) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID))
	})
	v := &View{members: members, index: make(map[ident.Node]int, len(members))}
	for i := range members {
		v.index[members[i].ID] = i
		v.short = v.short || members[i].Room != ident.RoomAmple
	}
	return v
}

// Alive reports whether the node is in the view.
func (v *View) Alive(id ident.Node) bool {
	_, ok := v.index[id]
	return ok
}

// Willing reports whether the node is alive and wants to host shards.
func (v *View) Willing(id ident.Node) bool {
	i, ok := v.index[id]
	return ok && v.members[i].Willing
}

// Votes reports whether the node is willing, and does not say that its replica of the shard waits.
func (v *View) Votes(id ident.Node, shard ident.Shard) bool {
	m, _ := v.Member(id)
	return m.Willing && !m.Voteless.has(shard)
}

// Behind reports whether the node is alive and has yet to catch up.
func (v *View) Behind(id ident.Node) bool {
	i, ok := v.index[id]
	return ok && v.members[i].Behind
}

// AnyShort reports whether any member's disk is short of space.
func (v *View) AnyShort() bool { return v.short }

// RoomAmong is the room that a majority of some replicas have, among those that are alive. So a disk
// that they can do without holds nothing back, as it would not if it failed. Those that are behind
// count last, since they cannot take the place of one that keeps up.
func (v *View) RoomAmong(replicas []ident.Node) ident.Room {
	const levels = ident.RoomGone + 1
	var at [2 * levels]int // those that keep up, and then the others
	for _, id := range replicas {
		if i, ok := v.index[id]; ok && v.members[i].Behind {
			at[levels+v.members[i].Room]++
		} else if ok {
			at[v.members[i].Room]++
		}
	}
	room, missing := ident.RoomAmple, len(replicas)/2+1
	for i, n := range at {
		if n > 0 && missing > 0 {
			room, missing = max(room, ident.Room(i)%levels), missing-n
		}
	}
	return room
}

// Member returns the node's description if it is alive.
func (v *View) Member(id ident.Node) (Member, bool) {
	i, ok := v.index[id]
	if !ok {
		return Member{}, false
	}
	return v.members[i], true
}

// Members returns a copy of the list, in order of name.
func (v *View) Members() []Member { return slices.Clone(v.members) }

// Without returns the names of the members of v that other lacks.
func (v *View) Without(other *View) (names []string) {
	for i := range v.members {
		if !other.Alive(v.members[i].ID) {
			names = append(names, v.members[i].Name)
		}
	}
	return names
}
