package directory

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/replication"
)

const (
	// movesPerNode is how many replicas may be on their way to one node.
	movesPerNode = 4

	// Every node syncs each version, so changes are gathered for a moment.
	roundGap = 50 * time.Millisecond
	// With nothing to wake it, the leader looks again this often while a grace
	// period may be running out, and otherwise seldom.
	watchfulRound = time.Second
	idleRound     = time.Minute

	// A newcomer raises the roster's majority before it can help to make one up. So
	// if one more could cost the majority, the last is given this long to turn up.
	admissionGap = 3 * time.Second
	// callBackTimeout leaves time to tell a newcomer why it is refused. A dial that
	// takes longer goes on, and serves its next request.
	callBackTimeout = callTimeout - time.Second
	// gossipLag is longer than gossip takes to give up on a disk that has gone.
	gossipLag = 15 * time.Second
	// silenceGap is longer than a newcomer takes to ask again. A node that was not called for longer may have been back.
	silenceGap = 2 * callTimeout

	// With fewer members than this, each is told of every version directly.
	nudgeAllBelow = 32
)

// A governor is the directory's leader: the only writer of the table. It works
// in rounds, each of which commits at most one version.
type governor struct {
	*Directory
	lead  *replication.Lead
	state *placement.Table // as the group has committed it

	wake         chan struct{}
	lastAdmitted time.Time
	cramps       cramps
	unreached    unreached
	capacities   atomic.Pointer[capacities]
	weighsRoom   atomic.Bool // the last plan did
	measureNow   chan struct{}
	repairWait   atomic.Pointer[api.RepairWait]
	leapFrom     atomic.Uint64 // a version at which a node was vouched for, or zero

	inbox    sync.Mutex
	reports  map[ident.Shard]placement.Report // the newest of each
	edits    []edit                           // at most maxCalls
	silences map[ident.Node]silence           // see callFellows
}

// A silence is a run of calls that a node has not answered.
type silence struct{ began, latest time.Time }

// An edit is a change that someone waits for.
type edit struct {
	ctx    context.Context
	change func(*placement.Table) (placement.Rows, error)
	done   chan error
}

func (d *Directory) govern(ctx context.Context, l *replication.Lead) {
	g := &governor{Directory: d, lead: l, wake: make(chan struct{}, 1), measureNow: make(chan struct{}, 1), unreached: unreached{}, reports: make(map[ident.Shard]placement.Report), silences: make(map[ident.Node]silence)}
	defer d.governor.CompareAndSwap(g, nil)
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { g.balanceHosting(ctx) })
	watching.Go(func() { g.settleRoster(ctx) })
	watching.Go(func() { g.watchCapacity(ctx) })
	for {
		err := g.load(ctx)
		if err == nil {
			d.governor.Store(g)
			err = g.run(ctx)
		}
		d.governor.CompareAndSwap(g, nil)
		if !pause(ctx, watchfulRound, nil, nil) {
			return
		}
		d.Env.Log.Warn("cannot act as the directory's leader", "error", err)
	}
}

var errSuperseded = errors.New("the directory has been recovered on another node")

func (g *governor) superseded(t *placement.Table) bool {
	return t.Directory.Epoch > g.lead.Descriptor().Epoch
}

// load reads the group's state. A group starts empty, at founding and after a
// forced recovery alike, and its first leader fills it from its own copy. At any
// other time no copy can be ahead of the group, from which all copies come.
func (g *governor) load(ctx context.Context) (err error) {
	if err := g.lead.Barrier(ctx); err != nil {
		return err
	}
	if g.state, err = replicated.read(g.Disk.DB); err != nil {
		g.Disk.Fail(err)
		return err
	}
	switch own := g.Table(); {
	case g.superseded(own):
		return errSuperseded
	case own.Version > versionOf(g.state):
		return g.commit(ctx, own)
	case g.lead.FollowsVouch():
		return g.commit(ctx, leap(g.state, g.Env.Now()))
	}
	return g.adopt(ctx, g.state)
}

