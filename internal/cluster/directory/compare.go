package directory

import (
	"context"
	"maps"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// comparedEntries is more than one, since two histories may both end in the same routine entry.
const comparedEntries = 16

// An overwrite is a running replica with committed entries, which a plan replaces by the keeper's.
type overwrite struct {
	shard         ident.Shard
	keeper, other ident.Node
	pairs         []entryPair
}

// An entryPair says where the same entry is among those asked of each node.
type entryPair struct {
	keeper, other int
	committed     bool // as far as the other knows. If not, the two may differ there and both be sound.
}

// compareLogs refuses a plan unless each keeper is seen to have the entries that the running replicas which it
// overwrites last committed. Terms do not show that, since a copy holds its own elections.
//
// If the logs do not overlap, a copy looks like a sound replica that is far ahead. So the operator must say which it is.
func (d *Directory) compareLogs(ctx context.Context, t *placement.Table, salvage placement.Salvage, survivors map[ident.Node][]placement.Holding, request api.Recover) error {
	overwrites, asked := entriesToCompare(salvage, survivors)
	sums := make(map[ident.Node][]uint64)
	for _, n := range slices.Sorted(maps.Keys(asked)) {
		a, err := d.call(ctx, n, &pb.Request{Kind: &pb.Request_Sum{Sum: &pb.Entries{Entries: asked[n]}}})
		if sums[n] = a.GetSums(); len(sums[n]) != len(asked[n]) {
			return api.Errorf(api.CodeUnavailable, "cannot plan without the logs of %s: %v", nameOf(t, n), err)
		}
	}
	for _, o := range overwrites {
		keeper, other, compared := nameOf(t, o.keeper), nameOf(t, o.other), false
		for _, p := range o.pairs {
			a, b := sums[o.keeper][p.keeper], sums[o.other][p.other]
			if a == 0 || b == 0 || a != b && !p.committed {
				continue
			}
			if compared = true; a != b {
				return api.Errorf(api.CodeConflict, "shard %d would restart from %s, which has other entries than those that %s knows to be committed. "+
					"Either may be a copy which has run elsewhere. Stop the one whose history is to be given up", o.shard, keeper, other)
			}
		}
		if !compared && !request.OldFolders && !slices.Contains(request.Overwrite, other) {
			return api.Errorf(api.CodeConflict, "shard %d would restart from %[2]s, whose log does not show that it has the turns which %[3]s has committed. "+
				"Stop %[2]s if it may be a copy which has run elsewhere. If %[3]s has only fallen behind, pass --overwrite %[3]s", o.shard, keeper, other)
		}
	}
	return nil
}

// entriesToCompare lists a plan's overwrites, and the entries that each node is to hash for them.
func entriesToCompare(salvage placement.Salvage, survivors map[ident.Node][]placement.Holding) (overwrites []overwrite, asked map[ident.Node][]*pb.Entry) {
	asked = make(map[ident.Node][]*pb.Entry)
	ask := func(n ident.Node, h placement.Holding, index uint64) int {
		asked[n] = append(asked[n], &pb.Entry{Shard: uint32(h.Shard), Epoch: h.Epoch, Index: index})
		return len(asked[n]) - 1
	}
	runs := func(h *placement.Holding) bool { return h != nil && !h.SetAside && !h.Remnant }
	for _, r := range salvage.Rescues {
		if r.Shard == ident.Directory || !runs(r.From) {
			continue
		}
		for _, n := range r.Overwrites {
			for _, h := range survivors[n] {
				if !runs(&h) || !h.Range.Overlaps(r.From.Range) || h.Epoch != r.From.Epoch || h.Commit == 0 {
					continue
				}
				o := overwrite{shard: r.Shard, keeper: r.Keeper, other: n}
				if h.Shard == r.From.Shard { // else one of the two has missed a split
					compare := func(index uint64) {
						o.pairs = append(o.pairs, entryPair{ask(r.Keeper, h, index), ask(n, h, index), index <= h.Commit})
					}
					for back := range min(h.Commit, comparedEntries) {
						compare(h.Commit - back)
					}
					// A keeper that began with a snapshot may have no earlier entry in common with it.
					if last := min(h.LastIndex, r.From.Commit); last > h.Commit {
						compare(last)
					}
				}
				overwrites = append(overwrites, o)
			}
		}
	}
	return overwrites, asked
}

// sums answers that question.
func (d *Directory) sums(entries []*pb.Entry) []uint64 {
	return mapped(entries, func(e *pb.Entry) uint64 { return d.store.EntrySum(ident.Shard(e.Shard), e.Epoch, e.Index) })
}
