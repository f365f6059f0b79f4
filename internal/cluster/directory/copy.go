package directory

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/cluster/recovery"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// askInterval is how often a node that is outside the majority asks for the table.
// It may be outside because its roster is old, and then gossip does not tell it of
// a newer table.
const askInterval = time.Second

// unfitPause follows a pull whose answer does not fit the node's table, as when one of the two is a
// copy. That answer is itself a rumour of a newer table, so the next pull would follow at once, for ever.
const unfitPause = askInterval / 4

var (
	errUnfit        = errors.New("the peer's table cannot be taken")
	errOtherHistory = errors.New("the table is of another history, to which this node does not go over")
)

// A rumour is the newest table that a peer is known to have.
type rumour struct {
	rostered uint64 // the version whose roster the lease has; it changes only with the copy

	wake chan struct{}

	mu      sync.Mutex
	from    ident.Node
	version uint64
	// unchecked has when a peer last said that its disk is not trusted yet, unless it has said otherwise since.
	unchecked map[ident.Node]time.Time
}

// uncheckedFor is for how long that is believed. A node that is being checked says so far more often.
const uncheckedFor = 5 * time.Second

// Checked notes whether a peer's own disk is trusted, by its latest gossip. It never blocks.
func (d *Directory) Checked(peer ident.Node, trusted bool) {
	r := &d.rumour
	r.mu.Lock()
	defer r.mu.Unlock()
	if trusted {
		delete(r.unchecked, peer)
	} else {
		r.unchecked[peer] = time.Now()
	}
}

// believes reports whether a peer's table may be taken. A copy that has run elsewhere has a table of its own,
// which may remove the originals or move their replicas. So a node whose disk is trusted treats a peer as if it
// were down while that is being checked, or has yet to own to a mark.
func (d *Directory) believes(peer ident.Node) bool {
	if d.Table() == nil || !d.started.Load() || !d.Disk.Trusted() {
		return true
	}
	d.rumour.mu.Lock()
	said, unchecked := d.rumour.unchecked[peer]
	d.rumour.mu.Unlock()
	if unchecked && time.Since(said) < uncheckedFor {
		return false
	}
	return d.store.Peers.CheckIncarnation(peer)
}

// Heard notes that a peer of this history has that version of the table. It never blocks.
func (d *Directory) Heard(from ident.Node, version uint64) {
	if version <= versionOf(d.Table()) || !d.believes(from) {
		return
	}
	r := &d.rumour
	r.mu.Lock()
	defer r.mu.Unlock()
	if version >= r.version {
		r.from, r.version = from, version
		wake.Up(r.wake)
	}
}

// take returns a peer that has something newer than have, or zero, and forgets it.
func (r *rumour) take(have uint64) ident.Node {
	r.mu.Lock()
	defer r.mu.Unlock()
	from, version := r.from, r.version
	if r.from, r.version = 0, 0; version <= have {
		return 0
	}
	return from
}

// follow gets the node its first table, and then keeps the copy up to date.
func (d *Directory) follow() {
	d.join()
	for d.Table() != nil && pause(d.ctx, d.Env.Pulse.Until(askInterval), d.rumour.wake, nil) {
		peer := d.rumour.take(d.Table().Version)
		if peer == 0 && !d.members.InMajority() {
			d.giveUpLostSecond()
			peer = d.anyEnrolled()
		}
		if peer == 0 || !d.believes(peer) { // before the pull too: see [Directory.offersTable]
			continue
		}
		t, err := d.fetch(d.ctx, peer, d.Table())
		if err == nil && t.History == d.History() && d.believes(peer) {
			err = d.adopt(d.ctx, t)
		}
		if err != nil {
			d.Env.Log.Debug("could not pull the table", "from", peer, "error", err)
		}
		if errors.Is(err, errUnfit) {
			pause(d.ctx, unfitPause, nil, nil)
		}
	}
}

// anyEnrolled picks a living peer that belongs to a cluster, and to this node's history if it has one, or zero.
func (d *Directory) anyEnrolled() ident.Node {
	peers := slices.DeleteFunc(d.members.View().Members(), func(m membership.Member) bool {
		return !m.Enrolled() || m.ID == d.Self.ID || d.Table() != nil && m.History != d.History()
	})
	if len(peers) == 0 {
		return 0
	}
	return peers[d.Env.Rand.IntN(len(peers))].ID
}

func (d *Directory) pull(ctx context.Context, peer ident.Node) error {
	t, err := d.fetch(ctx, peer, d.Table())
	if err != nil {
		return err
	}
	return d.adopt(ctx, t)
}

