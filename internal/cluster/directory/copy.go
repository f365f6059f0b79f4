package directory

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// askInterval is how often a node that is outside the majority asks for the table.
// It may be outside because its roster is old, and then gossip does not tell it of
// a newer table.
const askInterval = time.Second

// unfitPause follows a pull whose answer does not fit the node's table, as when the two are of different
// histories. That answer is itself a rumour of a newer table, so the next pull would follow at once, for ever.
const unfitPause = askInterval / 4

var errUnfit = errors.New("the peer's table cannot be taken")

// A rumour is the newest table that a peer is known to have.
type rumour struct {
	wake chan struct{}

	mu      sync.Mutex
	from    ident.Node
	version uint64
	// unchecked has when a peer last said that its disk is not trusted yet, unless it has said otherwise since.
	unchecked map[ident.Node]time.Time
	// rivals has this node's lineage when a peer was last found to have a rival's table. Its versions
	// are then no news, and if they are higher they would drown those of this node's own side.
	rivals map[ident.Node]uint64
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
//
// The word of a forced recovery does not wait for the latter. It may well have started from an old disk, and the
// nodes that it gave up must stop all the same.
func (d *Directory) believes(peer ident.Node, version uint64) bool {
	own := d.Table()
	if own == nil || !d.started.Load() || !d.Disk.Trusted() {
		return true
	}
	d.rumour.mu.Lock()
	said, unchecked := d.rumour.unchecked[peer]
	d.rumour.mu.Unlock()
	if unchecked && time.Since(said) < uncheckedFor {
		return false
	}
	return lineage(version) > lineage(own.Version) || d.store.Descends(peer)
}

// Heard notes that a peer has that version of the table. It never blocks.
func (d *Directory) Heard(from ident.Node, version uint64) {
	if own := versionOf(d.Table()); version <= own || !d.believes(from, version) || d.rumour.isRival(from, own) {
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

func (r *rumour) noteRival(peer ident.Node, version uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rivals[peer] = lineage(version)
	if r.from == peer {
		r.from, r.version = 0, 0
	}
}

func (r *rumour) isRival(peer ident.Node, version uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	rivalIn, ok := r.rivals[peer]
	return ok && rivalIn == lineage(version)
}

// IsRival reports whether a peer was found to have a rival's table. It never blocks.
func (d *Directory) IsRival(peer ident.Node) bool {
	return d.rumour.isRival(peer, versionOf(d.Table()))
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
	for pause(d.ctx, d.Env.Pulse.Until(askInterval), d.rumour.wake, nil) {
		peer := d.rumour.take(d.Table().Version)
		if peer == 0 && !d.members.InMajority() {
			d.giveUpLostSecond()
			peer = d.anyEnrolled()
		}
		if peer == 0 {
			continue
		}
		own := d.Table()
		t, err := d.fetch(d.ctx, peer, own)
		if err == nil && t.Version > d.Table().Version && d.believes(peer, t.Version) {
			err = d.adopt(d.ctx, t)
		}
		if err != nil {
			d.Env.Log.Debug("could not pull the table", "from", peer, "error", err)
		}
		if errors.Is(err, errRival) && !d.rumour.isRival(peer, own.Version) {
			d.Env.Log.Error("a node has the table of another forced recovery; stop every node of the side that is to be given up", "node", nameOf(own, peer))
			d.rumour.noteRival(peer, own.Version)
		}
		if errors.Is(err, errUnfit) {
			pause(d.ctx, unfitPause, nil, nil)
		}
	}
}

// watchUnseated finds out whether a forced recovery lies between this node and a living one that has no seat in its table.
// Neither sends the other a beat, so if each had a majority of its own roster, both would serve for ever.
//
// The directory's leader asks the nodes that were removed. Every node asks those that it has never heard of, as soon as
// gossip shows them: it may have been given up, and be about to elect a leader with others that were.
func (d *Directory) watchUnseated() {
	for d.ctx.Err() == nil {
		t, changed := d.Table(), d.members.Changed()
		for _, m := range d.members.View().Members() {
			if t != nil && m.Enrolled() && !t.Seated(m.ID) && (t.Member(m.ID) == nil || d.governor.Load() != nil) {
				d.compareLineages(t, m.ID)
			}
		}
		pause(d.ctx, askInterval/20, nil, nil) // gossip may change all the time
		pause(d.ctx, d.Env.Pulse.Until(askInterval), changed, nil)
	}
}

// compareLineages has the node with the earlier one take the other's table. It never blocks.
func (d *Directory) compareLineages(t *placement.Table, peer ident.Node) {
	versionOnly := codec.Encode(&pb.Request{Kind: &pb.Request_Pull{Pull: math.MaxUint64}})
	d.Transport.Go(peer, transport.KindDirectory, versionOnly, time.Now().Add(callTimeout), func(payload []byte, err error) {
		// Within a lineage, a higher version there may be of another history.
		switch a := new(pb.Answer); {
		case err != nil || a.UnmarshalVT(payload) != nil:
		case lineage(a.Version) > lineage(t.Version):
			d.Heard(peer, a.Version)
		case lineage(a.Version) < lineage(t.Version): // a node of an earlier release would not ask
			d.nudge([]ident.Node{peer}, t.Version)
		}
	})
}

// anyEnrolled picks a living peer that belongs to a cluster, or zero.
func (d *Directory) anyEnrolled() ident.Node {
	peers := slices.DeleteFunc(d.members.View().Members(), func(m membership.Member) bool { return !m.Enrolled() || m.ID == d.Self.ID })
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

// fetch returns the newer of have, which may be nil, and the peer's table.
func (d *Directory) fetch(ctx context.Context, peer ident.Node, have *placement.Table) (*placement.Table, error) {
	a, err := d.call(ctx, peer, &pb.Request{Kind: &pb.Request_Pull{Pull: versionOf(have)}, Page: new(pb.Cursor)})
	if err == nil && a.Update != nil && !a.Update.Whole && mayHaveRivals(have) {
		a, err = d.call(ctx, peer, &pb.Request{Kind: &pb.Request_Pull{}, Page: new(pb.Cursor)})
	}
	switch {
	case err != nil:
		return nil, err
	case a.Update != nil:
		t, err := patch(have, a.Update)
		if err == nil && mayHaveRivals(have) && areRivals(have, t) {
			err = errRival
		}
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

// adopt makes t the node's copy if it is newer. The copy is on the disk before
// anyone acts on it, so that a restart cannot take the node back to an old roster.
func (d *Directory) adopt(ctx context.Context, t *placement.Table) error {
	return d.exclusively(ctx, func() error {
		old := d.Table()
		switch {
		case old != nil && t.Cluster != old.Cluster:
			return fmt.Errorf("the table is of cluster %v, and this node of %v", t.Cluster, old.Cluster)
		case t.Version <= versionOf(old):
			return nil
		}
		b := d.Disk.DB.NewBatch()
		defer b.Close()
		copied.write(b, diff(versionOf(old), t))
		var err error
		if old == nil {
			err = d.enrol(b, t)
		} else {
			err = d.Disk.Sync(b)
		}
		if err != nil {
			return err
		}
		if old != nil && old.Seated(d.Self.ID) && !t.Seated(d.Self.ID) {
			d.vouched.Store(false)
		}
		if old != nil && len(old.Members) == 1 && old.Seated(d.Self.ID) {
			d.second.Store(uint64(t.Changing))
		}
		d.table.Store(t)
		d.store.StopObsolete(d.obsolete)
		if old == nil || !leadsTo(old.Version, t) || len(t.Since(old.Version).Members) > 0 || t.Changing != old.Changing {
			d.seat(t)
		}
		close(*d.changed.Swap(new(make(chan struct{}))))
		return nil
	})
}

// seat hands the roster to the lease. If the roster shows that this disk has been
// replaced, or was never admitted, seat fails the disk as stale.
func (d *Directory) seat(t *placement.Table) {
	var seats []membership.Seat
	provisional := t.Provisional()
	for _, m := range t.Members {
		seats = append(seats, make([]membership.Seat, m.Seat-len(seats))...)
		seats = append(seats, membership.Seat{
			ID: m.ID, Name: m.Name, Addr: m.Addr, Resolved: m.Resolved, URL: m.URL, Machine: m.Machine, Zone: m.Zone,
			Provisional: m.ID == provisional,
		})
	}
	d.members.SetCluster(t.Cluster)
	d.members.SetRetired(memberIDs(t.Retired))
	d.members.SetRoster(seats)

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
