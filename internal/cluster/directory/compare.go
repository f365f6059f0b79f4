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

// compareLogs refuses a plan in which a keeper has other entries than those that another running replica
// last committed. Terms do not show that, since a copy holds its own elections. It sees only as far back
// as both logs reach.
func (d *Directory) compareLogs(ctx context.Context, t *placement.Table, salvage placement.Salvage, survivors map[ident.Node][]placement.Holding) error {
	type answer struct {
		node ident.Node
		at   int
	}
	asked := make(map[ident.Node][]*pb.Entry)
	ask := func(n ident.Node, h placement.Holding, index uint64) answer {
		asked[n] = append(asked[n], &pb.Entry{Shard: uint32(h.Shard), Epoch: h.Epoch, Index: index})
		return answer{n, len(asked[n]) - 1}
	}
	var pairs [][2]answer
	runs := func(h *placement.Holding) bool { return h != nil && !h.SetAside && !h.Remnant }
	for _, r := range salvage.Rescues {
		if r.Shard == ident.Directory || !runs(r.From) {
			continue
		}
		for _, n := range r.Overwrites {
			for _, h := range survivors[n] {
				if !runs(&h) || h.Shard != r.From.Shard || h.Epoch != r.From.Epoch {
					continue
				}
				for back := range min(h.Commit, comparedEntries) {
					pairs = append(pairs, [2]answer{ask(r.Keeper, h, h.Commit-back), ask(n, h, h.Commit-back)})
				}
			}
		}
	}

	sums := make(map[ident.Node][]uint64)
	for _, n := range slices.Sorted(maps.Keys(asked)) {
		a, err := d.call(ctx, n, &pb.Request{Kind: &pb.Request_Sum{Sum: &pb.Entries{Entries: asked[n]}}})
		if sums[n] = a.GetSums(); len(sums[n]) != len(asked[n]) {
			return api.Errorf(api.CodeUnavailable, "cannot plan without the logs of %s: %v", nameOf(t, n), err)
		}
	}
	for _, p := range pairs {
		keeper, other := p[0], p[1]
		if a, b := sums[keeper.node][keeper.at], sums[other.node][other.at]; a != 0 && b != 0 && a != b {
			return api.Errorf(api.CodeConflict, "shard %d would restart from %s, which has other entries than those that %s knows to be committed. "+
				"Either may be a copy which has run elsewhere. Stop the one whose history is to be given up",
				asked[keeper.node][keeper.at].Shard, nameOf(t, keeper.node), nameOf(t, other.node))
		}
	}
	return nil
}

// sums answers that question.
func (d *Directory) sums(entries []*pb.Entry) []uint64 {
	return mapped(entries, func(e *pb.Entry) uint64 { return d.store.EntrySum(ident.Shard(e.Shard), e.Epoch, e.Index) })
}
