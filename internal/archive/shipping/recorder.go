package shipping

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/replication"
)

const (
	// A shard gets at least the first of these to commit an entry. That doubles while some shard fails to.
	leastPatience, mostPatience = 500 * time.Millisecond, 4 * time.Second
	// storeTimeout bounds the recorder's own requests to the store.
	storeTimeout = 20 * time.Second
	// forgetAfter is how long the newest record is taken to be still so. It is less than any archive's
	// Keep, so the number after it cannot have been used and pruned meanwhile.
	forgetAfter = 45 * time.Second
	// lookForPruningEvery is how often the recorder finds out how old the oldest data is.
	lookForPruningEvery = 5 * time.Minute
	// heedEvery is how often it finds out whether a standby has been founded, until one has.
	heedEvery = 3 * time.Second
	// After mostUnwritten records that the store has not taken, nothing more is shipped until it takes one.
	mostUnwritten = 3
)

// recorder writes the records, for as long as its node leads the directory.
// It keeps nothing that the next cannot read from the newest record.
type recorder struct {
	Config
	lead      *replication.Lead
	place     *place
	lease     *lease
	writer    *writer
	clearance *clearance
	news      *newsboard
	call      func(context.Context, ident.Node, request) (answer, error)
	// askPeers is [renewer.borrow].
	askPeers func(context.Context, *placement.Table)

	mark      string          // of the settings that the rest is for
	last      *archive.Record // nil unless it is known to be the newest
	lastAt    time.Time
	origin    api.Origin // which the last record names
	lookedAt  time.Time  // for pruning
	heededAt  time.Time  // a standby's request
	patience  time.Duration
	newcomer  newcomer
	needsMs   map[ident.Node]int64 // for their next shipments
	overtaken bool                 // by a copy of the cluster, while this one ran
	unwritten int                  // drafts in a row whose shipments are litter
}

func (r *recorder) run(ctx context.Context) {
	defer r.news.retire()
	for ctx.Err() == nil {
		changed, began := r.Changed(), time.Now()
		t := r.Table()
		settings := t.Archive
		next := (<-chan time.Time)(nil)
		if settings.On() && !stopped(t) {
			if r.noteClearance(ctx, t); r.Table().Archive != settings {
				continue
			}
			trouble := r.round(ctx, settings)
			if ctx.Err() == nil {
				r.news.noteTrouble(trouble)
			}
			pause := settings.CutEvery()
			if trouble != "" {
				pause = min(pause, time.Second)
			}
			next = time.After(pause - time.Since(began))
		} else if settings.Successor != "" && r.writer.isFollowed(t.History) && r.confirmSeal(ctx, settings) != nil {
			next = time.After(lookAgain)
		}
		r.await(ctx, t, changed, next)
	}
}

// await returns when it is time for the next round, or the settings or the history have changed.
func (r *recorder) await(ctx context.Context, t *placement.Table, changed <-chan struct{}, next <-chan time.Time) {
	for {
		select {
		case <-changed:
			changed = r.Changed()
			if now := r.Table(); now.Archive == t.Archive && now.History == t.History {
				continue
			}
		case <-next:
		case <-ctx.Done():
		}
		return
	}
}

