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

// A controller is the directory's leader: the only writer of the table. It works
// in rounds, each of which commits at most one version.
type controller struct {
	*Directory
	lead  *replication.Lead
	state *placement.Table // as the group has committed it

	wake         chan struct{}
	lastAdmitted time.Time
	lowDisks     lowDisks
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

func (d *Directory) runController(ctx context.Context, l *replication.Lead) {
	c := &controller{Directory: d, lead: l, wake: make(chan struct{}, 1), measureNow: make(chan struct{}, 1), unreached: unreached{}, reports: make(map[ident.Shard]placement.Report), silences: make(map[ident.Node]silence)}
	defer d.controller.CompareAndSwap(c, nil)
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { c.balanceHosting(ctx) })
	watching.Go(func() { c.settleRoster(ctx) })
	watching.Go(func() { c.watchCapacity(ctx) })
	for {
		err := c.load(ctx)
		if err == nil {
			d.controller.Store(c)
			err = c.run(ctx)
		}
		d.controller.CompareAndSwap(c, nil)
		if !pause(ctx, watchfulRound, nil, nil) {
			return
		}
		d.Env.Log.Warn("cannot act as the directory's leader", "error", err)
	}
}

var errSuperseded = errors.New("the directory has been recovered on another node")

func (c *controller) superseded(t *placement.Table) bool {
	return t.Directory.Epoch > c.lead.Descriptor().Epoch
}

// load reads the group's state. A group starts empty, at founding and after a
// forced recovery alike, and its first leader fills it from its own copy. At any
// other time no copy can be ahead of the group, from which all copies come.
func (c *controller) load(ctx context.Context) (err error) {
	if err := c.lead.Barrier(ctx); err != nil {
		return err
	}
	if c.state, err = replicated.read(c.Disk.DB); err != nil {
		c.Disk.Fail(err)
		return err
	}
	switch own := c.Table(); {
	case c.superseded(own):
		return errSuperseded
	case own.Version > versionOf(c.state):
		return c.commit(ctx, own)
	case c.lead.FollowsVouch():
		return c.commit(ctx, leap(c.state, c.Env.Now()))
	}
	return c.adopt(ctx, c.state)
}

func (c *controller) commit(ctx context.Context, next *placement.Table) error {
	for _, u := range inCommands(diff(versionOf(c.state), next)) {
		fitted, err := c.lead.Commit(ctx, codec.Encode(u))
		if err != nil {
			return err
		}
		if fitted != true { // an any, from Machine.Apply
			return errors.New("the table changed under its leader")
		}
	}
	c.state = next
	return c.adopt(ctx, next)
}

func (c *controller) run(ctx context.Context) error {
	began := time.Now()
	defer c.absences.credit(began)
	for !c.superseded(c.Table()) {
		changed := c.members.Changed()
		next := watchfulRound
		if c.members.InMajority() {
			if err := c.leapIfAsked(ctx); err != nil {
				return err
			}
			view := c.members.View()
			absent := c.absences.observe(c.state, view)
			c.absences.doubt(absent, time.Since(began), c.state.Directory.Quorate(view.Willing))
			if err := c.round(ctx, view, absent); err != nil {
				return err
			}
			if len(absent) == 0 && len(c.lowDisks) == 0 {
				next = idleRound
			}
		}
		if !pause(ctx, roundGap, nil, nil) || !pause(ctx, next, c.wake, changed) {
			return ctx.Err()
		}
	}
	return errSuperseded
}

// round folds what has come in, and then the planner's moves, into one version.
func (c *controller) round(ctx context.Context, view *membership.View, absent map[ident.Node]time.Duration) (err error) {
	c.inbox.Lock()
	reports, edits := c.reports, c.edits
	c.reports, c.edits = make(map[ident.Shard]placement.Report), nil
	c.inbox.Unlock()

	// An edit that is refused, or that changes nothing, is answered without a commit.
	// A leader that has been replaced would judge it by an old table.
	if len(edits) > 0 {
		if err := c.lead.Barrier(ctx); err != nil {
			return err // and their callers see the lead end
		}
	}

	// The draft keeps the old version until the end; its new rows bear the next.
	old, draft := c.state, c.state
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
	write(refresh(draft, view, c.Baseline))
	write(c.firstHistory(draft))
	for _, m := range draft.Members {
		if _, timed := absent[m.ID]; !timed && !view.Willing(m.ID) {
			absent[m.ID] = 0 // admitted just now
		}
	}
	outlook := placement.Outlook{Absent: absent, Grace: c.RepairAfter, Moves: movesPerNode, Unreached: c.unreached.observe(reports)}
	outlook.LowDisk, outlook.Stuck = c.lowDisks.observe(draft, view, c.RepairAfter)
	write(c.plan(draft, outlook))
	if draft == old {
		return nil
	}

	next := draft.With(old.Version+1, placement.Rows{})
	if err := next.Check(); err != nil {
		return err
	}
	if err := c.commit(ctx, next); err != nil {
		return err
	}
	c.announce(old, next)
	wake.Up(c.wake) // one step may have made room for another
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
func (c *controller) announce(old, next *placement.Table) {
	rows := next.Since(old.Version)
	for _, m := range rows.Members {
		c.Env.Log.Info("the roster changed", "name", m.Name, "id", m.ID, "state", m.State, "address", m.Addr, "version", next.Version)
	}
	c.logStandIns(old, next, rows.Shards)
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
		c.Env.Log.Info("moving replicas", "shards", begun, "version", next.Version)
	}
	if len(rows.Members) > 0 || rows.Schemas != nil || len(next.Members) < nudgeAllBelow {
		concerned = slices.Concat(concerned, memberIDs(next.Members), memberIDs(rows.Members))
	}
	slices.Sort(concerned)
	c.nudge(slices.Compact(concerned), next.Version)
}