func (g *governor) commit(ctx context.Context, next *placement.Table) error {
	for _, u := range inCommands(diff(versionOf(g.state), next)) {
		fitted, err := g.lead.Commit(ctx, codec.Encode(u))
		if err != nil {
			return err
		}
		if fitted != true { // an any, from Machine.Apply
			return errors.New("the table changed under its leader")
		}
	}
	g.state = next
	return g.adopt(ctx, next)
}

func (g *governor) run(ctx context.Context) error {
	began := time.Now()
	defer g.absences.credit(began)
	for !g.superseded(g.Table()) {
		changed := g.members.Changed()
		next := watchfulRound
		if g.members.InMajority() {
			if err := g.leapIfAsked(ctx); err != nil {
				return err
			}
			view := g.members.View()
			absent := g.absences.observe(g.state, view)
			g.absences.doubt(absent, time.Since(began), g.state.Directory.Quorate(view.Willing))
			if err := g.round(ctx, view, absent); err != nil {
				return err
			}
			if len(absent) == 0 && len(g.cramps) == 0 {
				next = idleRound
			}
		}
		if !pause(ctx, roundGap, nil, nil) || !pause(ctx, next, g.wake, changed) {
			return ctx.Err()
		}
	}
	return errSuperseded
}

// round folds what has come in, and then the planner's moves, into one version.
func (g *governor) round(ctx context.Context, view *membership.View, absent map[ident.Node]time.Duration) (err error) {
	g.inbox.Lock()
	reports, edits := g.reports, g.edits
	g.reports, g.edits = make(map[ident.Shard]placement.Report), nil
	g.inbox.Unlock()

	// An edit that is refused, or that changes nothing, is answered without a commit.
	// A leader that has been replaced would judge it by an old table.
	if len(edits) > 0 {
		if err := g.lead.Barrier(ctx); err != nil {
			return err // and their callers see the lead end
		}
	}

	// The draft keeps the old version until the end; its new rows bear the next.
	old, draft := g.state, g.state
	write := func(rows placement.Rows) {
		if !rows.Empty() {
			draft = draft.With(old.Version, rows.Stamped(old.Version+1))
		}
	}
	for _, e := range edits {
		if e.ctx.Err() != nil {
			continue
		}
		rows, refusal := e.change(draft)
		if refusal != nil {
			e.done <- refusal
			continue
		}
		write(rows)
		defer func() { e.done <- err }() // with the outcome of the commit
	}
	var reported placement.Rows
	for _, shard := range slices.Sorted(maps.Keys(reports)) {
		reported.Shards = append(reported.Shards, draft.AbsorbReported(reports[shard])...)
	}
	write(reported)
	write(refresh(draft, view, g.Baseline))
	write(g.firstHistory(draft))
	for _, m := range draft.Members {
		if _, timed := absent[m.ID]; !timed && !view.Willing(m.ID) {
			absent[m.ID] = 0 // admitted just now
		}
	}
	outlook := placement.Outlook{Absent: absent, Grace: g.RepairAfter, Moves: movesPerNode, Unreached: g.unreached.observe(reports)}
	outlook.Cramped, outlook.Stuck = g.cramps.observe(draft, view, g.RepairAfter)
	write(g.plan(draft, outlook))
	if draft == old {
		return nil
	}

	next := draft.With(old.Version+1, placement.Rows{})
	if err := next.Check(); err != nil {
		return err
	}
	if err := g.commit(ctx, next); err != nil {
		return err
	}
	g.announce(old, next)
	wake.Up(g.wake) // one step may have made room for another
	return nil
}

