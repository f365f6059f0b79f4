package directory

import (
	"context"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/internal/api"
	pb "github.com/keelhaul/keelhaul/internal/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/membership"
	"github.com/keelhaul/keelhaul/internal/placement"
)

// Recover is the operator's last resort for groups that have lost most of their
// disks. It asks every node what it holds and returns a plan. It carries the plan
// out only if the request quotes its Confirm, which changes with what would be lost.
//
// No node can tell a lost disk from a long cut; the operator vouches for that.
// Carrying out is one write to the table, which the keepers then obey (takeOver),
// so a crash cannot leave it half done. Its errors are [*api.Error].
func (d *Directory) Recover(ctx context.Context, request api.Recover) (api.Recovery, error) {
	survivors, err := d.survey(ctx)
	if err != nil {
		return api.Recovery{}, asProblem(err)
	}
	t := d.Table()
	salvage := t.Salvage(survivors, d.Self.ID)
	plan := describeSalvage(t, salvage)
	switch {
	case request.Confirm == "":
		return plan, nil
	case request.Confirm != plan.Confirm:
		return plan, api.Errorf(api.CodeConflict, "that plan no longer fits the cluster, and nothing was done; ask for a new one")
	}

	d.Env.Log.Warn("recovering by force at an operator's request", "shards", len(plan.Shards), "directory", plan.Directory, "retiring", nameList(t, salvage.Retire))
	if salvage.Forced {
		version := (lineage(t.Version) + 1) << lineageShift
		if err = d.adopt(ctx, t.With(version, salvage.Rows.Stamped(version))); err == nil {
			d.nudge(memberIDs(t.Members), version)
		}
	} else {
		amendment := encodeRows(salvage.Rows)
		amendment.Base = t.Version
		err = d.order(ctx, t, &pb.Request{Kind: &pb.Request_Amend{Amend: amendment}})
	}
	if err != nil {
		return plan, asProblem(err)
	}
	plan.Done = true
	return plan, nil
}

// survey asks every living member for its replicas, and takes the newest table.
func (d *Directory) survey(ctx context.Context) (map[ident.Node][]placement.Holding, error) {
	living := slices.DeleteFunc(d.members.View().Members(), func(m membership.Member) bool { return m.Cluster == 0 })
	if d.Table() == nil && len(living) > 0 {
		return nil, api.Errorf(api.CodeConflict, "%s has no data to recover from; ask %s, at %s", d.Self.Name, living[0].Name, living[0].URL)
	}
	if reason := d.Waiting(); reason != "" {
		return nil, api.Errorf(api.CodeConflict, "%s", reason)
	}
	nodes := mapped(living, func(m membership.Member) ident.Node { return m.ID })
	survivors := make(map[ident.Node][]placement.Holding)
	for i, o := range d.callAll(ctx, nodes, &pb.Request{Kind: &pb.Request_Survey{Survey: true}}) {
		if o.err == nil && o.answer.Version > d.Table().Version {
			o.err = d.pull(ctx, nodes[i])
		}
		if o.err != nil { // it is alive, so it must not be taken for lost
			return nil, api.Errorf(asProblem(o.err).Code, "cannot plan without %s: %s", living[i].Name, asProblem(o.err).Detail)
		}
		survivors[nodes[i]] = mapped(o.answer.Holdings, func(h *pb.Holding) placement.Holding {
			return placement.Holding{Report: decodeReport(h.Report), LastTerm: h.LastTerm, LastIndex: h.LastIndex}
		})
	}
	return survivors, nil
}

func (d *Directory) holdings() (holdings []*pb.Holding, err error) {
	if !d.Disk.Trusted() {
		return nil, api.Errorf(api.CodeConflict, "it cannot tell whether its disk is an old copy; if it is the newest that is left, run `keelhaul vouch` against it first")
	}
	remnants, err := d.store.Remnants()
	if err != nil {
		return nil, err
	}
	for _, r := range append(d.store.Replicas(), remnants...) {
		holdings = append(holdings, &pb.Holding{Report: encodeReport(reportOf(r.Descriptor)), LastTerm: r.LastTerm, LastIndex: r.LastIndex})
	}
	return holdings, nil
}

func describeSalvage(t *placement.Table, salvage placement.Salvage) api.Recovery {
	plan := api.Recovery{Retire: names(t, salvage.Retire), Directory: salvage.Forced}
	digest := xxhash.New()
	fmt.Fprint(digest, t.Cluster, lineage(t.Version), salvage.Retire)
	for _, r := range salvage.Rescues {
		fmt.Fprint(digest, r.Shard, r.Lost, r.Keeper, r.From == nil)
		if r.Shard == ident.Directory {
			continue
		}
		shard := api.ShardRecovery{Shard: r.Shard, Lost: names(t, r.Lost), Keeper: t.Member(r.Keeper).Name, Empty: r.From == nil}
		if r.From != nil {
			shard.LastEntry = r.From.LastIndex
			if r.From.Shard != r.Shard {
				shard.SplitFrom = r.From.Shard
				fmt.Fprint(digest, shard.SplitFrom)
			}
		}
		plan.Shards = append(plan.Shards, shard)
	}
	if len(salvage.Rescues) > 0 {
		plan.Confirm = fmt.Sprintf("%08x", uint32(digest.Sum64()))
	}
	return plan
}

// amend accepts a recovery's rows unless one has changed since they were planned.
func amend(t *placement.Table, u *pb.Update) (placement.Rows, error) {
	rows := decodeRows(u)
	overtaken := lineage(u.Base) != lineage(t.Version) ||
		slices.ContainsFunc(rows.Members, func(m placement.Member) bool { now := t.Member(m.ID); return now == nil || now.Stamp > u.Base }) ||
		slices.ContainsFunc(rows.Shards, func(s placement.Shard) bool { now := t.Shard(s.ID); return now != nil && now.Stamp > u.Base })
	if overtaken {
		return placement.Rows{}, api.Errorf(api.CodeConflict, "the table changed meanwhile, and nothing was done; try again")
	}
	return conflictIf(rows, t.With(t.Version, rows).Check())
}

// takeOver restarts, with this node as the only voter, each group of which a
// recovery made it the keeper. They come in order of range, so a replica that missed
// a split is narrowed before its upper half looks for the remnant.
func (d *Directory) takeOver(t *placement.Table, held map[ident.Shard]placement.Report) {
	for row := range t.Groups {
		if !row.Recovering || row.Replicas[0] != d.Self.ID || held[row.ID].Epoch >= row.Epoch {
			continue
		}
		if err := d.store.Recover(row.ID, row.Range, row.Generation, row.Epoch); err != nil {
			d.Env.Log.Error("could not recover a group; will try again", "shard", row.ID, "error", err)
		}
	}
}