// round writes a record. It says why that has no cut, or what else has gone wrong.
func (r *recorder) round(ctx context.Context, settings api.Archiving) (trouble string) {
	if settings.Mark != r.mark || time.Since(r.lastAt) > forgetAfter {
		r.mark, r.last = settings.Mark, nil
	}
	table, began := r.Table(), time.Now()
	isNew := !r.writer.is(table.History)
	patience := storeTimeout
	if isNew {
		patience = r.newcomer.patience(began)
	}
	a, err := r.resume(ctx, settings, patience)
	if _, later := errors.AsType[laterHistory](err); later && isNew {
		err = diverged{err}
	} else if sealed, found := errors.AsType[handedOver](err); found && !settings.Followed {
		// The table is older than the standby, so no sentry looks.
		settings.Followed, settings.Successor = true, sealed.successor
		_ = r.Configure(ctx, settings) // or a later round will
	} else if err != nil {
		r.newcomer.failed(began)
	} else if isNew && r.last.Number > 0 {
		err = cmp.Or(r.probe(ctx, table), r.newcomer.look(r.last, table, r.atHome(table), r.Now()))
	} else if r.overtaken && r.last.Number > 0 {
		err = r.probe(ctx, table)
	}
	if err == nil {
		err = r.record(ctx, a, table, settings)
	}
	// With a standby it must stop all the same, since that now follows the copy.
	if _, found := errors.AsType[diverged](err); found && !settings.Followed && r.ranOn(ctx, table) {
		r.overtaken, r.unwritten = true, 0
		err = fmt.Errorf("a copy of this cluster has taken over its archive (%w); stop the copy, and start an archive "+
			"in a new place before these nodes restart", err)
	} else if found {
		err = r.stopCluster(ctx, table, err)
	}
	if err != nil {
		r.last = nil // another may have won, and a write that failed may yet have been made
		if errors.Is(err, fs.ErrExist) {
			wake.After(ctx, r.Env.Jitter(time.Second))
		}
		return err.Error()
	}
	if !settings.Followed && time.Since(r.heededAt) >= heedEvery {
		r.heededAt = time.Now()
		go r.heedStandby(ctx, a, settings)
	}
	return r.last.Trouble
}

// ranOn is [writer.ranOn] for the whole cluster: this node may have restarted while its peers ran on.
func (r *recorder) ranOn(ctx context.Context, table *placement.Table) bool {
	if !r.writer.ranOn(table.History, r.LeaseSpell()) {
		r.askPeers(ctx, table)
	}
	return r.writer.ranOn(table.History, r.LeaseSpell())
}

// probe fails if the shards' logs lack what the archive has.
func (r *recorder) probe(ctx context.Context, table *placement.Table) error {
	ask := request{History: table.History, Mark: r.mark, PatienceMs: (leastPatience + r.Transport.Slack()).Milliseconds()}
	d := r.draft(table, r.poll(ctx, r.toAll(ask), leastPatience+r.Transport.Slack()), 0)
	r.ship(ctx, ask, d, d.probe())
	if gap(d.standings) == ident.Slices && d.Trouble == "" && d.evidence() == nil {
		r.clearance.grant()
	}
	return d.evidence()
}

// stopCluster acts on evidence that was found under a table, and returns the round's trouble.
func (r *recorder) stopCluster(ctx context.Context, table *placement.Table, evidence error) error {
	if settings := table.Archive; table.ClusterVersion >= divergedVersion {
		settings.Diverged = table.History
		if r.Configure(ctx, settings) == nil { // or a later round will
			r.Env.Log.Error("these disks are an old copy, by their archive, and host nothing from now on; see "+
				"`keelhaul doctor`", "why", evidence)
		}
	}
	return fmt.Errorf("these disks are an old copy, by their archive: %w", evidence)
}

// draft leaves out the logs of a history that this one has given up, since its recoveries were counted apart.
func (r *recorder) draft(table *placement.Table, standings []standing, epoch uint64) *draft {
	d := newDraft(r.last, standings, epoch, r.Env.Rand.Uint64)
	if slices.Contains(table.Descent.Rivals, r.last.History) {
		d.Generations, d.Births = nil, nil
	}
	return d
}