// refresh returns the rows that gossip shows to be out of date: members that have
// moved, and the cluster's version once every member speaks a newer one. A member that is
// away speaks the baseline, or it cannot come back.
//
// A cluster below the baseline goes straight past it. At the baseline itself nodes talk to programs of the
// last wire version, and a member that comes back late on one of those could misread what is written now.
func refresh(t *placement.Table, view *membership.View, baseline uint32) (rows placement.Rows) {
	spoken := ^uint32(0)
	for _, row := range t.Members {
		m, alive := view.Member(row.ID)
		spoken = min(spoken, cmp.Or(m.Version, baseline))
		// A new address waits until its disk has been checked. It could be a copy's, whose empty
		// successor would then pass for the node on a new disk, and have the good one retired.
		if now := describedBy(row, m); alive && now != row && (now.Addr == row.Addr || m.Willing) {
			rows.Members = append(rows.Members, now)
		}
	}
	if t.ClusterVersion < baseline {
		spoken = max(spoken, baseline+1)
	}
	if spoken > t.ClusterVersion {
		rows.Settings = new(t.Settings)
		rows.Settings.ClusterVersion = spoken
	}
	return rows
}

// announce logs what a version changed, and tells the nodes that it concerns.
func (g *governor) announce(old, next *placement.Table) {
	rows := next.Since(old.Version)
	for _, m := range rows.Members {
		g.Env.Log.Info("the roster changed", "name", m.Name, "id", m.ID, "state", m.State, "address", m.Addr, "version", next.Version)
	}
	g.logStandIns(old, next, rows.Shards)
	var concerned []ident.Node
	begun := 0
	for _, s := range rows.Shards {
		concerned = append(append(concerned, s.Replicas...), s.Target...)
		if was := old.Shard(s.ID); was != nil {
			concerned = append(concerned, was.Replicas...)
			if was.Target == nil && s.Target != nil {
				begun++
			}
		}
	}
	if begun > 0 {
		g.Env.Log.Info("moving replicas", "shards", begun, "version", next.Version)
	}
	if len(rows.Members) > 0 || rows.Schemas != nil || len(next.Members) < nudgeAllBelow {
		concerned = slices.Concat(concerned, memberIDs(next.Members), memberIDs(rows.Members))
	}
	slices.Sort(concerned)
	g.nudge(slices.Compact(concerned), next.Version)
}

func memberIDs(members []placement.Member) []ident.Node {
	return mapped(members, func(m placement.Member) ident.Node { return m.ID })
}

// serve handles the requests that only the leader can.
func (g *governor) serve(ctx context.Context, from ident.Node, request *pb.Request) error {
	switch r := request.Kind.(type) {
	case *pb.Request_Report:
		return g.receive(decodeReport(r.Report))
	case *pb.Request_Admit:
		m := decodeMember(r.Admit)
		m.ID = from
		former := holder(g.Table(), m.Name) // before the call, which shows that the newcomer ran later than this one was admitted
		calling, cancel := context.WithTimeout(ctx, callBackTimeout+g.Transport.Slack())
		defer cancel()
		if err := g.callBack(calling, m); err != nil {
			return err
		}
		present := g.members.View().Alive
		if former != m.ID {
			present = g.callFellows(calling, former)
		}
		return g.changeRoster(ctx, func(t *placement.Table) (placement.Rows, error) { return g.admit(t, m, former, present) })
	case *pb.Request_SetState:
		present := g.members.View().Alive
		var reports map[ident.Shard]placement.Report
		if placement.State(r.SetState.GetState()) == placement.Retired {
			calling, cancel := context.WithTimeout(ctx, callBackTimeout+g.Transport.Slack())
			defer cancel()
			var asking sync.WaitGroup
			asking.Go(func() { reports = g.askReplicas(calling) })
			present = g.callFellows(calling, holder(g.Table(), r.SetState.GetName()))
			asking.Wait()
		}
		return g.changeRoster(ctx, func(t *placement.Table) (placement.Rows, error) {
			return g.setState(withReports(t, reports), r.SetState, present)
		})
	case *pb.Request_Amend:
		return g.submit(ctx, func(t *placement.Table) (placement.Rows, error) { return amend(t, r.Amend) })
	case *pb.Request_SwapSchemas:
		return g.submit(ctx, func(t *placement.Table) (placement.Rows, error) { return swapSchemas(t, r.SwapSchemas) })
	case *pb.Request_DisksNeverRestored:
		return g.submit(ctx, func(t *placement.Table) (placement.Rows, error) {
			return setDisksNeverRestored(t, r.DisksNeverRestored)
		})
	case *pb.Request_ReleaseCalls:
		return g.submit(ctx, func(t *placement.Table) (placement.Rows, error) { return g.releaseCalls(t, r.ReleaseCalls) })
	case *pb.Request_FinishRestore, *pb.Request_FinishUnheld:
		return g.submit(ctx, func(t *placement.Table) (placement.Rows, error) {
			return g.finishRestore(t, request.GetFinishUnheld())
		})
	case *pb.Request_LeapFrom: // the caller repeats it until it sees the result
		g.leapFrom.Store(r.LeapFrom)
		wake.Up(g.wake)
		return nil
	}
	return api.Errorf(api.CodeInvalid, "the directory does not know this request; is the caller of a newer version?")
}

