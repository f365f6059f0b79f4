package directory

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/api"
	pb "github.com/keelhaul/keelhaul/internal/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/membership"
	"github.com/keelhaul/keelhaul/internal/placement"
)

// A founder that restarts between its reservation and its enrolment comes back as another disk. If most of a
// group's voters do, only a forced recovery can start it. An empty folder proves nothing, since the founder may
// have served from a volume that is now missing. So a store notes the identity under which it is reserved. If
// it later has another, the first never enrolled, and never voted. A recovery that gives up only such
// identities needs no operator:
//
//   - A group that lacks a majority without them never had one, and has committed nothing.
//   - Every other member runs and answers, so no other side can be serving, or be recovered.
//
// The identity itself is not taken up again: a copy of the folder would then vote as a member that has forgotten its votes.

// noteReserved syncs only the first time, so that a slow disk delays only one attempt of an init.
func (d *Directory) noteReserved() error {
	self := uint64(d.Self.ID)
	if ids, err := d.reservedAs(); err != nil || slices.Contains(ids, self) {
		return err
	}
	b := d.Disk.DB.NewBatch()
	defer b.Close()
	reserved.write(b, &pb.Update{Members: []*pb.Member{{Id: self}}})
	return d.Disk.Sync(b)
}

func (d *Directory) reservedAs() ([]uint64, error) {
	u, err := merge(d.Disk.DB, reserved.span().Start, reserved.span().End)
	return mapped(u.GetMembers(), (*pb.Member).GetId), err
}

// unenrolled answers that question.
func (d *Directory) unenrolled() ([]uint64, error) {
	ids, err := d.reservedAs()
	return slices.DeleteFunc(ids, func(id uint64) bool { return id == uint64(d.Self.ID) }), err
}

// giveUpUnenrolledFounders makes that recovery if it is due, and this node is the first member that runs.
func (d *Directory) giveUpUnenrolledFounders() {
	t, view := d.Table(), d.members.View()
	first := slices.IndexFunc(t.Members, func(m placement.Member) bool { return view.Alive(m.ID) })
	if first < 0 || t.Members[first].ID != d.Self.ID || t.Restoring {
		return
	}
	gone := wipedMembers(t, view)
	if len(gone) == 0 || slices.ContainsFunc(t.Members, func(m placement.Member) bool { return !view.Alive(m.ID) && !slices.Contains(gone, m.ID) }) {
		return
	}
	var unenrolled []ident.Node
	living := mapped(view.Members(), func(m membership.Member) ident.Node { return m.ID })
	for _, o := range d.callAll(d.ctx, living, &pb.Request{Kind: &pb.Request_Unenrolled{Unenrolled: true}}) {
		unenrolled = append(unenrolled, decodeNodes(o.answer.GetUnenrolled())...)
	}
	mayHaveVoted := func(n ident.Node) bool { return !slices.Contains(unenrolled, n) }
	for s := range t.Groups { // which may also list disks that have lost their seats
		gone = append(gone, slices.DeleteFunc(slices.Clone(s.Replicas), view.Alive)...)
	}
	if slices.ContainsFunc(gone, mayHaveVoted) {
		return
	}

	const why = "since founders restarted before they had saved the table, and have come back as other disks; nothing is lost"
	plan, err := d.recover(d.ctx, api.Recover{}, why)
	// The plan has looked for itself who runs.
	hasEntries := func(s api.ShardRecovery) bool { return s.LastEntry > 1 }
	isOther := func(name string) bool { return !slices.Contains(names(t, gone), name) }
	if err == nil && plan.Confirm != "" && !slices.ContainsFunc(plan.Shards, hasEntries) && !slices.ContainsFunc(plan.Retire, isOther) {
		_, err = d.recover(d.ctx, api.Recover{Confirm: plan.Confirm}, why)
	}
	if err != nil {
		d.Env.Log.Debug("could not give up the founders that never enrolled; will try again", "error", err)
	}
}
