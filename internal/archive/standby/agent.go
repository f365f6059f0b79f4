// Package standby keeps a cluster at the newest cut of another's archive, and makes it that one's successor.
//
// A standby is a restore that does not finish. Its shards have no hosts, so it takes no turn, fires no timer and
// makes no call. The two clusters never talk.
//
//   - Every node watches the archive for the cut to aim at (watcher.go).
//   - Each shard's leader proposes a base and then the archived entries, one for one, and the ordinary machine applies
//     them on every replica. The machine stops at the cut (follower.go, and package journal's standby.go).
//   - A promotion has every shard check that it can reach the cut (check.go), and then writes a seal as the archive's
//     next record (promotion.go). All that follows needs no operator.
//   - The directory's leader copies the primary's settings and splits. Once every shard has reached the
//     sealed cut, and the primary has stopped, it ends the restore (coordinator.go).
//
// Whatever a shard has, it can reach any cut by loading that cut's base. That is the one answer to a new generation,
// to a log that was pruned or damaged, and to a seal that names an earlier cut.
package standby

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// Config is what an [Agent] needs.
type Config struct {
	Env       env.Env
	Self      ident.Node
	Name      string
	Transport *transport.Transport
	// OpenStore is [objects.Open], but for simulations.
	OpenStore func(place string) (objects.Store, error)

	Table   func() *placement.Table
	Changed func() <-chan struct{} // closed at the table's next change
	// Mirror brings the table in line with the primary's, and may end the standing by.
	Mirror func(context.Context, api.Mirror) error
	Alive  func(ident.Node) bool
	// Now is the time of day that most nodes agree with.
	Now func() time.Time
	// Room fails if a shard's disks cannot take those bytes now.
	Room func(ident.Shard, []byte) error
	// Judge fails if a cluster with that record of schemas would refuse this node's program.
	Judge func(schemas string) error
}

// Agent is one node's part in a standby. It does nothing in any other cluster.
type Agent struct {
	cfg     Config
	watcher *watcher
	sight   *sight
	loading chan struct{} // bounds the parts of bases that are in memory

	coordinators atomic.Int32
	erasures     erasureSearch

	mu        sync.Mutex
	followers map[*follower]bool
}

// partsAtOnce lets one part be fetched while another is replicated.
const partsAtOnce = 2

// New registers with the transport, and for metrics.
func New(c Config) *Agent {
	a := &Agent{
		cfg: c, watcher: newWatcher(c), loading: make(chan struct{}, partsAtOnce), followers: map[*follower]bool{},
	}
	a.sight = &sight{Config: c, watcher: a.watcher, ask: a.ask}
	c.Transport.HandleCall(transport.KindStandby, func(_ ident.Node, payload []byte, reply func([]byte)) {
		var q question
		_ = json.Unmarshal(payload, &q)          // a node of cluster version 13 sends none
		encoded, _ := json.Marshal(a.account(q)) // plain structs
		reply(encoded)
	})
	promauto.With(c.Env.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "keelhaul_standby_lag_seconds",
		Help: "How late the oldest cut is among the shards that the node leads. It is 0 only if this is no standby.",
	}, func() float64 {
		if r := a.Report(); r != nil {
			return float64(max(r.LagMs, 1)) / 1000
		}
		return 0
	})
	return a
}

