package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

const (
	// holdEvery is far less than the minutes after which a node drops a cut that nobody asks about.
	holdEvery   = 10 * time.Second
	holdTimeout = 3 * time.Second
)

// holders knows which nodes have which cuts of an epoch, and sees that they keep them.
type holders struct {
	cluster *Cluster
	name    string // of this run of the command
	epoch   uint64

	mu     sync.Mutex
	newest api.Held             // of all answers that had a cut, by its table
	urls   map[api.Cut][]string // as of the last poll
}

// poll asks every node which cuts it has, and so to keep them, or else to release
// them. One that does not answer counts as having none until the next poll.
func (h *holders) poll(ctx context.Context, release bool) {
	urls := slices.Sorted(maps.Values(h.cluster.routes.Load().URLs))
	answers := make([]api.Held, len(urls))
	var all errgroup.Group
	all.SetLimit(fanOut)
	for i, url := range urls {
		all.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, holdTimeout)
			defer cancel()
			return h.cluster.post(ctx, url+"/v1/backup/hold?holder="+h.name, api.Hold{Epoch: h.epoch, Release: release}, &answers[i])
		})
	}
	_ = all.Wait()

	h.mu.Lock()
	defer h.mu.Unlock()
	h.urls = map[api.Cut][]string{}
	for i, held := range answers {
		if held.Cluster != *h.cluster.id.Load() { // an old node answers whichever cluster a request names
			continue
		}
		// An earlier release does not say how new its table is. But a node that has a cut was not cut off as the backup began.
		if len(held.Cuts) > 0 && cmp.Or(cmp.Compare(held.ClusterVersion, h.newest.ClusterVersion), cmp.Compare(held.Table, h.newest.Table)) >= 0 {
			h.newest = held
		}
		for _, cut := range held.Cuts {
			h.urls[cut] = append(h.urls[cut], urls[i])
		}
	}
}

// keep polls until ctx ends, and then lets the cuts go.
func (h *holders) keep(ctx context.Context) {
	for wake.After(ctx, holdEvery) {
		h.poll(ctx, false)
	}
	h.poll(context.WithoutCancel(ctx), true)
}

func (h *holders) of(cut api.Cut) []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.urls[cut]
}

// shards lists the cuts that somebody holds, in order.
func (h *holders) shards() (shards []Shard, newest api.Held) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for cut := range h.urls {
		shards = append(shards, Shard{Cut: cut})
	}
	slices.SortFunc(shards, func(a, b Shard) int { return cmp.Compare(a.Start, b.Start) })
	return shards, h.newest
}