// conflictIf gives a refusal by package placement its code.
func conflictIf(rows placement.Rows, err error) (placement.Rows, error) {
	if err != nil {
		return rows, api.Errorf(api.CodeConflict, "%v", err)
	}
	return rows, nil
}

// receive does not wait for the commit: a shard's leader repeats its report
// until it sees it in the table.
func (g *governor) receive(r placement.Report) error {
	// A recovered table numbers up to 2*Slices, and an earlier release that leads the directory counts on from there.
	if r.Shard > 4*ident.Slices {
		return api.Errorf(api.CodeInvalid, "there is no shard %d", r.Shard)
	}
	g.inbox.Lock()
	defer g.inbox.Unlock()
	if r.Generation >= g.reports[r.Shard].Generation {
		g.reports[r.Shard] = r
	}
	wake.Up(g.wake)
	return nil
}

// submit has the next round make a change, and waits for its commit.
func (g *governor) submit(ctx context.Context, change func(*placement.Table) (placement.Rows, error)) error {
	e := edit{ctx, change, make(chan error, 1)}
	g.inbox.Lock()
	g.edits = append(slices.DeleteFunc(g.edits, func(e edit) bool { return e.ctx.Err() != nil }), e)
	g.inbox.Unlock()
	wake.Up(g.wake)
	select {
	case err := <-e.done:
		return err
	case <-g.lead.Done():
		return errors.New("the directory's leader stepped down")
	case <-ctx.Done():
		return ctx.Err()
	}
}

// callBack makes sure that a newcomer answers at the address that it advertises. One that
// can only call out would count as dead, and a few such seats cost the roster its majority.
func (g *governor) callBack(ctx context.Context, m placement.Member) error {
	const advice = "check its --advertise, and that the other nodes can reach that port and the next"
	if !g.members.View().Alive(m.ID) { // as is usual for a moment, so the code is one that passes
		return api.Errorf(api.CodeOverloaded, "gossip does not show %s alive at %s yet; if this lasts, %s", m.Name, m.Addr, advice)
	}
	if _, err := g.call(ctx, m.ID, &pb.Request{Kind: &pb.Request_Pull{Pull: math.MaxUint64}}); err != nil {
		return api.Errorf(api.CodeConflict, "%s cannot call %s back at %s: %s", g.Self.Name, m.Name, m.Addr, advice)
	}
	// An address that works from one other node alone is likelier wrong than behind a cut link. A new disk adds no seat.
	if g.Table().Named(m.Name) == nil && g.Transport.ReliantFor(m.ID) {
		return api.Errorf(api.CodeOverloaded, "only one node can call %s at %s so far; if this lasts, %s", m.Name, m.Addr, advice)
	}
	return nil
}

