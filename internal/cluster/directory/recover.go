package directory

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/cluster/recovery"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Recover is the operator's last resort: for groups that have lost most of their disks, for folders that
// were put back, and for a history that has met another. It asks every node what it holds and returns a plan.
// It carries the plan out only if the request quotes its Confirm, which changes with what would be lost.
//
// No node can tell a lost disk from a long cut; the operator's confirmation says which it is.
// Carrying out is one write to the table, which founds a history and which the keepers then obey
// (takeOver), so a crash cannot leave it half done. Its errors are [*api.Error].
func (d *Directory) Recover(ctx context.Context, request api.Recover) (api.Recovery, error) {
	plan, err := d.recover(ctx, request, d.drawHistory())
	if err != nil {
		return plan, asProblem(err)
	}
	return plan, nil
}

// recover founds the history that has that id. Only for second.go is that the present one.
func (d *Directory) recover(ctx context.Context, request api.Recover, history ident.History) (api.Recovery, error) {
	question := &pb.Request{Kind: &pb.Request_Survey{Survey: true}, Page: new(pb.Cursor), OldFolders: request.OldFolders}
	// A confirmation goes by the reading that its plan had. Another might outlast every call.
	if question.Reread = request.Confirm == ""; !question.Reread {
		question.Founds = uint64(history)
		d.confirming.Add(1)
		defer d.confirming.Add(-1)
	}
	found, err := d.survey(ctx, question)
	if err != nil {
		return api.Recovery{}, err
	}
	if d.removedByTheAbsent() && !request.MembersGone {
		return api.Recovery{}, api.Errorf(api.CodeConflict, "%s was removed from the cluster, and cannot tell whether that works on elsewhere; "+
			"if all its members are gone for good, or were copies, pass --members-gone", d.Self.Name)
	}
	t := found.Table
	plan, err := found.Plan(request, d.Env.Now())
	if err == nil {
		err = d.compareLogs(ctx, plan.Next, plan.Salvage, found.Survivors, request)
	}
	if err != nil {
		return api.Recovery{}, err
	}
	told := plan.Describe()
	if question.Reread && len(told.Shards) > 0 {
		if err := d.scrubSurvivors(ctx, found.Living); err != nil {
			return api.Recovery{}, err
		}
	}
	if len(told.Shards) > 0 && history != t.History {
		consultArchive(ctx, d.Config, t, &told)
	}
	switch {
	case request.Confirm == "":
		return told, nil
	case request.Confirm != told.Confirm:
		return told, api.Errorf(api.CodeConflict, "that plan no longer fits the cluster, and nothing was done; ask for a new one")
	}
	if err := request.CheckForgone(told); err != nil {
		return told, err
	}

	d.Env.Log.Warn("recovering by force", "history", history, "shards", len(told.Shards), "directory", told.Directory, "retiring", nameList(t, plan.Retire), "giving_up", told.GivesUp)
	if history != t.History {
		plan.Found(history)
		plan.Rows.Settings.CallHoldsMs = t.WithHoldFrom(d.Env.Now())
		if a, descent := told.Archive, &plan.Rows.Settings.Descent; a != nil && a.History != 0 &&
			!slices.Contains(descent.Rivals, a.History) {
			descent.Rivals = append(descent.Rivals, a.History)
		}
	}
	if plan.Forced {
		version := placement.NextRestart(t.Version)
		err = d.adopt(ctx, t.With(version, founding(t, plan.Rows, version).Stamped(version)))
	} else {
		err = d.orderRecovery(ctx, t, plan.Rows)
	}
	if err != nil {
		return told, err
	}
	// Gossip would tell the others soon. This way they have gone over by the time that the operator is answered.
	d.nudge(memberIDs(found.Successors), d.Table().Version)
	d.greeter.greetAll(ctx, enrolled(d.members.View().Members()))
	told.Done, told.History = true, history.String()
	return told, nil
}

// archivePatience bounds the wait for an archive, without which a recovery must work too.
const archivePatience = 3 * time.Second

// consultArchive adds the archive's evidence to a plan, and to its code, so that none is confirmed unseen.
func consultArchive(ctx context.Context, c Config, t *placement.Table, plan *api.Recovery) {
	if c.Testify == nil {
		return
	}
	patience := archivePatience
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	switch plan.Archive = c.Testify(ctx, t, *plan); {
	case plan.Archive == nil:
	case plan.Archive.Unread != "":
		plan.Confirm += "_archive_unread"
	case len(plan.Archive.Ahead) > 0:
		plan.Confirm += "_archive_has_more"
	}
}

