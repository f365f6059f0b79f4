package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/cluster/recovery"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A store that this node has set aside may be the last copy of its shards, because every
// replica can condemn its disk for the same reason. So it is offered to a forced recovery,
// and is kept until other disks have all that it had: see supersede.go.

// setAsideAdvice must not suggest a new cluster, whatever else has gone wrong.
const setAsideAdvice = "if most of the cluster's disks were set aside, their data is still there: stop each such node and run " +
	"`keelhaul disk take-back` on its data folder, or, if that refuses, start them all and run `keelhaul recover`"

// inventory is what can be read on the stores that this node has set aside.
type inventory struct {
	stores []disk.Condemned
	// fellShort says that it lacks something which a confirmed plan counts on. It is set only after done.
	fellShort atomic.Bool
	served    atomic.Bool   // some caller has had it
	done      chan struct{} // closed once the rest is set

	table    *placement.Table         // the newest copy; nil if none can be read
	ids      map[string]ident.History // by the store's path
	replicas []keptReplica
	// unread says that a store may have more replicas than those, and damaged that anything at all could not be read.
	unread, damaged bool
	err             error

	began, ended time.Time
}

// stale reports whether the stores should be read again, since the fault that hid something may have passed.
// If it has not, `keelhaul recover` needs an answer, and gets none during a reading. So those take at most a third of the time.
func (inv *inventory) stale() bool {
	return inv.fellShort.Load() && inv.rested()
}

func (inv *inventory) rested() bool {
	return time.Since(inv.ended) > max(time.Second, 2*inv.ended.Sub(inv.began))
}

type keptReplica struct {
	replication.Salvageable
	store disk.Condemned
}

func (r keptReplica) holding() placement.Holding {
	return placement.Holding{
		Report: reportOf(r.Descriptor), LastTerm: r.LastTerm, LastIndex: r.LastIndex, Commit: r.Applied, Log: r.Log, Parents: r.Parents, Bridges: r.Bridges(),
		Remnant: r.Remnant, SetAside: true, Cut: r.Cut, Unreadable: r.Unreadable, Doubted: r.store.Doubted(), Unhosted: !r.Begun,
	}
}

// surveyor takes the inventory when it is first needed. That reads every row, which may take
// far longer than a call. The result holds for as long as the same stores are there, no read finds more damage,
// and it is not [inventory.stale].
type surveyor struct {
	mu     sync.Mutex
	take   func(*inventory) error // [Directory.takeInventory], unless a test feigns damage
	latest *inventory
}

func (s *surveyor) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.latest = nil
}

// doubtDamage has the stores read again if the last reading found damage, has been of use, and was not just now.
func (s *surveyor) doubtDamage() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if inv := s.latest; inv != nil {
		select {
		case <-inv.done:
			if inv.damaged && inv.served.Load() && inv.rested() {
				s.latest = nil
			}
		default:
		}
	}
}

// inventory waits for the inventory until ctx ends.
func (d *Directory) inventory(ctx context.Context) (*inventory, error) {
	stores, err := d.Disk.SetAside()
	if err != nil || len(stores) == 0 {
		return new(inventory), err
	}
	s := &d.surveyor
	s.mu.Lock()
	inv := s.latest
	same := func(a, b disk.Condemned) bool {
		return a.Path == b.Path && a.Forked() == b.Forked() && a.Doubted() == b.Doubted() && a.Excused == b.Excused
	}
	if inv == nil || inv.stale() || !slices.EqualFunc(inv.stores, stores, same) {
		inv = &inventory{stores: stores, ids: map[string]ident.History{}, done: make(chan struct{}), began: time.Now()}
		s.latest = inv
		take := s.take
		d.running.Go(func() {
			defer close(inv.done)
			if inv.err = take(inv); inv.err != nil {
				s.forget() // for the next caller to try again
			}
			inv.ended = time.Now()
		})
	}
	s.mu.Unlock()
	select {
	case <-inv.done:
		inv.served.Store(true)
		return inv, inv.err
	case <-ctx.Done():
		return nil, api.Errorf(api.CodeUnavailable, "it is still reading the disk that it set aside; try again, or allow longer with --timeout")
	}
}

func (d *Directory) takeInventory(inv *inventory) error {
	for _, store := range inv.stores {
		if err := d.addToInventory(inv, store); d.ctx.Err() != nil {
			return d.ctx.Err()
		} else if disk.IsDamage(err) {
			d.Env.Log.Warn("nothing can be salvaged from a disk that was set aside", "path", store.Path, "error", err)
			inv.noteUnread(store)
		} else if err != nil {
			return fmt.Errorf("reading %s: %w", store.Path, err)
		}
	}
	return nil
}

func (inv *inventory) noteUnread(store disk.Condemned) {
	inv.unread, inv.damaged = inv.unread || !store.Superseded, true
}

