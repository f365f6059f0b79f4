package node

import (
	"context"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/replication"
)

// reviewIndexesEvery is how soon a replica notices that another executable hosts its shard.
const reviewIndexesEvery = 500 * time.Millisecond

// checkIndexes has the replicas' indexes checked before this node comes to host them, until ctx ends.
func (l *life) checkIndexes(ctx context.Context) {
	checker := l.host.IndexChecker
	for len(checker.Indexes) > 0 && wake.After(ctx, l.cfg.Env.Pulse.Until(reviewIndexesEvery)) {
		l.disk.Fail(checker.Review(l.store.Replicas()))
	}
}

// indexesChecked reports whether this node could take over from the next that a deploy stops, with no query waiting.
func (l *life) indexesChecked() bool {
	return !slices.ContainsFunc(l.store.Replicas(), func(r replication.Status) bool {
		return l.host.IndexChecker.Unprepared(r.Shard)
	})
}