// founding notes in a plan's rows the version at which they are written, if they found a history.
func founding(t *placement.Table, rows placement.Rows, version uint64) placement.Rows {
	if s := rows.Settings; s != nil && s.History != t.History {
		s.Descent.FoundedAt = version
	}
	return rows
}

// electionWait is long enough for the directory to elect a leader, as it must just after a vouch.
const electionWait = 4 * time.Second

// orderRecovery has the directory's leader write a plan's rows.
func (d *Directory) orderRecovery(ctx context.Context, t *placement.Table, rows placement.Rows) error {
	amendment := encodeRows(rows)
	amendment.Base = t.Version
	request := &pb.Request{Kind: &pb.Request_Amend{Amend: amendment}}
	err := d.order(ctx, t, request)
	for began := time.Now(); transient(err) && time.Since(began) < electionWait && pause(ctx, askInterval/4, nil, nil); {
		if err = d.order(ctx, t, request); api.HasCode(err, api.CodeConflict) { // an earlier try may have lost only its answer
			return api.Errorf(api.CodeUnavailable, "the table changed meanwhile, perhaps by this very plan; see `keelhaul status`, and ask for a new one")
		}
	}
	if waiting := d.votelessInDirectory(t); transient(err) && len(waiting) > 0 {
		return api.Errorf(api.CodeUnavailable, "%s, and no vote from %s; see /readyz there, and if it waits for disks that are gone for good, "+
			"and its own is no old copy, run `keelhaul vouch` against it first", asProblem(err).Detail, nameList(t, waiting))
	}
	return err
}

// votelessInDirectory lists the directory's replicas that run, but do not vote, as after a reboot. A plan counts on them all the same.
func (d *Directory) votelessInDirectory(t *placement.Table) []ident.Node {
	view := d.members.View()
	return slices.DeleteFunc(slices.Clone(t.Directory.Replicas), func(n ident.Node) bool { return !view.Alive(n) || view.Votes(n, ident.Directory) })
}

// amend accepts a recovery's rows unless one has changed since they were planned.
func amend(t *placement.Table, u *pb.Update) (placement.Rows, error) {
	rows := decodeRows(u)
	overtaken := placement.RestartOf(u.Base) != placement.RestartOf(t.Version) ||
		slices.ContainsFunc(rows.Members, func(m placement.Member) bool { now := t.Member(m.ID); return now != nil && now.Stamp > u.Base }) ||
		slices.ContainsFunc(rows.Shards, func(s placement.Shard) bool { now := t.Shard(s.ID); return now != nil && now.Stamp > u.Base })
	if planned := rows.Settings; planned != nil { // the other settings may have changed since
		overtaken = overtaken || !(recovery.History{Ancestors: planned.Descent.Ancestors}).Continues(t.History)
		rows.Settings = new(t.Settings)
		rows.Settings.History, rows.Settings.Descent, rows.Settings.CallHoldsMs = planned.History, planned.Descent, planned.CallHoldsMs
	}
	if overtaken {
		return placement.Rows{}, api.Errorf(api.CodeConflict, "the table changed meanwhile, and nothing was done; try again")
	}
	return conflictIf(founding(t, rows, t.Version+1), t.With(t.Version, rows).Check())
}

// takeOver restarts, with this node as the only voter, each group of which a
// recovery made it the keeper.
func (d *Directory) takeOver(t *placement.Table) {
	held := d.held()
	setAside := importer{directory: d, open: map[string]*disk.Remains{}}
	defer setAside.close()
	// Replays come last, since one may wait long for its donor.
	rows := slices.SortedStableFunc(t.Groups, func(a, b *placement.Shard) int { return cmp.Compare(a.LogFrom, b.LogFrom) })
	for _, row := range rows {
		if !row.Recovering || row.Replicas[0] != d.Self.ID || held[row.ID].Epoch >= row.Epoch {
			continue
		}
		var err error
		if row.FromSetAside {
			err = setAside.bringIn(row)
		}
		if err == nil && row.LogFrom != 0 {
			err = d.replay(t, row)
		} else if err == nil {
			err = d.store.Recover(row.ID, row.Range, row.Generation, row.Epoch)
		}
		if err != nil {
			d.Env.Log.Error("could not recover a group; will try again", "shard", row.ID, "error", err)
		}
	}
}
