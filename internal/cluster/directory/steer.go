package directory

import (
	"context"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/replication"
)

const (
	busySteer   = 50 * time.Millisecond
	idleSteer   = 10 * time.Second
	reportRetry = 500 * time.Millisecond
)

// steer brings a group that this node leads and its row of the table to agree:
// the group moves towards the row's wishes, and the row learns the group's facts.
//
// This node's table may be old, and its wishes withdrawn. That costs a needless
// step at worst, since each step keeps the group's majority and is reported.
func (d *Directory) steer(ctx context.Context, l *replication.Lead) {
	var told uint64 // the generation last reported
	var toldAt time.Time
	for {
		changed := d.Changed()
		t, facts := d.Table(), reportOf(l.Descriptor())
		facts.Unreached = l.Unreached()
		row := t.Shard(facts.Shard)
		news := row == nil || len(t.Absorb(facts)) > 0
		wishes := row != nil && facts.Compare(row) >= 0 && (row.Target != nil || row.SplitTo != 0)

		// That a learner has come is not worth a version of the table.
		onlyLearner := wishes && row.Target != nil && facts.Learners && sameSet(facts.Voters, row.Replicas)
		if (news && !onlyLearner || len(facts.Unreached) > 0) && (facts.Generation != told || time.Since(toldAt) >= reportRetry) {
			told, toldAt = facts.Generation, time.Now()
			// What a replica has applied is not fsynced, and the table must not run ahead of a power cut.
			if d.sync() != nil {
				return // the disk has failed
			}
			if _, err := d.callLeader(ctx, t, &pb.Request{Kind: &pb.Request_Report{Report: encodeReport(facts)}}); err != nil {
				d.Env.Log.Debug("could not report to the directory", "shard", facts.Shard, "error", err)
			}
		}
		if wishes {
			d.step(ctx, l, t, row, facts)
		}

		wait := idleSteer
		if news || wishes {
			wait = busySteer
		}
		if !pause(ctx, wait, changed, nil) {
			return
		}
	}
}

// step takes the group one step towards what its row asks for: a move, or a split.
func (d *Directory) step(ctx context.Context, l *replication.Lead, t *placement.Table, row *placement.Shard, facts placement.Report) {
	switch {
	case facts.Epoch != row.Epoch || facts.Range != row.Range:
		// The row is of a group that has since split, or been recovered.
	case row.Target != nil:
		var swaps []replication.Swap
		for _, n := range row.Target {
			if out := t.Displaced(row, facts.Voters, n); out != 0 {
				swaps = append(swaps, replication.Swap{In: n, Out: out})
			}
		}
		l.Reshape(t.NextVoters(row, facts.Voters, d.Self.ID), swaps...)
	case facts.Generation == row.Generation:
		if err := l.Split(ctx, row.Middle(), row.SplitTo); err != nil && !l.Over() {
			d.Env.Log.Warn("could not split a shard", "shard", row.ID, "error", err)
			pause(ctx, reportRetry, nil, nil)
		}
	}
}

func sameSet(a, b []ident.Node) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(n ident.Node) bool { return !slices.Contains(b, n) })
}
