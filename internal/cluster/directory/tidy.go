package directory

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/replication"
)

// The table says where a shard went, and not that it is still there. What this node has left of
// it may be the last copy, or a vote that the others still count. So the table only names the
// nodes to ask. The rows are deleted once each of those has said that it has the shard, and
// knows for good that this node is out.

const (
	tidyEvery = 5 * time.Second
	// tidyRetry is the first wait for a voter that is a moment behind. It doubles up to tidyEvery.
	tidyRetry = 50 * time.Millisecond
)

// tidy does what the table asks of this node's disk. A disk that has lost its seat stays as it
// is: if a forced recovery gave it up, it may have turns that no other has.
func (d *Directory) tidy() {
	for retry := tidyRetry; ; {
		changed, wait := d.Changed(), tidyEvery
		if t := d.Table(); t != nil && d.Disk.Trusted() && t.Seated(d.Self.ID) {
			d.disband(t)
			d.vacate(t)
			if d.dropLeftovers(t) {
				retry = tidyRetry
			} else {
				wait, retry = retry, min(2*retry, tidyEvery)
			}
			d.takeOver(t)
		}
		if !pause(d.ctx, wait, changed, nil) {
			return
		}
	}
}

// obsolete reports whether a forced recovery has replaced the group that a replica belongs to.
func (d *Directory) obsolete(replica replication.Descriptor) bool {
	t := d.Table()
	switch {
	case t == nil:
		return false
	case replica.Shard == ident.Directory:
		return replica.Epoch < t.Directory.Epoch
	}
	return replica.Range.Start < ident.Slices && replica.Epoch < t.Locate(replica.Range.Start).Epoch
}

// disband makes remnants of the obsolete replicas that fit no row. They will never split,
// and would stand in the way of the shards that now have their slices. A replay starts from a remnant too.
func (d *Directory) disband(t *placement.Table) {
	for _, r := range d.store.Replicas() {
		if row := t.Shard(r.Shard); d.obsolete(r.Descriptor) && (row == nil || row.Range != r.Range || row.LogFrom != 0) {
			if err := d.store.Disband(r.Shard); err != nil {
				d.Env.Log.Warn("could not take apart a replica from before a recovery", "shard", r.Shard, "error", err)
			}
		}
	}
}

// vacate makes remnants of the dismissed replicas that missed a split, and so cover a shard that this node is to have.
// No leader will bring them to that split. Their deletion waits for all of the lower half's voters, and the other
// shard may need this node's vote because one of those is down. The rows stay, so the table's word is enough.
func (d *Directory) vacate(t *placement.Table) {
	for _, r := range d.store.Replicas() {
		row := t.Shard(r.Shard)
		wantedHere := func(s placement.Shard) bool { return s.Range.Overlaps(r.Range) && s.Involves(d.Self.ID) }
		if row == nil || row.Range.Start != r.Range.Start || !d.dismissed(t, row, reportOf(r.Descriptor)) || !slices.ContainsFunc(t.Shards, wantedHere) {
			continue
		}
		if err := d.store.Vacate(row.ID, row.Range, row.Generation); err != nil {
			d.Env.Log.Warn("could not take apart a replica that missed a split", "shard", r.Shard, "error", err)
		}
	}
}