func memberIDs(members []placement.Member) []ident.Node {
	return mapped(members, func(m placement.Member) ident.Node { return m.ID })
}

// serve handles the requests that only the leader can.
func (c *controller) serve(ctx context.Context, from ident.Node, request *pb.Request) error {
	if c.Table().StandsBy() && !takenByStandby(request) {
		return RefusedByStandby()
	}
	switch r := request.Kind.(type) {
	case *pb.Request_Report:
		return c.receive(decodeReport(r.Report))
	case *pb.Request_Admit:
		m := decodeMember(r.Admit)
		m.ID = from
		former := holder(c.Table(), m.Name) // before the call, which shows that the newcomer ran later than this one was admitted
		calling, cancel := context.WithTimeout(ctx, callBackTimeout+c.Transport.Slack())
		defer cancel()
		if err := c.callBack(calling, m); err != nil {
			return err
		}
		present := c.members.View().Alive
		if former != m.ID {
			present = c.callFellows(calling, former)
		}
		return c.changeRoster(ctx, func(t *placement.Table) (placement.Rows, error) { return c.admit(t, m, former, present) })
	case *pb.Request_SetState:
		present := c.members.View().Alive
		var reports map[ident.Shard]placement.Report
		if placement.State(r.SetState.GetState()) == placement.Retired {
			calling, cancel := context.WithTimeout(ctx, callBackTimeout+c.Transport.Slack())
			defer cancel()
			var asking sync.WaitGroup
			asking.Go(func() { reports = c.askReplicas(calling) })
			present = c.callFellows(calling, holder(c.Table(), r.SetState.GetName()))
			asking.Wait()
		}
		return c.changeRoster(ctx, func(t *placement.Table) (placement.Rows, error) {
			return c.setState(withReports(t, reports), r.SetState, present)
		})
	case *pb.Request_Amend:
		return c.submit(ctx, func(t *placement.Table) (placement.Rows, error) { return amend(t, r.Amend) })
	case *pb.Request_SwapSchemas:
		return c.submit(ctx, func(t *placement.Table) (placement.Rows, error) { return swapSchemas(t, r.SwapSchemas) })
	case *pb.Request_DisksNeverRestored:
		return c.submit(ctx, func(t *placement.Table) (placement.Rows, error) {
			return setDisksNeverRestored(t, r.DisksNeverRestored)
		})
	case *pb.Request_Archive:
		return c.submit(ctx, func(t *placement.Table) (placement.Rows, error) { return setArchiving(t, r.Archive) })
	case *pb.Request_Mirror:
		now, _ := c.members.Time()
		return c.submit(ctx, func(t *placement.Table) (placement.Rows, error) { return mirror(t, r.Mirror, now) })
	case *pb.Request_ReleaseCalls, *pb.Request_SettleCalls, *pb.Request_SettleAllLosses:
		now, _ := c.members.Time()
		return c.submit(ctx, func(t *placement.Table) (placement.Rows, error) { return releaseCalls(t, request, now) })
	case *pb.Request_RetentionMs:
		return c.submit(ctx, func(t *placement.Table) (placement.Rows, error) { return setRetention(t, r.RetentionMs) })
	case *pb.Request_ConfirmSettings:
		history := ident.History(r.ConfirmSettings)
		return c.submit(ctx, func(t *placement.Table) (placement.Rows, error) { return confirmSettings(t, history) })
	case *pb.Request_ServiceHold:
		now, _ := c.members.Time()
		return c.submit(ctx, func(t *placement.Table) (placement.Rows, error) { return holdService(t, r.ServiceHold, now) })
	case *pb.Request_FinishRestore, *pb.Request_FinishUnheld:
		return c.submit(ctx, func(t *placement.Table) (placement.Rows, error) {
			return c.finishRestore(t, request.GetFinishUnheld())
		})
	case *pb.Request_LeapFrom: // the caller repeats it until it sees the result
		c.leapFrom.Store(r.LeapFrom)
		wake.Up(c.wake)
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
func (c *controller) receive(r placement.Report) error {
	// A recovered table numbers up to 2*Slices, and an earlier release that leads the directory counts on from there.
	if r.Shard > 4*ident.Slices {
		return api.Errorf(api.CodeInvalid, "there is no shard %d", r.Shard)
	}
	c.inbox.Lock()
	defer c.inbox.Unlock()
	if r.Generation >= c.reports[r.Shard].Generation {
		c.reports[r.Shard] = r
	}
	wake.Up(c.wake)
	return nil
}

// submit has the next round make a change, and waits for its commit.
func (c *controller) submit(ctx context.Context, change func(*placement.Table) (placement.Rows, error)) error {
	e := edit{ctx, change, make(chan error, 1)}
	c.inbox.Lock()
	c.edits = append(slices.DeleteFunc(c.edits, func(e edit) bool { return e.ctx.Err() != nil }), e)
	c.inbox.Unlock()
	wake.Up(c.wake)
	select {
	case err := <-e.done:
		return err
	case <-c.lead.Done():
		return errors.New("the directory's leader stepped down")
	case <-ctx.Done():
		return ctx.Err()
	}
}

// callBack makes sure that a newcomer answers at the address that it advertises. One that
// can only call out would count as dead, and a few such seats cost the roster its majority.
func (c *controller) callBack(ctx context.Context, m placement.Member) error {
	const advice = "check its --advertise, and that the other nodes can reach that port and the next"
	if !c.members.View().Alive(m.ID) { // as is usual for a moment, so the code is one that passes
		return api.Errorf(api.CodeOverloaded, "gossip does not show %s alive at %s yet; if this lasts, %s", m.Name, m.Addr, advice)
	}
	if _, err := c.call(ctx, m.ID, &pb.Request{Kind: &pb.Request_Pull{Pull: math.MaxUint64}}); err != nil {
		return api.Errorf(api.CodeConflict, "%s cannot call %s back at %s: %s", c.Self.Name, m.Name, m.Addr, advice)
	}
	// An address that works from one other node alone is likelier wrong than behind a cut link. A new disk adds no seat.
	if c.Table().Named(m.Name) == nil && c.Transport.ReliantFor(m.ID) {
		return api.Errorf(api.CodeOverloaded, "only one node can call %s at %s so far; if this lasts, %s", m.Name, m.Addr, advice)
	}
	return nil
}

// callFellows tells which nodes are present, before a disk is retired. It calls those that share a group with that disk,
// and all if they are few, or many are dead. Gossip is slow to give up on a disk, and whatever took this one away may have just taken theirs.
func (c *controller) callFellows(ctx context.Context, disk ident.Node) (isPresent func(ident.Node) bool) {
	t, view, present := c.Table(), c.members.View(), map[ident.Node]bool{c.Self.ID: true}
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
	outcomes := c.callAll(ctx, fellows, &pb.Request{Kind: &pb.Request_Pull{Pull: math.MaxUint64}})

	c.inbox.Lock()
	defer c.inbox.Unlock()
	now := time.Now()
	maps.DeleteFunc(c.silences, func(_ ident.Node, s silence) bool { return asked.Sub(s.latest) > silenceGap+2*c.Transport.Slack() })
	for i, n := range fellows {
		if outcomes[i].err == nil {
			delete(c.silences, n)
			present[n] = true
			continue
		}
		began := cmp.Or(c.silences[n].began, now)
		c.silences[n] = silence{began, now}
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

func (c *controller) admit(t *placement.Table, m placement.Member, former ident.Node, present func(ident.Node) bool) (placement.Rows, error) {
	view := c.members.View()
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
		if wasReplaced(t, view, m, old) && c.absences.observe(t, view)[old.ID] < c.RepairAfter {
			return placement.Rows{}, api.Errorf(api.CodeConflict, "this machine was replaced by the %s at %s, which may only be restarting: "+
				"stop this node, or if that one is gone for good, wait for --repair-after", m.Name, old.Addr)
		}
		if err := checkSpare(t, view, old, func(n ident.Node) bool { return view.Alive(n) && present(n) }); err != nil {
			return placement.Rows{}, err
		}
		return rows, nil
	}
	working := len(slices.DeleteFunc(memberIDs(t.Members), func(n ident.Node) bool { return !view.Willing(n) }))
	if 2*working <= len(t.Members)+1 && time.Since(c.lastAdmitted) < admissionGap {
		return placement.Rows{}, api.Errorf(api.CodeOverloaded, "nodes are admitted a few at a time")
	}
	return rows, nil
}
