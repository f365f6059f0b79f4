package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/cluster/directory"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/gateway"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/transport"
	"github.com/keelhaul/keelhaul/internal/values"
)

// A cluster below [journal.Baseline] cannot work beside this release, nor open a folder that it has converted. So a node that
// finds such a folder writes nothing to it until the cluster has plainly gone over: most of the roster
// runs this release, or some peer has converted. A rolling deploy by mistake thus stops at its first node,
// and can be rolled back. Only that way back is at stake: Raft keeps the data safe whoever converts when.

const (
	// A peer is called at the first interval, or in a large cluster at the second for each member.
	rollCallEvery, rollCallEach = 200 * time.Millisecond, 10 * time.Millisecond
	// rollCallSlack is how long an answer counts beyond that, so that those of different deploys do not add up.
	rollCallSlack = 4 * time.Second
	// followLimit bounds the wait for the peers that convert because a recovery has had this node do so.
	followLimit = 30 * time.Second
)

// upgradeFolder converts a data folder of an earlier release once it may, unless ctx ends first.
// If that is for a recovery, it returns the peers that are about to follow.
func upgradeFolder(ctx context.Context, cfg Config, front *gateway.Front) (followers []ident.Node, err error) {
	folder, err := disk.OpenEarlier(cfg.Env, cfg.Data)
	if folder == nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, folder.Close()) }()
	r := &rollCall{name: cfg.Name, heard: map[ident.Node]sighting{}, news: make(chan struct{}, 1)}
	if err := folder.Read(cfg.Name, r.readRoster); err != nil {
		return nil, err
	}
	if !folder.SameFormat() {
		if err := readsOldValues(cfg); err != nil {
			return nil, err
		}
	} else if r.roster == nil || r.version >= journal.Baseline { // without a table it has to join, which checks this too
		folder.Keep()
		return nil, nil
	}
	if cfg.ClusterVersion <= journal.Baseline {
		return nil, fmt.Errorf("--cluster-version cannot keep the way back open for a cluster below version %d: "+
			"take a backup, and start without the flag (docs/upgrading.md)", journal.Baseline)
	}
	if folder.Cluster() != 0 && !folder.Alone() && len(r.roster) != 1 {
		front.Hold(r)
		defer front.Hold(nil)
		if err := r.await(ctx, cfg, folder.Cluster()); err != nil || ctx.Err() != nil {
			return nil, err
		}
	}
	return r.followers, folder.Convert()
}

// rollsOn reports whether nodes of the last release may be members of a table's cluster. They may not once it has
// passed the baseline. Nor may they below it, where nothing tells them from those of the release before.
func rollsOn(t *placement.Table) bool { return t == nil || t.ClusterVersion == journal.Baseline }

// readsOldValues stops a program whose old values would all wait, while the earlier release can still take over again.
func readsOldValues(cfg Config) error {
	var places []app.Place
	for _, t := range cfg.Types {
		places = append(places, t.Places...)
	}
	for _, s := range cfg.Services {
		places = append(places, s.Places...)
	}
	const left = "the data folder is an earlier release's, and has been left as it was: %w"
	var all values.Unstated
	for _, p := range places {
		switch unstated, ok := p.NoOldValues.(values.Unstated); {
		case p.NoOldValues == nil || strings.HasPrefix(p.Name, "reply"): // a reply is read at a sequel's place
		case ok:
			all = append(all, unstated...)
		default:
			return fmt.Errorf(left, p.NoOldValues)
		}
	}
	if all == nil {
		return nil
	}
	return fmt.Errorf(left, all)
}

// A rollCall finds out which release the members run.
type rollCall struct {
	name    string
	self    ident.Node
	roster  []placement.Member // empty if no store can be read
	version uint32             // the cluster's, in that store
	news    chan struct{}

	mu         sync.Mutex
	began      time.Time
	heard      map[ident.Node]sighting
	recovering bool
	followers  []ident.Node
}

type sighting struct {
	stage transport.Stage
	at    time.Time
}

func (r *rollCall) readRoster(store *disk.Remains) (bool, error) {
	table, err := directory.ReadTable(store)
	if table != nil {
		r.self, r.roster, r.version = store.Node, table.Members, table.ClusterVersion
	}
	return table != nil, err
}

func (r *rollCall) interval() time.Duration {
	return max(rollCallEvery, time.Duration(len(r.roster))*rollCallEach)
}