// callFellows tells which nodes are present, before a disk is retired. It calls those that share a group with that disk,
// and all if they are few, or many are dead. Gossip is slow to give up on a disk, and whatever took this one away may have just taken theirs.
func (g *governor) callFellows(ctx context.Context, disk ident.Node) (isPresent func(ident.Node) bool) {
	t, view, present := g.Table(), g.members.View(), map[ident.Node]bool{g.Self.ID: true}
	if !t.Seated(disk) {
		return view.Alive
	}
	var fellows []ident.Node
	for s := range t.Groups {
		if slices.Contains(s.Replicas, disk) {
			fellows = append(fellows, s.Replicas...)
		}
	}
	if len(t.Members) < nudgeAllBelow || thinRoster(t, view) {
		fellows = memberIDs(t.Members)
	}
	slices.Sort(fellows)
	fellows = slices.DeleteFunc(slices.Compact(fellows), func(n ident.Node) bool { return n == disk || present[n] || !view.Alive(n) })
	asked := time.Now()
	outcomes := g.callAll(ctx, fellows, &pb.Request{Kind: &pb.Request_Pull{Pull: math.MaxUint64}})

	g.inbox.Lock()
	defer g.inbox.Unlock()
	now := time.Now()
	maps.DeleteFunc(g.silences, func(_ ident.Node, s silence) bool { return asked.Sub(s.latest) > silenceGap+2*g.Transport.Slack() })
	for i, n := range fellows {
		if outcomes[i].err == nil {
			delete(g.silences, n)
			present[n] = true
			continue
		}
		began := cmp.Or(g.silences[n].began, now)
		g.silences[n] = silence{began, now}
		present[n] = now.Sub(began) >= gossipLag // it runs, then, and only the way from here is cut
	}
	return func(n ident.Node) bool {
		answered, called := present[n]
		return answered || !called && view.Alive(n)
	}
}

// holder is the disk that has a seat under that name, or zero.
func holder(t *placement.Table, name string) ident.Node {
	if m := t.Named(name); m != nil {
		return m.ID
	}
	return 0
}

// wasReplaced reports whether a newcomer is a machine that has lost its name to another, and has come back with its old disk.
func wasReplaced(t *placement.Table, view *membership.View, m placement.Member, holder *placement.Member) bool {
	seen, _ := view.Member(m.ID)
	ranThere := func(r placement.Member) bool { return r.Name == m.Name && r.Addr == m.Addr }
	return seen.SetAside && holder.Addr != m.Addr && slices.ContainsFunc(t.Retired, ranThere)
}

func (g *governor) admit(t *placement.Table, m placement.Member, former ident.Node, present func(ident.Node) bool) (placement.Rows, error) {
	view := g.members.View()
	rows, err := conflictIf(t.Admit(m, view.Alive))
	if err != nil || rows.Empty() {
		return rows, err
	}
	// The newcomer has checked this too, but the version may have risen since.
	if seen, alive := view.Member(m.ID); alive && seen.Version < t.ClusterVersion {
		return conflictIf(placement.Rows{}, t.CheckVersion(seen.Version))
	}
	if old := t.Named(m.Name); old != nil {
		if old.ID != former { // the newcomer may have died while its request waited, and this be its successor
			return placement.Rows{}, api.Errorf(api.CodeOverloaded, "another disk has just been admitted as %s", m.Name)
		}
		// Two processes cannot share an IP address and port, but a host name may stand for two machines in turn.
		if view.Alive(old.ID) && membership.IsHostName(old.Addr) {
			return placement.Rows{}, api.Errorf(api.CodeConflict, "a node named %q seems still to run, at an address that %s has stood for: stop it first, or choose another --name", m.Name, old.Addr)
		}
		if wasReplaced(t, view, m, old) && g.absences.observe(t, view)[old.ID] < g.RepairAfter {
			return placement.Rows{}, api.Errorf(api.CodeConflict, "this machine was replaced by the %s at %s, which may only be restarting: "+
				"stop this node, or if that one is gone for good, wait for --repair-after", m.Name, old.Addr)
		}
		if err := checkSpare(t, view, old, func(n ident.Node) bool { return view.Alive(n) && present(n) }); err != nil {
			return placement.Rows{}, err
		}
		return rows, nil
	}
	working := len(slices.DeleteFunc(memberIDs(t.Members), func(n ident.Node) bool { return !view.Willing(n) }))
	if 2*working <= len(t.Members)+1 && time.Since(g.lastAdmitted) < admissionGap {
		return placement.Rows{}, api.Errorf(api.CodeOverloaded, "nodes are admitted a few at a time")
	}
	return rows, nil
}