// Run watches the archive while the cluster stands by, and returns by the end of ctx.
func (a *Agent) Run(ctx context.Context) {
	for changed := a.cfg.Changed(); a.cfg.Table() == nil; changed = a.cfg.Changed() {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
	var both sync.WaitGroup
	both.Go(func() { a.whileStandingBy(ctx, a.sight.run) })
	a.whileStandingBy(ctx, a.watcher.run)
	both.Wait()
}

// Blind reports whether the node is in a standby, and cannot read the archive although its peers can.
func (a *Agent) Blind() bool { return a.sight.blind.Load() }

// Lead does what the leader of a group owes a standby. It returns once the lead or the standing by is over.
func (a *Agent) Lead(l *replication.Lead) {
	if l.Descriptor().Shard == ident.Directory {
		c := &coordinator{Config: a.cfg, watcher: a.watcher, survey: a.survey}
		a.coordinators.Add(1)
		defer a.coordinators.Add(-1)
		a.whileStandingBy(l.Context(), c.run)
		return
	}
	a.whileStandingBy(l.Context(), func(ctx context.Context) {
		f := newFollower(a.cfg, l, a.watcher, a.loading)
		a.mu.Lock()
		a.followers[f] = true
		a.mu.Unlock()
		f.run(ctx)
		a.mu.Lock()
		delete(a.followers, f)
		a.mu.Unlock()
	})
}

// whileStandingBy gives work a context that also ends with the promotion.
func (a *Agent) whileStandingBy(ctx context.Context, work func(context.Context)) {
	if !a.cfg.Table().StandsBy() {
		return
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	go func() {
		defer end()
		for changed := a.cfg.Changed(); a.cfg.Table().StandsBy(); changed = a.cfg.Changed() {
			select {
			case <-changed:
			case <-ctx.Done():
				return
			}
		}
	}()
	work(ctx)
}

// question is what one node asks another. It travels as JSON.
type question struct {
	// Cut, unless zero, is the record of one that a promotion is about to seal: see [inquiry].
	Cut uint64
}

// account is how one node stands. It travels as JSON.
type account struct {
	Shards []standing
	// Trouble is with the archive. Unfit says why the node could not host the cut that it aims at.
	Trouble, Unfit string
	// Reads says that it has just read the archive, and found the record Newest.
	Reads       bool
	Newest      uint64
	Coordinates bool
}

func (a *Agent) account(q question) (own account) {
	a.mu.Lock()
	followers := slices.Collect(maps.Keys(a.followers))
	a.mu.Unlock()
	for _, f := range followers {
		own.Shards = append(own.Shards, f.standing(q))
	}
	slices.SortFunc(own.Shards, byStart)
	view, _ := a.watcher.look()
	own.Trouble, own.Coordinates = view.trouble, a.coordinators.Load() > 0
	if view.newest != nil && a.watcher.reads() {
		own.Reads, own.Newest = true, view.newest.Number
	}
	if view.aim != nil {
		own.Unfit = view.aim.unfit
	}
	return own
}

// surveyTimeout bounds the wait for a node that is alive by gossip, and does not answer.
const surveyTimeout = time.Second

// survey asks every living node how it stands.
func (a *Agent) survey(ctx context.Context, q question) (s survey) {
	members := a.cfg.Table().Members
	for i, account := range a.ask(ctx, members, q) {
		s.add(members[i].Name, account)
	}
	return s
}

// ask has an empty account for each member that does not answer.
func (a *Agent) ask(ctx context.Context, members []placement.Member, q question) []account {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout+a.cfg.Transport.Slack())
	defer cancel()
	payload, _ := json.Marshal(q) // a plain struct
	accounts := make([]account, len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		if m.ID == a.cfg.Self {
			accounts[i] = a.account(q)
		} else if a.cfg.Alive(m.ID) {
			asking.Go(func() {
				if answer, err := a.cfg.Transport.Call(ctx, m.ID, transport.KindStandby, payload); err == nil {
					_ = json.Unmarshal(answer, &accounts[i]) // without it, its shards count as having no leader
				}
			})
		}
	}
	asking.Wait()
	return accounts
}

// Report is nil unless the cluster stands by.
func (a *Agent) Report() *api.StandbyReport {
	t := a.cfg.Table()
	if t == nil || !t.StandsBy() {
		return nil
	}
	own, now := a.account(question{}), a.cfg.Now().UnixMilli()
	view, _ := a.watcher.look()
	allowed := t.Standby.DelayMs
	if view.newest != nil {
		allowed += view.newest.Schedule.CutEveryMs
	}
	var s survey
	s.add(a.cfg.Name, own)
	r := &api.StandbyReport{Place: t.Standby.Place, Troubles: s.troubles()}
	if view.newest != nil && !view.newest.Followed {
		r.Troubles = append(r.Troubles, notAgreed)
	}
	for _, shard := range own.Shards {
		if shard.CutMs == 0 {
			r.Loading++
			r.LagMs = max(r.LagMs, now-shard.LedSinceMs)
		} else {
			r.LagMs = max(r.LagMs, now-shard.CutMs-allowed)
		}
	}
	return r
}

// Status asks all nodes. Its errors are [*api.Error].
func (a *Agent) Status(ctx context.Context) (api.StandbyStatus, error) {
	t, err := a.standbyTable()
	if err != nil {
		return api.StandbyStatus{}, err
	}
	status := api.StandbyStatus{Standby: t.Standby, State: api.StandbyPromoted, Shards: len(t.Shards)}
	status.Edges, status.ClusterVersion = nil, t.ClusterVersion
	if !t.StandsBy() {
		return status, nil
	}
	s := a.survey(ctx, question{})
	status.State, status.Troubles = api.StandbyFollowing, s.troubles()
	status.Loading, status.AppliedMs = s.progress()
	if err := s.leaderless(); err != nil {
		status.Troubles = append(status.Troubles, err.Error())
	}
	view, _ := a.watcher.look()
	if view.newest == nil {
		return status, nil
	}
	status.NewestCut, status.WrittenMs = timesOf(view.newest.Cut), view.newest.Time.UnixMilli()
	switch seal := view.newest.Seal; {
	case !view.newest.Followed:
		status.State = api.StandbyAsking
	case seal == nil:
	case seal.Successor == t.Cluster:
		status.State, status.Sealed = api.StandbyPromoting, timesOf(seal.Cut)
		if !view.primaryStopped {
			left := max(archive.LeaseOutlasted-time.Since(view.writtenBy), 0).Round(time.Second)
			status.Troubles = append(status.Troubles, fmt.Sprintf("the primary may work for up to %v more; if you "+
				"have stopped all of its nodes, repeat the promotion with --primary-is-down", left))
		}
	default:
		status.State = api.StandbySuperseded
	}
	return status, nil
}

func (a *Agent) standbyTable() (*placement.Table, error) {
	t := a.cfg.Table()
	if t == nil || t.Standby.Place == "" {
		const advice = "give the --url of one of the standby's nodes, or found one with `keelhaul standby`"
		return nil, api.Errorf(api.CodeConflict, "this node is in no standby; %s", advice)
	}
	return t, nil
}

func describeShard(r ident.Range) string {
	return fmt.Sprintf("the shard of slices %d to %d", r.Start, r.End-1)
}