// await calls the roll until the folder may be converted, or ctx ends.
func (r *rollCall) await(ctx context.Context, cfg Config, cluster ident.Cluster) error {
	roster, saved := new(rosterHosts), &placement.Table{Members: r.roster}
	roster.follow(func() *placement.Table { return saved })
	e := cfg.peerEnv(roster)
	e.Metrics = prometheus.NewRegistry() // the node's life registers its own
	t, err := transport.New(transport.Config{
		Env: e, Listen: cfg.transportListen(), Self: cmp.Or(r.self, ident.Node(e.Rand.Uint64()|1)), Waiting: r.hear,
		Cluster: func() ident.Cluster { return cluster },
		Resolve: func(ident.Node) (string, bool) { return "", false },
	})
	if err != nil {
		return fmt.Errorf("--listen %s needs the next port as well: %w", cfg.Listen, err)
	}
	r.mu.Lock()
	r.began = time.Now()
	r.mu.Unlock()
	t.Start()
	defer t.Close()

	var calling sync.WaitGroup
	defer calling.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	addrs := slices.Clone(cfg.Join) // a member may have moved since the roster was saved
	for _, m := range r.roster {
		addrs = append(addrs, m.Addr)
	}
	for _, addr := range slices.Compact(slices.Sorted(slices.Values(addrs))) {
		calling.Go(func() {
			for pause := e.Jitter(r.interval()); wake.After(ctx, pause); pause = r.interval() {
				found, _ := membership.Resolve(ctx, e, addr) // a node that is down may have no address
				var each sync.WaitGroup
				for _, at := range found {
					each.Go(func() { r.hear(t.CallRoll(ctx, membership.TransportAddr(at.String()))) })
				}
				each.Wait()
			}
		})
	}

	review := time.NewTicker(time.Second)
	defer review.Stop()
	for told := ""; !r.mayConvert(); {
		select {
		case <-r.news:
		case <-review.C:
			if why := r.Why().Detail; why != told {
				e.Log.Warn(why)
				told = why
			}
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

func (r *rollCall) hear(peer ident.Node, stage transport.Stage) {
	if stage == transport.Unknown || peer == r.self {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heard[peer] = sighting{stage, time.Now()}
	wake.Up(r.news)
}

// at lists the peers that were lately at a stage. The caller holds mu.
func (r *rollCall) at(stage transport.Stage) (peers []ident.Node) {
	for peer, s := range r.heard {
		if time.Since(s.at) > r.interval()+rollCallSlack {
			delete(r.heard, peer)
		} else if s.stage == stage {
			peers = append(peers, peer)
		}
	}
	return peers
}

// members names those of the roster that are among some nodes.
func (r *rollCall) members(nodes []ident.Node) (names []string) {
	for _, m := range r.roster {
		if slices.Contains(nodes, m.ID) {
			names = append(names, m.Name)
		}
	}
	return names
}

func (r *rollCall) mayConvert() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	waiting := r.at(transport.Waiting)
	switch {
	case len(r.at(transport.Converted)) > 0, len(r.members(append(waiting, r.self))) > len(r.roster)/2:
		return true
	case r.recovering:
		r.followers = waiting
	}
	return r.recovering
}

// Why makes it a [gateway.Hold].
func (r *rollCall) Why() *api.Error {
	r.mu.Lock()
	defer r.mu.Unlock()
	count := "no roster can be read from it, so it waits for a peer that has upgraded its own"
	if len(r.roster) > 0 {
		count = fmt.Sprintf("it upgrades that once %d of the %d nodes run this release, and it knows of %d",
			len(r.roster)/2+1, len(r.roster), len(r.members(append(r.at(transport.Waiting), r.self))))
	}
	advice := "Start this release on all nodes, or run `keelhaul recover` if the others are lost for good"
	if old := r.members(r.at(transport.Earlier)); len(old) > 0 {
		advice = fmt.Sprintf("The earlier release still runs on %s, and the two cannot work side by side in a cluster below version %d: "+
			"stop all nodes, and start this release on each", few(old), journal.Baseline)
	}
	return api.Errorf(api.CodeUnavailable, "node %s is not ready: its data folder is from an earlier release of Keelhaul, and %s. %s. "+
		"Until then nothing has changed, and the earlier release still opens the folder (docs/upgrading.md)", r.name, count, advice)
}

// Recover does without a majority, unless the cluster may still be working on the earlier release.
func (r *rollCall) Recover() *api.Error {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch old := r.at(transport.Earlier); {
	case len(old) > 0:
		return api.Errorf(api.CodeConflict, "%d of the nodes still run an earlier release of Keelhaul; start one release on all that are left, and then recover", len(old))
	case r.began.IsZero() || time.Since(r.began) < r.interval()+rollCallSlack:
		return api.Errorf(api.CodeUnavailable, "node %s is still finding out which release its peers run; try again", r.name)
	}
	r.recovering = true
	wake.Up(r.news)
	return api.Errorf(api.CodeUnavailable, "node %s is upgrading its data folder for the recovery; try again", r.name)
}

func few(names []string) string {
	if len(names) > maxNamed {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNamed], ", "), len(names)-maxNamed)
	}
	return strings.Join(names, ", ")
}

// awaitFollowers keeps a recovery from taking them for lost while they open their disks.
func (l *life) awaitFollowers(ctx context.Context, followers []ident.Node) {
	ctx, cancel := context.WithTimeout(ctx, followLimit)
	defer cancel()
	missing := func(n ident.Node) bool { return !l.members.View().Alive(n) }
	for slices.ContainsFunc(followers, missing) && wake.After(ctx, reviewEvery) {
	}
}
