package shipping

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

const (
	// borrowEvery is how often a node that has a lease asks its peers for a younger one.
	borrowEvery = 5 * time.Second
	// peersAsked is how many it asks at a time, and peerTimeout how long it waits for them.
	peersAsked, peerTimeout = 5, time.Second
)

// renewer keeps a node's [lease] up. The recorder's records renew the recorder's, and the nodes borrow from each other.
// If no peer has a young one, the node repeats the newest record itself. So the lease depends on no one node's link,
// nor on the directory or the archive's schedule.
type renewer struct {
	Config
	lease     *lease
	place     *place
	writer    *writer
	clearance *clearance
	call      func(context.Context, ident.Node, request) (answer, error)

	recorder atomic.Uint64 // the node that has last announced a record
	news     chan struct{}
	trouble  atomic.Pointer[string] // why the last record could not be repeated
	warning  rate.Sometimes
}

// heard is told who has announced a record.
func (r *renewer) heard(recorder ident.Node) {
	r.recorder.Store(uint64(recorder))
	wake.Up(r.news)
}

// keepBorrowing begins before the cluster has a standby, so that no node stops to get a lease when it agrees to one.
// It is apart from keepWriting, so that an archive which hangs does not keep the peers from being asked.
func (r *renewer) keepBorrowing(ctx context.Context) {
	for {
		changed, t := r.Changed(), r.Table()
		var again <-chan time.Time
		archives := t != nil && t.Archive.On() && !stopped(t)
		if archives && r.lacks(t) {
			r.borrow(ctx, t)
		}
		switch {
		case !archives:
		case needsLease(t) && !r.lease.holds(t.Archive), !r.clearance.holds(t):
			again = time.After(lookAgainSoon)
		case !r.writer.ranOn(t.History, r.LeaseSpell()):
			again = time.After(peerTimeout)
		default:
			again = time.After(borrowEvery)
		}
		select {
		case <-again:
		case <-r.news:
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// lacks reports whether a peer may have a younger lease or a [clearance], or know that the cluster has run on since its last cut.
// No record tells a node of that if it restarts while the archive is away.
func (r *renewer) lacks(t *placement.Table) bool {
	return r.lease.age(t.Archive) >= borrowEvery || !r.writer.ranOn(t.History, r.LeaseSpell()) || !r.clearance.holds(t)
}

// borrow returns once the node lacks nothing, or its peers have answered.
func (r *renewer) borrow(ctx context.Context, t *placement.Table) {
	peers := slices.DeleteFunc(slices.Clone(t.Members), func(m placement.Member) bool {
		return m.ID == r.Self || !r.Alive(m.ID)
	})
	r.Env.Rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	recorder := ident.Node(r.recorder.Load())
	if i := slices.IndexFunc(peers, func(m placement.Member) bool { return m.ID == recorder }); i >= 0 {
		peers[0], peers[i] = peers[i], peers[0]
	}
	peers = peers[:min(len(peers), peersAsked)]
	ctx, cancel := context.WithTimeout(ctx, peerTimeout+r.Transport.Slack())
	defer cancel()
	asked, answered := r.lease.now(t.Archive), make(chan struct{}, len(peers))
	for _, m := range peers {
		go func() {
			a, err := r.call(ctx, m.ID, request{Mark: t.Archive.Mark, AsksLeave: true})
			if err == nil && a.LeaseAge != nil {
				r.lease.renew(asked, *a.LeaseAge)
			}
			if err == nil && a.RanOn == t.History && a.RanOn != 0 && r.LeaseSpell() == asked.spell {
				r.writer.Store(&writing{t.History, asked.spell, t.Archive.Followed, true})
			}
			if err == nil && a.Cleared {
				r.clearance.grant()
			}
			answered <- struct{}{}
		}()
	}
	for range peers {
		if <-answered; !r.lacks(t) {
			return
		}
	}
}

func (r *renewer) keepWriting(ctx context.Context) {
	due := archive.RenewAfter + time.Duration(r.Env.Rand.Int64N(int64(borrowEvery))) // so that one node is first
	for patience := leastLook; ; {
		t := awaitTable(ctx, r.Config, needsLease)
		if t == nil {
			return
		}
		if r.InMajority() && r.lease.age(t.Archive) >= due {
			r.borrow(ctx, t)
		}
		pause := lookAgainSoon
		if r.InMajority() && r.lease.age(t.Archive) >= due {
			err := inTime(ctx, &patience, func(ctx context.Context) error { return r.repeatRecord(ctx, t) })
			r.note(t.Archive, err)
			pause = r.Env.Jitter(lookAgain)
		} else if r.lease.holds(t.Archive) {
			pause = lookAgain
		}
		wake.After(ctx, pause)
	}
}

func (r *renewer) repeatRecord(ctx context.Context, t *placement.Table) error {
	a, last, err := r.place.newest(ctx, t)
	if err != nil {
		return err
	}
	began := r.lease.now(t.Archive)
	if err := a.Append(ctx, last.Repeated(r.Now())); err != nil {
		return err
	}
	r.lease.renew(began, 0)
	return nil
}

// note takes no lost race for trouble, since the winner has a lease to lend.
func (r *renewer) note(settings api.Archiving, err error) {
	if err == nil || errors.Is(err, fs.ErrExist) {
		r.trouble.Store(nil)
		return
	}
	r.trouble.Store(new(err.Error()))
	r.warning.Do(func() {
		r.Env.Log.Warn("this node cannot renew its lease in the archive, and hosts nothing once that has run out; "+
			"mend its access to the archive, or see `keelhaul archive stop --help`",
			"left", (archive.Lease - r.lease.age(settings)).Round(time.Second), "why", err)
	})
}

// report adds to a node's report on an archive that has a standby.
func (r *renewer) report(to *api.ArchiveReport) {
	age := r.lease.age(to.Archiving)
	to.Lease = &api.ArchiveLease{LeftMs: (archive.Lease - age).Milliseconds()}
	// A record is due by the schedule, or else as a repeat, and then takes a while to be borrowed.
	to.Lease.RunsDown = age > min(to.CutEvery(), archive.RenewAfter)+3*borrowEvery
	if trouble := r.trouble.Load(); trouble != nil && age >= archive.RenewAfter {
		to.Lease.Trouble = *trouble
	}
}
