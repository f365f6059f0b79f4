package directory

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// May a disk be taken away? Only if the others, by themselves, are a majority of each group that it belongs to, and of the
// roster, in which dead members count until they are removed. An admission asks that of the disk that it would retire,
// and the status of every disk. A removal also shrinks the roster, so placement.Table.SetState counts for it.

// checkSpare refuses to retire a disk for its successor while one of its groups has a majority only by counting
// a node that is absent or does not vote. That one may be on an old copy too, and this disk the last with some turns.
//
// Nor may the roster need it. The successor counts only once a majority without it has saved the change.
func checkSpare(t *placement.Table, view *membership.View, old *placement.Member, present func(ident.Node) bool) error {
	for s := range t.Groups {
		votes := func(n ident.Node) bool { return n != old.ID && t.Seated(n) && view.Votes(n, s.ID) && present(n) }
		if slices.Contains(s.Replicas, old.ID) && !s.Quorate(votes) {
			return api.Errorf(api.CodeConflict, "%v has no majority without the disk that %s had before, until its other nodes are ready: "+
				"if this lasts, put that disk back, or see what they wait for", s, old.Name)
		}
	}
	if !quorumWithout(t, old.ID, present) {
		return api.Errorf(api.CodeConflict, "the roster has no majority without the disk that %s had before: "+
			"start the nodes that are down, or put that disk back and remove those that are gone for good", old.Name)
	}
	return nil
}

func quorumWithout(t *placement.Table, id ident.Node, present func(ident.Node) bool) bool {
	return t.Quorum(func(n ident.Node) bool { return n != id && present(n) })
}

// thinRoster reports whether so many members are dead that the loss of one more would stop the cluster.
// One or two nodes can never lose any, so that is not put down to the dead while they are all there.
func thinRoster(t *placement.Table, view *membership.View) bool {
	dead := slices.ContainsFunc(t.Members, func(m placement.Member) bool { return !view.Alive(m.ID) })
	i := slices.IndexFunc(t.Members, func(m placement.Member) bool { return view.Alive(m.ID) && m.ID != t.Provisional() })
	return dead && (i < 0 || !quorumWithout(t, t.Members[i].ID, view.Alive))
}

// nearlyFull reports whether a node's disk is down to its reserve. It is then of little help to a majority: see [membership.View.RoomAmong].
func nearlyFull(view *membership.View, id ident.Node) bool {
	m, _ := view.Member(id)
	return m.Room != ident.RoomAmple
}
