package node

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/replication"
)

const (
	// Two things send no signal, and are polled for: a stalling disk, and at the
	// shorter interval, shards that are finding their hosts.
	reviewEvery, reviewBriskly = 250 * time.Millisecond, 20 * time.Millisecond

	// warmUpLimit bounds the wait for every shard to have a host. One that
	// cannot have any must not keep the node from being ready for the others.
	warmUpLimit = 3 * time.Second
	// stallLimit is when a stalled disk counts as failed. While the node lives,
	// nobody rebuilds the replicas that it is no longer keeping.
	stallLimit = time.Minute
	// longPause between two reviews means that the process was stopped for long enough to miss much.
	longPause = 2 * time.Second
	// handOverLimit bounds the wait for others to take this node's shards.
	handOverLimit = 2 * time.Second
	// catchUpLimit bounds the wait after that, for replicas that are behind.
	catchUpLimit = 10 * time.Second
)

// condition is what the supervisor has found. Only it writes here.
type condition struct {
	active  atomic.Bool // enrolled and trusted, so the store runs
	stalled atomic.Bool
	leaving atomic.Bool
	warm    atomic.Bool // since this node became fit, the shards have found hosts, or warmUpLimit has passed
	whole   atomic.Bool // at some time in this life it has had all its replicas, and they had caught up
	cutOff  atomic.Bool // written by watchReach

	unsure atomic.Pointer[string] // why some replicas do not vote yet, if any

	listing atomic.Pointer[listing]
}

// Fit reports whether this node may lead shards. With Willing and Preference it
// makes the life a [replication.Advisor].
func (l *life) Fit() bool { return l.sound() && l.gate.Open() && l.hasWorkers() && l.archive.MayLead() }

func (l *life) hasWorkers() bool { return l.cfg.Trouble == nil || l.cfg.Trouble() == nil }

// sound is all that it takes to lead the directory, which must have a leader before a new release can register.
func (l *life) sound() bool {
	return l.active.Load() && !l.leaving.Load() && !l.stalled.Load() && l.members.InMajority() && !l.standby.Blind()
}

// Willing reports what gossip says of a node's fitness.
func (l *life) Willing(id ident.Node) bool { return l.members.View().Willing(id) }

// Preference is the order in which a shard's replicas should host it.
func (l *life) Preference(shard ident.Shard) []ident.Node {
	if s := l.directory.Table().Shard(shard); s != nil {
		return s.Preference()
	}
	return nil
}

// listing is the groups of which one version of the table has this node as a voter.
type listing struct {
	table  *placement.Table
	shards []ident.Shard
}

func (l *life) listed() []ident.Shard {
	t, known := l.directory.Table(), l.listing.Load()
	if known == nil || known.table != t {
		known = &listing{table: t}
		for s := range t.Groups {
			if slices.Contains(s.Replicas, l.self.ID) {
				known.shards = append(known.shards, s.ID)
			}
		}
		l.listing.Store(known)
	}
	return known.shards
}

// Turns and Overloaded make the life a [directory.Load].
func (l *life) Turns(tell func(ident.Shard, ident.Token, uint64)) { l.host.Turns(tell) }

// Sweeps does too.
func (l *life) Sweeps(tell func(ident.Range, uint32, bool)) { l.host.Sweeps(tell) }

// Overloaded reports whether the admission queue is.
func (l *life) Overloaded() (overloaded, strained bool) {
	return l.queue.Overload() != nil, l.queue.Strained()
}

// supervise carries news between the parts until ctx ends or the disk fails.
// It is level-triggered: whatever woke it, it looks at everything.
func (l *life) supervise(ctx context.Context, checked <-chan struct{}) {
	s := supervisor{life: l, behind: l.self.Behind, story: newStory(l)}
	timer := time.NewTimer(reviewEvery)
	defer timer.Stop()
	for {
		tableChanged, viewChanged := l.directory.Changed(), l.members.Changed()
		s.review()
		if s.fit && !l.warm.Load() {
			timer.Reset(reviewBriskly)
		} else {
			timer.Reset(l.cfg.Env.Pulse.Until(reviewEvery))
		}
		select {
		case <-ctx.Done():
			return
		case <-l.disk.Failed():
			return
		case <-checked:
			checked = nil
		case <-tableChanged:
		case <-viewChanged:
		case <-timer.C:
		}
	}
}

// supervisor is what supervise remembers from one review to the next.
type supervisor struct {
	*life
	fit        bool
	fitSince   time.Time
	behind     bool
	looked     time.Time // at whether it is behind
	stallSince time.Time
	story      story

	unsureWatch unsureWatch
}