// confirmSeal notes that the cluster has stopped, if every member says so. The successor must otherwise outlast the lease.
// It is only for a [writer]: a cluster that has started since the seal may be a copy, whose original still runs.
func (r *recorder) confirmSeal(ctx context.Context, settings api.Archiving) error {
	asks := map[ident.Node]request{}
	for _, m := range r.Table().Members {
		asks[m.ID] = request{Mark: settings.Mark, AsksLeave: true}
	}
	answers := r.callAll(ctx, asks, mostPatience)
	for range asks {
		if a := <-answers; !a.Stopped {
			return fmt.Errorf("node %v may still host", a.node)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return r.place.at(settings).NoteStopped(ctx, settings.Successor)
}

// heedStandby agrees to one that has asked. The nodes have just heard of a record, so each has a lease.
// That record claims no standby, so no seal can follow it, and it also ends [api.Archiving.MayBeFollowed].
func (r *recorder) heedStandby(ctx context.Context, a *archive.Archive, settings api.Archiving) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	settings.Followed = a.AskedToFollow(ctx, settings.Mark, r.Table().ClusterVersion)
	if settings.NeedsLease() {
		_ = r.Configure(ctx, settings) // or a later round will
	}
}

// resume finds the newest record, unless it is known.
func (r *recorder) resume(ctx context.Context, settings api.Archiving,
	patience time.Duration) (a *archive.Archive, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if r.last != nil {
		a = r.place.at(settings)
	} else if a, r.last, err = r.place.newest(ctx, r.Table()); err == nil {
		r.lastAt, r.origin = time.Now(), api.Origin{}
		r.announce(r.lead.Context())
	}
	if err != nil {
		return nil, err
	}
	if r.last.Number > 0 && time.Since(r.lookedAt) > lookForPruningEvery {
		r.lookedAt = time.Now()
		if oldest, err := a.OldestData(ctx, r.last); err == nil { // no reason to stop the cuts
			r.news.noteOldest(r.Now().Sub(oldest))
		}
	}
	return a, nil
}

func (r *recorder) record(ctx context.Context, a *archive.Archive, table *placement.Table,
	settings api.Archiving) error {
	ask := request{History: table.History, Mark: settings.Mark, Followed: settings.Followed}
	from := r.Now()
	standings, epoch, trouble := r.tick(ctx, ask)
	// Only the directory's leader is sure to have the schemas of all that the shards have committed.
	// The settings are read before the cut's second time, so that it has none from after that.
	now, err := r.confirmed(ctx, table)
	if err != nil {
		return err
	}
	origin := r.Origin(now)
	until := r.Now()

	d := r.draft(table, standings, epoch)
	d.Cluster, d.History, d.Schedule, d.Trouble = table.Cluster, table.History, settings.ArchiveSchedule, trouble
	d.Mark, ask.Record = settings.Mark, d.Number
	if plan := d.plan(r.Now()); r.unwritten < mostUnwritten {
		r.ship(ctx, ask, d, plan)
	}
	if len(d.Segments) > 0 {
		r.unwritten++
	}
	if err := d.evidence(); err != nil {
		return err
	}
	d.finish(from.UTC(), until.UTC())
	d.Followed = settings.Followed && (d.Followed || d.MadeCut())
	d.Time = r.Now().UTC()
	d.Began = cmp.Or(d.Began, d.Time)

	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if now, err = r.confirmed(ctx, table); err != nil {
		return err
	} else if now.Archive != settings {
		return errSettingsChanged
	}
	d.Origin = r.last.Origin
	if !reflect.DeepEqual(origin, r.origin) {
		if d.Origin, err = a.PutOrigin(ctx, origin); err != nil {
			return err
		}
	}
	began := r.lease.now(settings)
	if err := a.Append(ctx, &d.Record); err != nil {
		return err
	}
	r.lease.renew(began, 0)
	r.clearance.grant() // a shard that is down must not hold the others back, and is compared as it returns
	r.last, r.lastAt, r.origin = &d.Record, time.Now(), origin
	spell := r.LeaseSpell()
	r.writer.Store(&writing{table.History, spell, settings.Followed, d.MadeCut() || r.writer.ranOn(table.History, spell)})
	r.newcomer, r.overtaken, r.unwritten = newcomer{}, false, 0
	r.announce(r.lead.Context())
	return nil
}

var errSettingsChanged = errors.New("the cluster's settings have just changed")

// confirmed returns the newest table, if this node still leads the directory in the history of an earlier one.
func (r *recorder) confirmed(ctx context.Context, earlier *placement.Table) (*placement.Table, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if err := r.lead.Barrier(ctx); err != nil {
		return nil, err
	}
	now := r.Table()
	if now.History != earlier.History {
		return nil, errSettingsChanged
	}
	return now, nil
}

// tick has every shard enter an epoch that none had reached when it was called. So all that had been acknowledged
// by then is in that epoch's cut, whatever backups and earlier recorders do meanwhile. If it cannot, the epoch is zero.
func (r *recorder) tick(ctx context.Context, ask request) (_ []standing, epoch uint64, trouble string) {
	began := time.Now()
	r.patience = max(r.patience, leastPatience)
	patience := r.patience + r.Transport.Slack()
	ask.PatienceMs = patience.Milliseconds()
	r.patience = min(2*r.patience, mostPatience)

	survey := r.poll(ctx, r.toAll(ask), patience)
	if trouble = unready(survey); trouble != "" {
		return survey, 0, trouble
	}
	highest, asks := r.last.Cut.Epoch, map[ident.Node]request{}
	for _, s := range survey {
		highest = max(highest, s.Epoch)
	}
	ask.Epoch = journal.TickAfter(highest)
	for _, s := range survey {
		asks[s.node] = ask
	}
	ticked := r.poll(ctx, asks, patience)
	if trouble = unready(ticked); trouble != "" {
		return ticked, 0, trouble
	}
	r.patience = min(time.Since(began), mostPatience)
	return ticked, ask.Epoch, ""
}

// toAll addresses a request to every living node.
func (r *recorder) toAll(ask request) map[ident.Node]request {
	asks := map[ident.Node]request{}
	for _, m := range r.Table().Members {
		if m.ID == r.Self || r.Alive(m.ID) {
			asks[m.ID] = ask
		}
	}
	return asks
}

// announce tells the nodes what the last record means to them. It does so at once, since entries that
// are kept for long must be copied out of the write-ahead log. It waits for no answer: the next will do as well.
func (r *recorder) announce(ctx context.Context) {
	if cut := r.last.Cut; cut.Record != 0 {
		r.news.noteCut(r.Now().Sub(cut.From))
	}
	age, hasCut := r.news.cutAge()
	t := r.Table()
	asks := r.toAll(request{History: t.History, Mark: r.mark})
	for node, ask := range asks {
		ask.News = &news{Shipped: map[ident.Shard]uint64{}, HasCut: hasCut, CutAgeMs: age.Milliseconds()}
		ask.News.Written = r.writer.ranOn(t.History, r.LeaseSpell())
		asks[node] = ask
	}
	for _, g := range r.last.Generations {
		if s := t.Shard(g.Shard); s != nil {
			for _, n := range slices.Concat(s.Replicas, s.Target) {
				if told := asks[n].News; told != nil {
					told.Shipped[g.Shard] = g.Shipped.Index
				}
			}
		}
	}
	r.callAll(ctx, asks, mostPatience)
}

// poll returns as soon as every shard has answered, since a dead node that leads none may take long not to.
func (r *recorder) poll(ctx context.Context, asks map[ident.Node]request,
	patience time.Duration) (standings []standing) {
	answers := r.callAll(ctx, asks, patience*3/2)
	for range asks {
		a := <-answers
		for _, s := range a.Standings {
			s.node = a.node
			standings = append(standings, s)
		}
		if standings = latest(standings); unready(standings) == "" {
			break
		}
	}
	return standings
}

func (r *recorder) ship(ctx context.Context, ask request, d *draft, plan map[ident.Node][]order) {
	ctx, cancel := whileMarked(ctx, r.Config, ask.Mark)
	defer cancel()
	asks, longestMs := map[ident.Node]request{}, int64(0)
	for node, orders := range plan {
		ask.Orders, ask.ShipMs = orders, r.needsMs[node]
		asks[node], longestMs = ask, max(longestMs, ask.ShipMs)
	}
	r.needsMs = map[ident.Node]int64{}
	answers := r.callAll(ctx, asks, shipTime(longestMs)+time.Second+r.Transport.Slack())
	for range asks {
		a := <-answers
		r.needsMs[a.node] = a.NeedsMs
		if m := r.Table().Member(a.node); a.Trouble != "" && m != nil {
			a.Trouble = fmt.Sprintf("node %s: %s", m.Name, a.Trouble)
		}
		for _, shard := range d.absorb(a.answer) {
			r.Env.Log.Warn("the archive cannot go on with a shard's log, and makes no cut until that has a new base",
				"shard", shard)
		}
	}
}

type answerFrom struct {
	answer
	node ident.Node
}

// callAll yields one answer for each request. That of a call that fails has only its trouble.
func (r *recorder) callAll(ctx context.Context, asks map[ident.Node]request, limit time.Duration) <-chan answerFrom {
	answers := make(chan answerFrom, len(asks))
	for _, node := range slices.Sorted(maps.Keys(asks)) {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, limit)
			defer cancel()
			a, err := r.call(ctx, node, asks[node])
			if err != nil {
				a = answer{Trouble: err.Error()}
			}
			answers <- answerFrom{a, node}
		}()
	}
	return answers
}