func (d *Directory) addToInventory(inv *inventory, store disk.Condemned) error {
	remains, err := store.Open()
	if err != nil {
		return err
	}
	defer remains.Close()
	if remains.Cluster != d.Disk.Remembered() {
		if remains.Cut != nil { // before it enrolled, as far as can be read
			inv.noteUnread(store)
		}
		return nil
	}
	if t, err := copied.read(remains.Rows()); err != nil && !disk.IsDamage(err) {
		return err
	} else if t != nil && (inv.table == nil || !recovery.Later(inv.table, t)) { // of two rivals', the one that was in use last
		inv.table = t
	}
	inv.ids[store.Path] = savedHistory(remains.Rows())
	replicas, err := replication.Survey(d.ctx, remains.Rows(), d.store.Actors)
	for _, r := range replicas {
		r.Cut = r.Cut || remains.Cut != nil // the whole store lacks its last writes
		inv.replicas = append(inv.replicas, keptReplica{r, store})
		inv.damaged = inv.damaged || r.Cut || len(r.Unreadable) > 0
	}
	if all, err := replication.ListReplicas(remains.Rows()); err != nil || len(all) > len(replicas) || remains.Cut != nil { // some may have come after the cut
		inv.noteUnread(store)
	}
	return err
}

// offered lists the replicas that a recovery may start from. What this node has been sent
// since it set them aside is newer, however long their logs are.
func (inv *inventory) offered(live []replication.Status) (holdings []placement.Holding) {
	live = slices.SortedFunc(slices.Values(live), func(a, b replication.Status) int { return cmp.Compare(a.Range.Start, b.Range.Start) })
	for _, r := range inv.replicas {
		start := r.Range.Start
		offerUpTo := func(end ident.Slice) {
			if h := r.holding(); start < end {
				h.Range = ident.Range{Start: start, End: end}
				h.Remnant = h.Remnant || h.Range != r.Range
				holdings = append(holdings, h)
			}
		}
		for _, l := range live {
			if l.Range.Overlaps(r.Range) { // perhaps only one half of a later split
				offerUpTo(l.Range.Start)
				start = l.Range.End
			}
		}
		offerUpTo(r.Range.End)
	}
	return holdings
}

// checkDescent refuses to offer a copy that has run elsewhere. Logs of two histories cannot be compared,
// and the conviction may have been false, so only an operator can choose.
func (inv *inventory) checkDescent(live []replication.Status) error {
	for _, r := range inv.replicas {
		if alone := (inventory{replicas: []keptReplica{r}}); r.store.Forked() && len(alone.offered(live)) > 0 {
			return api.Errorf(api.CodeConflict, "it has set aside a disk that may be a copy which has run elsewhere; move %s out of the data folder, "+
				"or if shards may restart from that history, delete the file CONDEMNED in it", r.store.Path)
		}
	}
	return nil
}

// histories tells of the stores that have something on offer, but for those that an operator has let count.
func (inv *inventory) histories(live []replication.Status) (stores []*pb.SetAsideStore) {
	for _, store := range inv.stores {
		alone := inventory{replicas: slices.DeleteFunc(slices.Clone(inv.replicas), func(r keptReplica) bool { return r.store.Path != store.Path })}
		// A restore adds only multiples of that number to an epoch.
		recovered := func(r keptReplica) bool { return r.Epoch%api.RecoveriesPerRestore != 0 }
		if !store.Excused && len(alone.offered(live)) > 0 {
			stores = append(stores, &pb.SetAsideStore{Path: store.Path, History: uint64(inv.ids[store.Path]), Recovered: slices.ContainsFunc(alone.replicas, recovered)})
		}
	}
	return stores
}

// nameOf also does for a survivor that the table has never had.
func nameOf(t *placement.Table, n ident.Node) string {
	if m := t.Member(n); m != nil {
		return m.Name
	}
	return "node " + n.String()
}

// importer brings in the rows of shards that a recovery restarts from a store that was set
// aside. It keeps such a store open from one shard to the next.
type importer struct {
	directory *Directory
	open      map[string]*disk.Remains
}

func (im *importer) bringIn(row *placement.Shard) error {
	d := im.directory
	inv, err := d.inventory(d.ctx)
	if err != nil {
		return err
	}
	saved, err := d.savedPromises()
	if err != nil {
		return err
	}
	row = new(withPromise(*row, decodeRows(saved).Shards))
	var best *keptReplica
	for _, r := range inv.replicas {
		if h := r.holding(); row.MayRestartFrom(&h) && (best == nil || h.Better(new(best.holding()), row.Range)) {
			best = &r
		}
	}
	// Without a promise, the try after a new inventory would take whatever is left.
	promised := row.Promised != placement.Promise{}
	if best == nil {
		if promised {
			inv.fellShort.Store(true)
		}
		return errors.New("the disk that it was to be salvaged from is no longer in the data folder, or has lost more than the plan said; " +
			"put it back, or run `keelhaul recover` again")
	}
	rows, err := im.rows(best.store)
	if err == nil {
		err = d.store.Import(rows, best.Salvageable, row.Range)
	}
	if errors.Is(err, replication.ErrMoreDamage) && promised {
		d.surveyor.forget() // the next plan must know of the damage
	}
	return err
}

func (im *importer) rows(store disk.Condemned) (*disk.Store, error) {
	if im.open[store.Path] == nil {
		remains, err := store.Open()
		if err != nil {
			return nil, replication.AsMoreDamage(err)
		}
		im.open[store.Path] = remains
	}
	return im.open[store.Path].Rows(), nil
}

func (im *importer) close() {
	for _, remains := range im.open {
		remains.Close()
	}
}
