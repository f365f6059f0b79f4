package directory

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

var statesByAction = map[api.NodeAction]placement.State{
	api.Drain:  placement.Draining,
	api.Resume: placement.Active,
	api.Remove: placement.Retired,
}

// ChangeNode drains, resumes or removes a member. It returns once the table says
// so; replicas move afterwards. Its errors are [*api.Error].
func (d *Directory) ChangeNode(ctx context.Context, change api.NodeChange) error {
	state, ok := statesByAction[change.Action]
	if !ok {
		return api.Errorf(api.CodeInvalid, `"action" must be %q, %q or %q`, api.Drain, api.Resume, api.Remove)
	}
	return d.change(ctx, &pb.Request{Kind: &pb.Request_SetState{SetState: &pb.StateChange{Name: change.Name, State: uint32(state)}}})
}

func (c *controller) setState(t *placement.Table, change *pb.StateChange, present func(ident.Node) bool) (placement.Rows, error) {
	m := t.Named(change.Name)
	if m == nil {
		return placement.Rows{}, api.Errorf(api.CodeNotFound, "no member is named %.100q; `keelhaul status` lists them", change.Name)
	}
	view, state := c.members.View(), placement.State(change.State)
	working := func(n ident.Node) bool { return view.Willing(n) && (n == m.ID || present(n)) }
	rows, err := t.SetState(m.ID, state, working)
	if err == nil && state == placement.Retired {
		err = cmp.Or(checkCaughtUp(t, view, m, working), checkLinks(view, m))
	}
	return conflictIf(rows, err)
}

// askReplicas returns the latest that any running replica knows of each group. The table learns of
// a move only from the group's leader, so it stays behind if the group loses its majority just then.
func (c *controller) askReplicas(ctx context.Context) map[ident.Shard]placement.Report {
	view := c.members.View()
	running := slices.DeleteFunc(memberIDs(c.Table().Members), func(n ident.Node) bool { return !view.Alive(n) })
	latest := make(map[ident.Shard]placement.Report)
	for _, o := range c.callAll(ctx, running, &pb.Request{Kind: &pb.Request_Survey{Survey: true}, OnlyRunning: true}) {
		for _, h := range mapped(o.answer.GetHoldings(), decodeHolding) { // none, if it did not answer
			known := latest[h.Shard]
			if !h.SetAside && !h.Remnant && cmp.Or(cmp.Compare(h.Epoch, known.Epoch), cmp.Compare(h.Generation, known.Generation)) > 0 {
				latest[h.Shard] = h.Report
			}
		}
	}
	return latest
}

// withReports is the table as it will be once the groups' leaders have told it of their voters.
func withReports(t *placement.Table, reports map[ident.Shard]placement.Report) *placement.Table {
	var rows placement.Rows
	for s := range t.Groups {
		if r := reports[s.ID]; r.Epoch == s.Epoch && r.Range == s.Range && r.Generation > s.Generation {
			rows.Shards = append(rows.Shards, t.Absorb(r)...)
		}
	}
	return t.With(t.Version, rows)
}

// checkLinks refuses to remove a running node that may be all that joins some others, since a removed one passes on no
// contacts for the lease. Gossip does not say on whom a node relies. A stop shows that, and unlike a removal can be undone.
func checkLinks(view *membership.View, m *placement.Member) error {
	for _, other := range view.Members() {
		if other.Reliant && other.ID != m.ID && view.Alive(m.ID) {
			return fmt.Errorf("%s has a bad link, and may need %s to go round it: mend the link that `keelhaul doctor` names, "+
				"or stop %[2]s, and remove it only if the cluster serves without it", other.Name, m.Name)
		}
	}
	return nil
}

// checkCaughtUp refuses to give up a disk while one of its groups has a majority only by
// counting replicas that are behind. A drain needs no such check: it copies before it drops.
func checkCaughtUp(t *placement.Table, view *membership.View, m *placement.Member, working func(ident.Node) bool) error {
	current := func(n ident.Node) bool { return n != m.ID && working(n) && !view.Behind(n) }
	for s := range t.Groups {
		if slices.Contains(s.Replicas, m.ID) && !s.Quorate(current) {
			return fmt.Errorf("%v needs %s until its other replicas have caught up: try again when `keelhaul status` shows no node as behind", s, m.Name)
		}
	}
	return nil
}
