package directory

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/replication"
)

// A newcomer that dies between getting its seat and saving its identity comes back as another disk. A larger
// cluster then replaces it. But a roster of two has no majority left to do that, so the first node gives the
// seat up by a forced recovery. This one needs no operator and founds no history, since nothing can be lost:
//
//   - This node is still the only voter of every group, so no other disk has anything that it lacks.
//   - Every quorum of the roster, with the seat or without, has this node in it. So no other side can be serving.
//   - This process admitted the newcomer. After a restart its disk might be an old copy, from just that moment.

// giveUpLostSecond does that, if it is due.
func (d *Directory) giveUpLostSecond() {
	t, view := d.Table(), d.members.View()
	second := ident.Node(d.second.Load())
	if len(t.Members) != 2 || t.Changing != second || !t.Seated(second) || view.Alive(second) {
		return
	}
	lost := t.Member(second)
	isSuccessor := func(m membership.Member) bool { return m.Name == lost.Name && m.Cluster == 0 }
	hasOtherVoter := func(r replication.Status) bool { return !slices.Equal(r.Voters(), []ident.Node{d.Self.ID}) }
	if !slices.ContainsFunc(view.Members(), isSuccessor) || slices.ContainsFunc(d.store.Replicas(), hasOtherVoter) {
		return
	}
	plan, err := d.recover(d.ctx, api.Recover{}, t.History)
	if err == nil && plan.Confirm != "" && len(plan.Shards)+len(plan.GivesUp) == 0 {
		d.Env.Log.Warn("the second node died as it joined, and has come back as another disk; its seat is given up, and nothing is lost")
		_, err = d.recover(d.ctx, api.Recover{Confirm: plan.Confirm}, t.History)
	}
	if err != nil {
		d.Env.Log.Debug("could not give up the second seat; will try again", "error", err)
	}
}