func (s *supervisor) review() {
	s.story.review()
	table := s.directory.Table()
	if table == nil {
		return
	}
	s.disk.Fail(table.CheckVersion(s.cfg.ClusterVersion)) // before the store meets an entry that it cannot apply
	s.disk.UseVersion(table.ClusterVersion)
	s.disk.SetAlone(len(table.Members) == 1)
	if !s.active.Load() && s.disk.Trusted() && s.disk.Err() == nil {
		s.guard.Review()
		s.disk.Fail(s.store.Start())
		s.active.Store(s.disk.Err() == nil)
	}
	s.watchDisk()

	fit := s.Fit()
	unsure := s.watchUnsure(table)
	s.watchCatchUp(fit, unsure)
	if fit {
		s.tellVoteless() // before it says that it is willing
	}
	if fit != s.fit {
		s.members.SetWilling(fit)
		s.fitSince = time.Now()
		s.warm.Store(false)
	}
	s.fit = fit
	if fit && !s.whole.Load() && !s.behind && table.Seated(s.self.ID) && !table.Owed(s.self.ID) &&
		!s.transport.MayBeReliant() && !s.members.SinglyLinked() {
		s.whole.Store(true)
	}

	if fit && !s.warm.Load() && !table.Restoring && (!unsure && s.hosted(table) || time.Since(s.fitSince) >= warmUpLimit) {
		s.warm.Store(true)
		s.cfg.Env.Log.Info("ready", "cluster", table.Cluster, "nodes", len(table.Members))
	}
}

// watchCatchUp has the node say that it is behind from when it drops out, and not only once
// it is back and knows. So nobody counts its shards as whole for a moment in between.
// It says so too while a replica lags or is missing, although the node was never away.
// And after its start it says so until it has checked its indexes, so that a deploy stops no other node before that.
func (s *supervisor) watchCatchUp(fit, unsure bool) {
	now := time.Now().Add(s.cfg.Env.Asleep())
	wasHere := s.fit && now.Sub(s.looked) < longPause
	s.looked = now
	if s.fit && !(fit && wasHere) {
		s.behind = true
		s.members.SetBehind(true)
	}
	if !fit {
		return
	}
	switch lagging := s.store.Lagging(); {
	case s.behind && !wasHere:
		s.store.Doubt()
	case !s.behind && lagging:
		s.cfg.Env.Log.Warn("a replica on this node is missing or does not keep up, so its shards count as under-replicated; if this lasts, run `keelhaul doctor`")
		s.behind = true
		s.members.SetBehind(true)
		s.store.Doubt()
	case s.behind && !lagging && !unsure && s.store.CaughtUp() && (s.whole.Load() || s.indexesChecked()):
		s.behind = false
		s.members.SetBehind(false)
	}
}

func (s *supervisor) watchDisk() {
	stalled := s.disk.Stalled()
	switch was := s.stalled.Swap(stalled); {
	case stalled && !was:
		s.stallSince = time.Now()
		s.cfg.Env.Log.Error("the disk has stalled; this node gives up its shards until its reads and writes complete again")
	case stalled && time.Since(s.stallSince) >= stallLimit:
		s.disk.Fail(errors.New("the disk has been stalled for a minute; check the device, and start the node again"))
	case was && !stalled:
		s.cfg.Env.Log.Info("the disk works again", "stalled_for", time.Since(s.stallSince).Round(time.Second))
	}
}

// hosted reports whether sends would be served without a wait, as far as this
// node can tell: every shard has a willing host, and its own are fenced. While
// it is behind, which can last a minute, those may still be with whoever stood in for it.
func (s *supervisor) hosted(t *placement.Table) bool {
	lent := map[ident.Shard]bool{}
	if s.behind {
		for _, r := range s.store.Replicas() {
			lent[r.Shard] = r.Leader != 0 && r.Leader != s.self.ID
		}
	}
	for i := range t.Shards {
		shard := &t.Shards[i]
		host := placement.Host(shard, s.Willing)
		if host == 0 || host == s.self.ID && !lent[shard.ID] && !s.host.Hosts(shard.Range.Start) {
			return false
		}
	}
	return true
}

// leave hands the shards over, if there is anybody to take them. Sends that
// arrive meanwhile are passed on to the new hosts.
func (l *life) leave() {
	l.cfg.Env.Log.Info("stopping", "shards_to_hand_over", l.store.Leading())
	l.leaving.Store(true)
	l.members.SetWilling(false)
	haveTransferees := func() bool {
		return slices.ContainsFunc(l.members.View().Members(), func(m membership.Member) bool { return m.Willing })
	}
	for start := time.Now(); l.store.Leading() > 0 && haveTransferees() && time.Since(start) < handOverLimit; {
		time.Sleep(reviewBriskly)
	}
	for start := time.Now(); l.standsIn() && time.Since(start) < catchUpLimit; {
		time.Sleep(reviewBriskly)
	}
}

// standsIn reports whether this node shares a shard with a replica that is back but far
// behind. If it stopped, the shard might commit nothing until that one had caught up.
func (l *life) standsIn() bool {
	view := l.members.View()
	catchingUp := func(n ident.Node) bool { return view.Willing(n) && view.Behind(n) }
	return slices.ContainsFunc(l.store.Replicas(), func(r replication.Status) bool {
		return r.Trailed && slices.ContainsFunc(r.Voters(), catchingUp)
	})
}
