// Package disk is a node's data folder: one store that holds every Raft
// log and every actor, and the few rows that say whose disk it is.
//
// The store is a write-ahead log, which is all that a commit fsyncs, a memtable, and a Pebble tree,
// which is the checkpoint. Read commit.go, entries.go, flusher.go, checkpoint.go and recover.go in that order.
//
// A node's identity belongs to its disk. An empty disk draws a new one, so it
// cannot contradict a vote that the lost disk cast. An old copy of a disk keeps
// the identity, so each disk also numbers its syncs, and remembers the highest
// number that it has seen from each peer. Package witness compares the two.
//
// A disk fails once and for good. After a failed sync nobody knows what the
// kernel kept, so nothing is retried: the folder is left as a power cut would
// have left it, every later [Disk.Sync] fails, and the node stops.
package disk

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/storage/disk/diskpb"
)

// The rows of [KindDisk].
var (
	identityKey = []byte{KindDisk, 'i'}
	syncsKey    = []byte{KindDisk, 's'}
	lineageKey  = []byte{KindDisk, 'l'}
	settledKey  = []byte{KindDisk, 'b'} // see [Disk.Settle]
	runsKey     = []byte{KindDisk, 'B'} // see [Runs]
	rulingsKey  = []byte{KindDisk, 'n'} // see [page]
	claimPrefix = []byte{KindDisk, 'c'} // followed by a peer's identity
	markPrefix  = []byte{KindDisk, 'w'} // followed by a peer's identity
	owedPrefix  = []byte{KindDisk, 'u'} // followed by a peer's identity; see [Disk.Unowned]
	stampPrefix = []byte{KindDisk, 'x'} // followed by a sync number; see [Stamp]
	heardPrefix = []byte{KindDisk, 'y'} // followed by a peer's identity; see [Disk.HearStamp]
	homePrefix  = []byte{KindDisk, 'o'} // followed by a peer's identity
	passedKey   = []byte{KindDisk, 'T'} // see [Disk.Passed]
	placesKey   = []byte{KindDisk, 'm'} // see [Disk.Arrive]
	reservedKey = []byte{KindDisk, 'R'} // see [Disk.Reserve]

	replayKey       = []byte{KindDisk, 'p'} // see [replayStart]
	reachKey        = []byte{KindDisk, 'r'} // the position of the last record that the tree has
	ingestedKey     = []byte{KindDisk, 'g'} // see [Disk.Ingest]
	ingestLoggedKey = []byte{KindDisk, 'h'}
)

// Disk is an open data folder.
type Disk struct {
	// DB is the store. Only [Disk.Sync], [Pending.Wait] and [Disk.Enrol] say that a
	// write is durable: the store's own methods go on reporting success on a failed disk.
	DB *Store

	failure
	space
	debt

	db      *pebble.DB
	env     env.Env
	folder  *folder
	guard   *guard
	cache   *pebble.Cache
	scratch scratch
	metrics *metrics

	retainer  *retainer
	foundFull bool // as in its [settings]

	checkpoints checkpointer
	compactions *scheduler
	manifest    atomic.Uint64 // the number of the latest that is in force
	flusher     flusher
	maintenance *maintenance
	waits       *writeWaits
	mayQuote    chan struct{} // see [Disk.UseVersion]

	name    string
	node    ident.Node
	cluster atomic.Uint64
	member  atomic.Bool // it has enrolled, or is about to

	order    chan struct{} // held while a sync takes its number and its place in the log
	numbered uint64        // the last number taken; guarded by order
	durable  atomic.Uint64
	trusted  atomic.Bool
	homes    homes
	passed   passed
	marks    marks
	stamps   stamps
	claims   claims
	lineage  lineage
	boots    boots
	reserved reserved

	watching sync.WaitGroup
	wedged   chan struct{}
	wedge    func()

	stop    chan struct{}
	stopped sync.WaitGroup
}

// An Option changes how a disk is opened.
type Option func(*settings)

type settings struct {
	memory  int64
	segment int64
	page    string

	foundFull bool // by an earlier attempt; see full_start.go
}

// WithMemory bounds the store's caches and write buffers, in bytes.
func WithMemory(bytes int64) Option { return func(s *settings) { s.memory = bytes } }

// WithSegments sets the size of the log's segments, unless that is zero. By default it follows
// the memory. Small ones let a short test recycle segments and make checkpoints.
func WithSegments(bytes int64) Option { return func(s *settings) { s.segment = bytes } }

// Open opens the data folder dir for the node of that name, and creates it if
// need be. A store that an earlier run found corrupt or stale is set aside first.
func Open(e env.Env, dir, name string, options ...Option) (*Disk, error) {
	s := settings{memory: defaultMemory}
	for _, option := range options {
		option(&s)
	}
	e.FS = withKnownSize{retryOpens(e.FS, e.Log)}
	folder, err := openFolder(e, dir)
	if err != nil {
		return nil, err
	}
	d, err := open(e, folder, name, s)
	if outOfRoom(err) && d.retainer.surveyed && !d.isWedged() && removeLitter(folder, name) {
		e.Log.Warn("the disk is too full for an ordinary start; freeing what the store does not need")
		folder.dropBallast()
		s.foundFull = true
		d, err = open(e, folder, name, s)
	}
	if err != nil {
		_ = folder.close()
		return nil, err
	}
	// Before the node takes any write. If there is no room yet, [Disk.WatchRoom] tries again.
	if usage, err := d.measure(); err == nil {
		d.takeBallast(usage)
	}
	return d, nil
}

