package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/cluster/witness"
)

const (
	// A replica that comes later than the start is unsure for a moment, which is not worth a word.
	unsureGrace = 2 * time.Second
	// settleAfter is long enough in the majority to have heard of any table that an earlier life acted on.
	settleAfter = 10 * time.Second
	// unsureLogEvery is how often a lasting wait is logged.
	unsureLogEvery = 30 * time.Second
	// votelessEvery keeps replicas that end their waits one by one from flooding gossip.
	votelessEvery = time.Second
	// electionGrace is how long the replicas of a node that was away may take to find their leaders.
	electionGrace = 10 * time.Second
)

// unsureWatch is what the supervisor remembers of replicas that wait for their peers after a reboot.
type unsureWatch struct {
	over   bool      // once in this life, none has waited
	since  time.Time // zero if none does
	logged time.Time

	shards []ident.Shard // of the wait that /readyz tells of
	toldAt time.Time     // when gossip was last given a set that is not empty
}

// watchUnsure keeps the reason for /readyz, and reports whether any replica waits.
func (s *supervisor) watchUnsure(t *placement.Table) bool {
	if !s.active.Load() {
		return false
	}
	w := &s.unsureWatch
	w.shards = nil
	shards, set, names := 0, []ident.Shard{}, []string{}
	for _, wait := range s.store.Unsure() {
		if row := t.Shard(wait.Shard); row != nil && !row.Involves(s.self.ID) {
			continue // the shard has gone on without it
		}
		shards, set = shards+1, append(set, wait.Shard)
		for _, id := range wait.For {
			names = append(names, s.awaited(t, id))
		}
	}
	if shards == 0 {
		w.over, w.since = true, time.Time{}
		s.unsure.Store(nil)
		s.settle(t)
		return false
	}

	if w.since.IsZero() {
		w.since = time.Now()
	}
	lasting := time.Since(w.since) >= unsureGrace
	if w.over && !lasting {
		return false
	}
	why := fmt.Sprintf("after a reboot its disk could be an old copy, so in %d of its shards it does not vote until it has heard from the other replicas", shards)
	if accusers := s.store.Peers.Accusers(); len(accusers) > 0 {
		why = s.dispute(t, accusers, names)
	} else if len(names) > 0 {
		why += ", and it waits for " + witness.List(names) +
			"; " + witness.Advice
	}
	s.unsure.Store(&why)
	w.shards = set
	if lasting && time.Since(w.logged) >= unsureLogEvery {
		w.logged = time.Now()
		s.cfg.Env.Log.Warn("some of this node's replicas wait: " + why)
	}
	return true
}

// dispute says why a disk that skipped a peer's number does not vote.
func (s *supervisor) dispute(t *placement.Table, accusers []ident.Node, silent []string) string {
	var names []string
	for _, id := range accusers {
		names = append(names, s.awaited(t, id))
	}
	why := witness.List(names) + " saw syncs that its disk never made, so it may be a copy that has run elsewhere, and does not vote; "
	if len(silent) > 0 {
		why += "start " + witness.List(silent) + ", or "
	}
	return why + "if this is the disk that the cluster should go on with, run `keelhaul vouch` against this node"
}

// tellVoteless has gossip say which of a fit node's replicas wait, so that no node counts their votes.
func (s *supervisor) tellVoteless() {
	w := &s.unsureWatch
	shards := w.shards
	if s.behind && s.fit && time.Since(s.fitSince) >= electionGrace {
		shards = slices.Concat(shards, s.store.Leaderless())
	}
	if len(shards) == 0 {
		s.members.SetVoteless(membership.Shards{})
	} else if time.Since(w.toldAt) >= votelessEvery {
		w.toldAt = time.Now()
		s.members.SetVoteless(membership.ShardsOf(shards...))
	}
}

// awaited names a disk. If its node is up on another, to start that is no help.
func (s *supervisor) awaited(t *placement.Table, id ident.Node) string {
	m := t.Member(id)
	if m == nil {
		return "node " + id.String()
	}
	if s.gone(id) {
		return "the former disk of " + m.Name
	}
	return m.Name
}

// gone reports whether a disk has lost its seat, or its node runs on another.
func (l *life) gone(id ident.Node) bool {
	t, view := l.directory.Table(), l.members.View()
	m := t.Member(id)
	if m == nil {
		return false // this node's table is behind
	}
	successor := func(other membership.Member) bool { return other.Name == m.Name && other.ID != id }
	return !t.Seated(id) || slices.ContainsFunc(view.Members(), successor)
}

// settle tells the disk once it holds every replica that it can have had before its boot.
func (s *supervisor) settle(t *placement.Table) {
	if s.disk.Settled() || !s.fit || time.Since(s.fitSince) < settleAfter {
		return
	}
	var held []ident.Shard
	for _, r := range s.store.Replicas() {
		if row := t.Shard(r.Shard); row != nil && r.Epoch >= row.Epoch {
			held = append(held, r.Shard)
		}
	}
	for row := range t.Groups {
		if row.Involves(s.self.ID) && (row.Target != nil || row.SplitTo != 0 || !slices.Contains(held, row.ID)) {
			return
		}
	}
	s.chores.Go(s.disk.Settle)
}
