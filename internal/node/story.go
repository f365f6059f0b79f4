package node

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

const (
	// A change is told once it has been quiet for tellAfter, or has lasted tellWithin.
	tellAfter, tellWithin = 500 * time.Millisecond, 5 * time.Second
	maxNamed              = 5
)

// story logs what happens to the nodes and the shards. They come and go one by one,
// and a line for each would bury the news, so it waits for a pause and sums up.
type story struct {
	*life
	told, seen    scene
	first, latest time.Time // when seen began to differ from told, and last changed

	health   api.ShardCounts
	healthAt time.Time
	short    bool // it has told of missing replicas, and not yet of their return
}

// scene is who is alive and what this node hosts, at one moment.
type scene struct {
	view    *membership.View
	hosting []api.Hosted
}

func newStory(l *life) story { return story{life: l, told: scene{view: new(membership.View)}} }

func (s *story) review() {
	now := time.Now()
	if seen := (scene{s.members.View(), s.host.Hosting()}); seen.view != s.seen.view || !slices.Equal(seen.hosting, s.seen.hosting) {
		s.seen, s.latest = seen, now
		if s.first.IsZero() {
			s.first = now
		}
	}
	if !s.first.IsZero() && (now.Sub(s.latest) >= tellAfter || now.Sub(s.first) >= tellWithin) {
		s.tellNodes(slog.LevelWarn, "nodes are down", s.told.view.Without(s.seen.view))
		s.tellNodes(slog.LevelInfo, "nodes are up", s.seen.view.Without(s.told.view))
		s.tellHosting(s.directory.Table())
		s.told, s.first = s.seen, time.Time{}
	}
	if !s.warm.Load() { // then it is this node that is amiss, or all are just starting
		s.healthAt = now
	} else if now.Sub(s.healthAt) >= tellWithin { // seldom, as it looks at every shard
		s.tellHealth(s.directory.Status())
		s.healthAt = now
	}
}

func (s *story) tellNodes(level slog.Level, msg string, names []string) {
	if n := len(names); n > 0 {
		s.cfg.Env.Log.Log(context.Background(), level, msg, "count", n, "names", names[:min(n, maxNamed)], "alive", len(s.seen.view.Members()))
	}
}

// tellHosting logs the shards that this node has taken over or given up. t may be nil
// only if there are none.
func (s *story) tellHosting(t *placement.Table) {
	var took, gave tale
	for _, shard := range shardsOnlyIn(t, s.seen.hosting, s.told.hosting) {
		// Those whom the table prefers would be hosting if they could.
		took.add(t, shard.Replicas[:max(slices.Index(shard.Replicas, s.self.ID), 0)]...)
	}
	for _, shard := range shardsOnlyIn(t, s.told.hosting, s.seen.hosting) {
		if next := placement.Host(shard, s.Willing); next != 0 && next != s.self.ID {
			gave.add(t, next)
		} else {
			gave.add(t)
		}
	}
	took.tell(s.cfg.Env.Log, "took over shards", "in_place_of", len(s.seen.hosting))
	gave.tell(s.cfg.Env.Log, "gave up shards", "to", len(s.seen.hosting))
}

func shardsOnlyIn(t *placement.Table, these, others []api.Hosted) (shards []*placement.Shard) {
	for _, h := range these {
		if s := t.Shard(h.Shard); s != nil && !slices.ContainsFunc(others, func(o api.Hosted) bool { return o.Shard == h.Shard }) {
			shards = append(shards, s)
		}
	}
	return shards
}

// tale is some shards, and the first few of the other nodes involved.
type tale struct {
	shards int
	names  []string
}

func (x *tale) add(t *placement.Table, nodes ...ident.Node) {
	x.shards++
	for _, n := range nodes {
		if name := t.Member(n).Name; len(x.names) < maxNamed && !slices.Contains(x.names, name) {
			x.names = append(x.names, name)
		}
	}
}

func (x *tale) tell(log *slog.Logger, msg, role string, hosting int) {
	if x.shards == 0 {
		return
	}
	attrs := []any{"count", x.shards}
	if slices.Sort(x.names); len(x.names) > 0 {
		attrs = append(attrs, role, x.names)
	}
	log.Info(msg, append(attrs, "hosting", hosting)...)
}

func (s *story) tellHealth(status api.Cluster) {
	log, now := s.cfg.Env.Log, status.Shards
	if status.OneReplica { // it has all that it asked for
		now.UnderReplicated = 0
	}
	switch {
	case now.Unavailable > 0 && s.health.Unavailable == 0:
		log.Error("shards are unavailable until more of their replicas are back", "count", now.Unavailable, "of", now.Total)
	case now.UnderReplicated > 0 && (!s.short || now.Unavailable == 0 && s.health.Unavailable > 0):
		log.Warn("every shard is available, but some lack a replica", "count", now.UnderReplicated, "of", now.Total)
	case now.UnderReplicated == 0 && s.short:
		log.Info("every shard has all its replicas again", "shards", now.Total)
	}
	s.health, s.short = now, now.UnderReplicated > 0
}