// open is one attempt at a start. If that fails, the disk's store is closed.
func open(e env.Env, folder *folder, name string, s settings) (*Disk, error) {
	d := &Disk{
		env:    e,
		folder: folder,
		name:   name,
		order:  make(chan struct{}, 1),
		marks:  newMarks(),
		claims: newClaims(),
		wedged: make(chan struct{}),
		stop:   make(chan struct{}),
	}
	d.failure = failure{folder: folder, reverted: d.lineage.disown, failed: make(chan struct{})}
	d.space = space{env: e, dir: folder.dir, failure: &d.failure, short: make(chan struct{}, 1), pressed: make(chan struct{}, 1)}
	d.waits = newWriteWaits(e.Log, func() []any { return lagFigures(&d.flusher) })
	d.debt = debt{
		failure: &d.failure, held: &d.waits.compaction,
		tolerated: flushesGathered(s.memory) + flushesMeanwhile, reshaped: make(chan struct{}, 1),
	}
	d.wedge = sync.OnceFunc(func() { close(d.wedged) })
	syncs := newSyncHistogram()
	files := &retainer{FS: e.FS}
	d.retainer, d.foundFull = files, s.foundFull
	d.guard = newGuard(files, d.Fail, d.failed, syncs, e.Files)
	d.checkpoints = checkpointer{
		failure: &d.failure, debt: &d.debt, waits: &d.waits.checkpoint,
		stop: d.stop, wake: make(chan struct{}, 1), busy: make(chan struct{}, 1),
	}
	d.checkpoints.released.Store(new(make(chan struct{})))
	d.guard.debt = &d.debt
	if d.Fail(folder.makeDir(folder.store)); d.Err() == nil {
		d.Fail(files.survey(folder.store))
	}
	if d.Err() == nil {
		d.openStore(s)
	}
	if d.Err() == nil {
		d.Fail(d.load())
	}
	if d.Err() == nil {
		d.Fail(d.lineage.open(d, s.page))
	}
	if err := d.Err(); err != nil {
		_ = d.closeStore() // it has failed already
		if _, refused := errors.AsType[refusal](err); (refused || outOfRoom(err)) && !d.isWedged() {
			err = errors.Join(err, files.undo(folder))
		}
		return d, err
	}
	files.release()
	d.DB.brake = d.checkpoints.brake
	d.DB.log.RecordEveryEnd(folder.alone.Load())
	d.maintenance = newMaintenance(d)
	d.metrics = &metrics{store: d.DB, space: &d.space, stalled: d.guard.stalled, debt: d.Debt, syncs: syncs, waits: d.waits.seconds}
	e.Metrics.MustRegister(d.metrics)
	d.stopped.Go(d.saveMarks)
	d.stopped.Go(d.saveClaims)
	d.mayQuote = make(chan struct{}, 1)
	d.stopped.Go(d.beginQuoting)
	d.watching.Go(func() { d.debt.watch(d.DB.tree, d.stop) })
	d.watching.Go(d.checkpoints.run)
	d.watching.Go(func() { d.maintenance.run(d.stop, d.failed) })
	return d, nil
}

// Identity says whose a store is, and how far it has come. Only Syncs is set before it enrols.
type Identity struct {
	Name    string
	Node    ident.Node
	Cluster ident.Cluster
	Syncs   uint64
}

func loadIdentity(r Reader) (Identity, error) {
	var syncs uint64
	if err := get(r, syncsKey, func(row []byte) error {
		if len(row) != 8 {
			return errors.New("it is no number")
		}
		syncs = binary.BigEndian.Uint64(row)
		return nil
	}); err != nil {
		return Identity{}, err
	}
	var id diskpb.Identity
	err := get(r, identityKey, id.UnmarshalVT)
	return Identity{id.Name, ident.Node(id.Node), ident.Cluster(id.Cluster), syncs}, err
}

var errNoIdentity = fmt.Errorf("%w: it held a cluster, and now has no identity", ErrCorrupt)

// checkName fails if the store is another node's.
func (d *Disk) checkName() error {
	id, err := loadIdentity(d.DB)
	return cmp.Or(err, id.belongsTo(d.name))
}

func (id Identity) belongsTo(name string) error {
	if id.Node != 0 && id.Name != name {
		return refusal{fmt.Errorf("it belongs to node %q, not %q; use --name %s, or another --data", id.Name, name, id.Name)}
	}
	return nil
}

// refusal is an error that says nothing against the store or its device.
type refusal struct{ error }