// dropLeftovers deletes replicas that their groups have dismissed, perhaps while this node was
// away, and rows whose split it missed. It reports false if it should soon look again.
func (d *Directory) dropLeftovers(t *placement.Table) (done bool) {
	rows := make(map[ident.Shard]*placement.Shard)
	var replicas, remnants []*placement.Shard
	for _, r := range d.store.Replicas() {
		if row := t.Shard(r.Shard); row != nil && d.dismissed(t, row, reportOf(r.Descriptor)) {
			rows[row.ID], replicas = row, append(replicas, row)
		}
	}
	left, _ := d.store.Remnants() // an error has failed the disk
	for _, r := range left {
		for i := range t.Shards {
			if row := &t.Shards[i]; row.Range.Overlaps(r.Range) && d.dismissed(t, row, reportOf(r.Descriptor)) {
				rows[row.ID], remnants = row, append(remnants, row)
			}
		}
	}
	if len(rows) == 0 {
		return true
	}

	safe := d.confirmKept(rows)
	for _, row := range replicas {
		if !safe[row.ID] {
			continue
		}
		if err := d.store.Drop(row.ID, row.Range, row.Generation); err != nil {
			d.Env.Log.Warn("could not delete a replica that has moved away", "shard", row.ID, "error", err)
		}
	}
	for _, row := range remnants {
		if !safe[row.ID] {
			continue
		}
		if err := d.store.DropRemnants(row.Range); err != nil {
			d.Env.Log.Warn("could not delete the rows of a shard that has moved away", "shard", row.ID, "error", err)
		}
	}
	return false // some are not safe yet, or have just left remnants
}

// dismissed reports whether a group has gone on without what this node holds of it. Only
// a row at rest proves that: while it has a Target the group may have learners that the
// row does not list, and a learner that lost its log behind its leader's back could be
// promoted on the strength of it. A group that is short of replicas, as after a
// recovery, has more need of a spare copy than ever.
func (d *Directory) dismissed(t *placement.Table, row *placement.Shard, held placement.Report) bool {
	return row.Target == nil && !row.Recovering && !row.Involves(d.Self.ID) && held.Compare(row) < 0 && len(row.Replicas) >= t.Copies(row.ID)
}

// confirmKept asks the rows' voters, and returns the shards that all of theirs keep.
func (d *Directory) confirmKept(rows map[ident.Shard]*placement.Shard) map[ident.Shard]bool {
	view := d.members.View()
	questions := make(map[ident.Node][]*pb.Report)
	for _, id := range slices.Sorted(maps.Keys(rows)) {
		row := rows[id]
		if slices.ContainsFunc(row.Replicas, func(n ident.Node) bool { return !view.Alive(n) }) {
			continue
		}
		for _, n := range row.Replicas {
			questions[n] = append(questions[n], encodeReport(placement.Report{Shard: id, Range: row.Range, Generation: row.Generation, Epoch: row.Epoch}))
		}
	}
	voters := slices.Sorted(maps.Keys(questions))
	kept := make([][]uint32, len(voters))
	slots := make(chan struct{}, maxFanOut)
	var all sync.WaitGroup
	for i, n := range voters {
		slots <- struct{}{}
		all.Go(func() {
			answer, _ := d.call(d.ctx, n, &pb.Request{Kind: &pb.Request_Keeps{Keeps: &pb.Reports{Reports: questions[n]}}})
			kept[i] = answer.GetKept() // none, if it did not answer
			<-slots
		})
	}
	all.Wait()

	safe := make(map[ident.Shard]bool)
	for id, row := range rows {
		safe[id] = !slices.ContainsFunc(row.Replicas, func(n ident.Node) bool {
			i, asked := slices.BinarySearch(voters, n)
			return !asked || !slices.Contains(kept[i], uint32(id))
		})
	}
	return safe
}

// keeps answers that question. No power cut can take its answer back.
func (d *Directory) keeps(asked []placement.Report) (kept []uint32, err error) {
	held := d.held()
	for _, want := range asked {
		have := held[want.Shard]
		if have.Epoch == want.Epoch && have.Range == want.Range && have.Generation >= want.Generation && slices.Contains(have.Voters, d.Self.ID) {
			kept = append(kept, uint32(want.Shard))
		}
	}
	if len(kept) == 0 {
		return nil, nil
	}
	return kept, d.sync()
}

// held describes this node's replicas.
func (d *Directory) held() map[ident.Shard]placement.Report {
	held := make(map[ident.Shard]placement.Report)
	for _, r := range d.store.Replicas() {
		held[r.Shard] = reportOf(r.Descriptor)
	}
	return held
}

// sync returns once all that the replicas have applied so far is on the disk.
func (d *Directory) sync() error {
	b := d.Disk.DB.NewBatch()
	defer b.Close()
	return d.Disk.Sync(b)
}
