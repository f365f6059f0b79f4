package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// Every other check of a shard's health looks for a cause: a node that is down, a disk
// that is slow. This one looks for the effect, work that waits while nothing commits,
// and so also finds the causes that nobody has thought of. It only reports.
//
// It looks at two levels, since each misses what the other sees. A leader that cannot
// commit its first entry or its fence has no actors, so only its log shows it. And if
// turns are lost each time and the shard is fenced again, the log is busy enough.

const (
	sampleEvery = time.Second
	// stallSamples is as long as a failover may take. Samples are counted, and not
	// seconds, so that a process that was paused does not blame its shards.
	stallSamples = 15
)

// progressFunc tells how each shard stands: a number that changes whenever the shard
// gets something done, and whether it has work waiting.
type progressFunc = func(tell func(shard ident.Shard, done uint64, waiting bool))

// stallDetector finds the shards that make no progress at one level.
type stallDetector struct {
	progress progressFunc
	shards   map[ident.Shard]wait
}

// wait is what has been seen of a shard since it last made progress. It outlasts a change
// of leader or host, because a stalled shard is often passed round.
type wait struct {
	done    uint64
	waiting int // samples that found work waiting
	idle    int // samples since the last of those
}

// sample returns the shards that are stalled.
func (d *stallDetector) sample() (stalled []ident.Shard) {
	before := d.shards
	d.shards = make(map[ident.Shard]wait, len(before))
	d.progress(func(shard ident.Shard, done uint64, waiting bool) {
		w, known := before[shard]
		switch {
		case !known || done != w.done:
			w = wait{done: done}
		case waiting:
			w.waiting, w.idle = w.waiting+1, 0
		default:
			w.idle++
		}
		d.shards[shard] = w
		// If the work has left this node for long, the shard may be well on another.
		if w.waiting >= stallSamples && w.idle < stallSamples {
			stalled = append(stalled, shard)
		}
	})
	return stalled
}

// stalls is the shards that are stalled on this node.
type stalls struct{ shards atomic.Pointer[[]ident.Shard] }

func (s *stalls) list() []ident.Shard {
	if shards := s.shards.Load(); shards != nil {
		return *shards
	}
	return nil
}

// watchShards runs until ctx ends. It takes the replicas' locks, which a stalled disk can
// hold up, so it is no job for the supervisor.
func (l *life) watchShards(ctx context.Context) {
	logs, turns := stallDetector{progress: l.store.Progress}, stallDetector{progress: l.host.Progress}
	for wake.After(ctx, l.cfg.Env.Pulse.Until(sampleEvery)) {
		stalled := slices.Compact(slices.Sorted(slices.Values(append(logs.sample(), turns.sample()...))))
		before := l.stalls.list()
		if slices.Equal(stalled, before) {
			continue
		}
		l.stalls.shards.Store(&stalled)
		l.members.SetStalled(len(stalled))
		if fresh := without(stalled, before); len(fresh) > 0 {
			l.cfg.Env.Log.Error("shards are stalled: they have work and commit nothing; see `keelhaul doctor`",
				"count", len(fresh), "shards", fresh[:min(len(fresh), maxNamed)])
		}
		if over := without(before, stalled); len(over) > 0 {
			l.cfg.Env.Log.Info("shards are no longer stalled on this node", "count", len(over), "shards", over[:min(len(over), maxNamed)])
		}
	}
}

func without(these, those []ident.Shard) []ident.Shard {
	return slices.DeleteFunc(slices.Clone(these), func(s ident.Shard) bool { return slices.Contains(those, s) })
}