// fetch returns the newer of have, which may be nil, and the peer's table. If that is of another history, it returns that.
func (d *Directory) fetch(ctx context.Context, peer ident.Node, have *placement.Table) (*placement.Table, error) {
	a, err := d.call(ctx, peer, &pb.Request{Kind: &pb.Request_Pull{Pull: versionOf(have)}, Page: new(pb.Cursor)})
	// Before there were ids, two tables of one version could differ.
	if err == nil && have != nil && (ident.History(a.History) != have.History || have.History == 0 && a.Update != nil) {
		return d.fetch(ctx, peer, nil)
	}
	switch {
	case err != nil:
		return nil, err
	case a.Update != nil:
		t, err := patch(have, a.Update)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errUnfit, err)
		}
		return t, nil
	case have == nil:
		return nil, fmt.Errorf("node %v has no table", peer)
	}
	return have, nil
}

// exclusively runs f while the copy cannot change.
func (d *Directory) exclusively(ctx context.Context, f func() error) error {
	select {
	case d.adopting <- struct{}{}:
		defer func() { <-d.adopting }()
		return f()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// adopt makes t the node's copy if it is newer, or if the node goes over to its history. The copy is on the disk before
// anyone but the lease acts on it, so that a restart cannot take the node back to an old roster.
func (d *Directory) adopt(ctx context.Context, t *placement.Table) error {
	return d.exclusively(ctx, func() error {
		old := d.Table()
		switch {
		case old != nil && t.Cluster != old.Cluster:
			return fmt.Errorf("the table is of cluster %v, and this node of %v", t.Cluster, old.Cluster)
		case old == nil, recovery.GoesOver(d.Self.ID, old, t):
		case t.History != old.History, t.History == 0 && recovery.RivalsWithoutIDs(old, t):
			return errOtherHistory
		case t.Version <= old.Version:
			return nil
		}
		b := d.Disk.DB.NewBatch()
		defer b.Close()
		base, entered, meetings := versionOf(old), old == nil || t.History != old.History, d.greeter.meetings()
		if entered {
			meetings = meetings.Enter(recovery.HistoryOf(t))
			d.greeter.write(b, meetings)
		}
		if entered || t.History == 0 {
			base = 0
		}
		copied.write(b, diff(base, t))
		rewinds := entered && t.History != 0 && d.rewindsTo.Load() == uint64(t.History)
		if rewinds { // with the table, since the operator's word on the peers' disks does not outlast their processes
			d.Disk.ForgetMarks()
		}
		reseats := base == 0 || !leadsTo(base, t) || len(t.Since(old.Version).Members) > 0 || t.Changing != old.Changing
		var err error
		if old == nil {
			err = d.enrol(b, t)
		} else {
			stop := d.followRosters(old, t, reseats)
			err = d.Disk.Sync(b)
			stop()
		}
		if err != nil {
			return err
		}
		if old != nil && len(old.Members) == 1 && old.Seated(d.Self.ID) {
			d.second.Store(uint64(t.Changing))
		}
		// In this order, so that no replica which the plan replaces speaks to the new history.
		d.table.Store(t)
		d.store.StopObsolete(d.obsolete)
		if entered {
			d.greeter.obey(meetings)
		}
		if rewinds {
			d.Rewound()
		}
		if reseats {
			d.seat(t)
		}
		close(*d.changed.Swap(new(make(chan struct{}))))
		return nil
	})
}

// seat hands the roster to the lease. If the roster shows that this disk has been
// replaced, or was never admitted, seat fails the disk as stale.
func (d *Directory) seat(t *placement.Table) {
	d.members.SetCluster(t.Cluster)
	d.members.SetRetired(memberIDs(t.Retired))
	d.setRoster(t)

	switch self := t.Member(d.Self.ID); {
	case self == nil:
		d.Disk.Fail(fmt.Errorf("%w: the directory was recovered from a time before this disk was admitted", disk.ErrStale))
	case self.State != placement.Retired:
	case t.Named(self.Name) != nil:
		d.Disk.Fail(fmt.Errorf("%w: another disk has since taken its place as %s", disk.ErrStale, self.Name))
	default:
		d.Env.Log.Warn(errRemoved.Error())
	}
}

var errRemoved = errors.New("this node was removed from the cluster; to add it again, start it with an empty data folder; " +
	"but if a copy that has run elsewhere removed it, keep the folder, stop the copy, and run `keelhaul recover`")
