package disk

import (
	"encoding/binary"
	"errors"
	"sync/atomic"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

// page keeps the disk's sync number a second time, in mapped memory outside the data
// folder. It outlives the process, and no restore of the folder takes it back.
//
// Invariant: a number is stored here after its sync and before it leaves the node. So
// a disk that is behind its page is an old copy, and a crash never makes it look like one.
// Only a trusted disk numbers its syncs, so an old copy cannot write its own evidence.
type page struct {
	node atomic.Uint64 // whose it is; stored last, so a crash leaves no half of a new page
	// id is drawn with the page, and so stands for one boot of one machine.
	id    atomic.Uint64
	syncs atomic.Uint64 // zero until the first numbered sync
	// rulings counts the syncs that saved claims. Those of a disk that is not trusted take no
	// number, yet a copy from before one would grant a peer's number a second time. Only a
	// disk that agrees with the page counts them, so that an old copy leaves no trace against the original.
	rulings atomic.Uint64
}

// WithPage keeps the disk's page in that file, which nothing else may use, and which
// must be lost whenever a store to it might be. By default a page ends with the process.
func WithPage(path string) Option { return func(s *settings) { s.page = path } }

// PageVerdict is what a disk's page said of it when it was opened.
type PageVerdict int

const (
	// PageLost says nothing: the machine has rebooted, or the disk last ran on another.
	PageLost PageVerdict = iota
	// PageAgrees means that the disk has every sync that was made with this page.
	PageAgrees
	// PageAhead means that the disk has been rolled back.
	PageAhead
)

// Origin is what a disk can show about itself when it is opened. Package witness weighs it.
type Origin struct {
	Claim   Claim
	Verdict PageVerdict
	// Rebooted says that the page has no record of this disk. After a revert it has one, though that proves nothing.
	Rebooted bool
}

// lineage ties the disk to its page. The first numbered sync of each life saves it.
type lineage struct {
	page  *page
	unmap func() // nil if the page is ordinary memory
	node  uint64 // the disk's identity

	generation uint64 // the machine's as the disk was opened; zero if unknown

	origin  Origin
	rulings uint64 // on the disk; changed only by [Disk.saveClaims], and only if the page agrees
	unsaved []byte // the row; guarded by Disk.order
}

// open maps the page, and compares it with a disk that has been loaded.
func (l *lineage) open(d *Disk, path string) error {
	var lastPage uint64
	err := d.get(lineageKey, func(row []byte) (err error) {
		lastPage, _, err = decodePair(row) // the second number is no longer used
		return err
	})
	if err = errors.Join(err, d.getNumber(rulingsKey, &l.rulings)); err != nil {
		return err
	}
	l.mapPage(d.env, path)
	l.noteGeneration(d.env, path)

	p := l.page
	l.node, l.origin.Claim = uint64(d.node), Claim{Syncs: d.Syncs(), Page: p.id.Load()}
	if !l.owns() {
		l.origin.Claim.Page = d.env.Rand.Uint64() | 1
	}
	l.unsaved = encodePair(l.origin.Claim.Page, 0)
	if p.node.Load() == 0 {
		l.take()
	}
	seen := p.syncs.Load()
	if l.origin.Rebooted = !l.owns() || seen == 0; !l.owns() {
		return nil
	}
	switch ranHere := seen > 0 && lastPage == p.id.Load(); {
	case seen > d.Syncs():
		l.origin.Verdict = PageAhead
	case d.Rival(seen):
		l.origin.Verdict = PageAhead
	case ranHere && p.rulings.Load() > l.rulings:
		l.origin.Verdict = PageAhead
	case ranHere:
		l.origin.Verdict = PageAgrees
	}
	return nil
}

func (l *lineage) owns() bool { return l.page.node.Load() == l.node }

// take makes the page this disk's. An earlier identity's is destroyed, and with it that disk's
// proof that it is current. So this waits until the disk is both trusted and a member: the
// empty disk of a node that is refused, or a retired one, may yet make way for the true one.
//
// Every later sync is recorded, and has a higher number than those that were not.
func (l *lineage) take() {
	if l.owns() {
		return
	}
	p := l.page
	p.node.Store(0)
	p.syncs.Store(0)
	p.rulings.Store(l.rulings)
	p.id.Store(l.origin.Claim.Page)
	p.node.Store(l.node)
}

// disown makes the page stand for another boot than the one that the disk has saved. Ids are odd.
func (l *lineage) disown() {
	if l.owns() {
		l.page.id.Add(2)
	}
}

// record stores the number of a sync that has returned.
func (l *lineage) record(number uint64) {
	if l.owns() {
		raise(&l.page.syncs, number)
	}
}

func (l *lineage) mapPage(e env.Env, path string) {
	l.page = new(page)
	if path == "" || e.Map == nil {
		return
	}
	memory, unmap, err := e.Map(path, int(unsafe.Sizeof(page{})))
	if err != nil {
		e.Log.Warn("this node has no page in --run-dir, so each restart counts as a reboot", "err", err)
		return
	}
	l.page, l.unmap = (*page)(unsafe.Pointer(unsafe.SliceData(memory))), unmap
}

// drain adds the row to a batch that is about to take a number.
func (l *lineage) drain(b *Batch, member bool) {
	if member {
		l.take()
	}
	row := l.unsaved
	if row == nil || !l.owns() {
		return
	}
	l.unsaved = nil
	if l.origin.Verdict == PageAhead { // trusted in spite of it, so the count goes on from here
		// The disk that was given up may be further on than this one will long be. It must no longer name the page.
		row = encodePair(l.page.id.Add(2), 0)
		l.page.syncs.Store(min(l.page.syncs.Load(), l.origin.Claim.Syncs))
	}
	if l.origin.Verdict != PageAgrees {
		l.page.rulings.Store(l.rulings)
	}
	b.Set(lineageKey, row)
}

func (l *lineage) close() {
	if l.unmap != nil {
		l.unmap()
	}
}

// Origin is what the disk could show about itself when it was opened.
func (d *Disk) Origin() Origin { return d.lineage.origin }

// getNumber reads a row of one number into n, if there is one.
func (d *Disk) getNumber(key []byte, n *uint64) error {
	return d.get(key, func(row []byte) error {
		if len(row) != 8 {
			return errors.New("it is no number")
		}
		*n = binary.BigEndian.Uint64(row)
		return nil
	})
}

func encodePair(a, b uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, a), b)
}

func decodePair(row []byte) (a, b uint64, err error) {
	if len(row) != 16 {
		return 0, 0, errors.New("it is not two numbers")
	}
	return binary.BigEndian.Uint64(row), binary.BigEndian.Uint64(row[8:]), nil
}