// load reads the disk's own rows.
func (d *Disk) load() error {
	id, err := loadIdentity(d.DB)
	switch {
	case err != nil:
		return err
	case id.Node == 0:
		if err := cmp.Or(d.folder.checkNeverEnrolled(), d.getNumber(reservedKey, &d.reserved.earlier)); err != nil {
			return err
		}
	default: // a crash may have come between its enrolment and the record of that
		if err := d.folder.recordCluster(id.Cluster); err != nil {
			return err
		}
	}
	if err := errors.Join(d.homes.load(d), d.get(passedKey, d.passed.decode)); err != nil {
		return err
	}
	d.numbered, d.node = id.Syncs, id.Node
	d.durable.Store(id.Syncs)
	d.cluster.Store(uint64(id.Cluster))
	d.member.Store(id.Node != 0)
	d.trusted.Store(d.node == 0) // a new identity has no past to contradict
	for d.node == 0 {
		d.node = ident.Node(d.env.Rand.Uint64())
	}
	return errors.Join(d.marks.load(d.DB), d.stamps.load(d.DB), d.claims.load(d.DB), d.boots.load(d))
}

// get decodes the row at key, if there is one.
func (d *Disk) get(key []byte, decode func([]byte) error) error { return get(d.DB, key, decode) }

type getter interface {
	Get(key []byte) ([]byte, io.Closer, error)
}

func get(r getter, key []byte, decode func([]byte) error) error {
	value, closer, err := r.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	if err := decode(value); err != nil {
		return fmt.Errorf("%w: row %q: %w", ErrCorrupt, key, err)
	}
	return nil
}

// Node is this disk's identity. It is drawn anew by each Open until [Disk.Enrol] saves it.
func (d *Disk) Node() ident.Node { return d.node }

// Cluster is the cluster that the disk is enrolled in, or zero.
func (d *Disk) Cluster() ident.Cluster { return ident.Cluster(d.cluster.Load()) }

// Remembered is the cluster that any store in this data folder has enrolled in, or zero. It
// outlasts a store that is set aside, so that no other cluster is founded or joined over that.
func (d *Disk) Remembered() ident.Cluster { return ident.Cluster(d.folder.cluster.Load()) }

func (d *Disk) putIdentity(b *Batch, node ident.Node, c ident.Cluster) error {
	if have := d.Remembered(); have != 0 && have != c {
		return fmt.Errorf("this disk belongs to cluster %v and cannot enrol in %v", have, c)
	}
	id, err := (&diskpb.Identity{Node: uint64(node), Cluster: uint64(c), Name: d.name}).MarshalVT()
	if err != nil {
		return err
	}
	b.Set(identityKey, id)
	return nil
}

// Enrol commits b, synced, together with the disk's identity as a member of c.
func (d *Disk) Enrol(b *Batch, c ident.Cluster) error {
	if err := d.putIdentity(b, d.node, c); err != nil {
		return err
	}
	d.member.Store(true)
	if err := d.Sync(b); err != nil {
		return err
	}
	d.cluster.Store(uint64(c))
	d.Fail(d.folder.recordCluster(c))
	return d.Err()
}

// Syncs is the number of the last sync that is known to be on the disk. No
// crash takes it back, so a peer that saw a higher one saw a newer disk.
func (d *Disk) Syncs() uint64 { return d.durable.Load() }

// Trust declares that this is the newest copy of the disk. Until then the sync
// number stands still, or an old copy could raise it past the marks that expose it.
func (d *Disk) Trust() { d.trusted.Store(true) }

// Trusted reports whether the disk is new, or [Disk.Trust] was called.
func (d *Disk) Trusted() bool { return d.trusted.Load() }

// SetAlone records whether this node is the whole cluster. Only an operator
// sets the disk of such a node aside, because there is nothing to rebuild it from.
// Nor can a peer show that its log has lost its tail, so the log records each end.
func (d *Disk) SetAlone(alone bool) {
	d.DB.log.RecordEveryEnd(alone)
	d.Fail(d.folder.setAlone(alone))
}

// Stalled reports whether a write has been stuck for two seconds or so, or reads hang.
// If so, it may take a while on starved processors: see wake.Blocked.
func (d *Disk) Stalled() bool { return d.guard.stalled() }

// Close saves the marks and releases the folder. Everything else must have
// stopped using the disk.
func (d *Disk) Close() (err error) {
	if errors.Is(d.Err(), ErrStale) {
		err = d.folder.setAlone(false) // only a peer can show that, so it is a copy from before the cluster grew
	}
	return errors.Join(err, d.closeStore(), d.folder.close())
}

func (d *Disk) isWedged() bool {
	select {
	case <-d.wedged:
		return true
	default:
		return false
	}
}

func (d *Disk) closeStore() error {
	close(d.stop)
	d.stopped.Wait()
	d.lineage.close()
	if d.metrics != nil {
		d.env.Metrics.Unregister(d.metrics)
		d.metrics.close()
	}
	var err error
	if !d.isWedged() { // or Pebble is parked, perhaps with its locks held
		d.watching.Wait()
		if d.db != nil {
			err = d.DB.tree.Close()
		}
	}
	d.guard.tableSyncs.await()
	if log := d.guard.log.Load(); log != nil {
		err = errors.Join(err, log.Close())
	}
	return err
}
