package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// Marks ride on the node's own syncs. These bound the wait when there are none.
const (
	witnessDelay = 100 * time.Millisecond
	glimpseDelay = 5 * time.Second
)

const (
	// unownedKept bounds the earlier boots that are remembered of a peer.
	unownedKept = 16
	// lateNumbers is for how long after a peer's question a higher number may still be from its last life.
	lateNumbers = time.Minute
)

// marks holds the highest sync number seen from each peer.
type marks struct {
	wake chan struct{} // there may be urgent marks

	mu       sync.Mutex
	highest  map[ident.Node]uint64
	urgent   map[ident.Node]struct{} // unsaved, and due with the next sync
	glimpsed map[ident.Node]struct{} // unsaved, and made urgent now and then

	// The last marks of a peer's earlier boots, oldest first, until it has owned to them. They are saved
	// with the mark that replaced them, or a restart would clear a copy.
	unowned map[ident.Node][]uint64
	owing   map[ident.Node]bool // some are in its row
	// Not saved is when a peer asked for its mark as it started, until that start is surely over,
	// or whose latest boot was first heard of without such a question.
	announced   map[ident.Node]time.Time
	unannounced map[ident.Node]bool
}

func newMarks() marks {
	return marks{
		wake:     make(chan struct{}, 1),
		highest:  map[ident.Node]uint64{},
		urgent:   map[ident.Node]struct{}{},
		glimpsed: map[ident.Node]struct{}{},
		unowned:  map[ident.Node][]uint64{},
		owing:    map[ident.Node]bool{},

		announced:   map[ident.Node]time.Time{},
		unannounced: map[ident.Node]bool{},
	}
}

// Witness notes a peer's sync number that came with a vote or an
// acknowledgement. It is saved by the next sync, and within about 100 ms.
func (d *Disk) Witness(peer ident.Node, syncs uint64) { d.marks.note(peer, syncs, true) }

// Glimpse notes a peer's sync number that came by gossip. It is saved within
// seconds. Zero says nothing, and is ignored.
func (d *Disk) Glimpse(peer ident.Node, syncs uint64) { d.marks.note(peer, syncs, false) }

// Mark is the highest sync number seen from the peer, or zero if none was.
func (d *Disk) Mark(peer ident.Node) uint64 {
	d.marks.mu.Lock()
	defer d.marks.mu.Unlock()
	return d.marks.highest[peer]
}

// ForgetMarks gives up what is known of all peers' disks, as of the next sync.
func (d *Disk) ForgetMarks() {
	d.marks.mu.Lock()
	defer d.marks.mu.Unlock()
	for peer := range d.marks.highest {
		d.marks.hasten(peer)
	}
	clear(d.marks.highest)
	clear(d.marks.unowned)
}

// Unowned is the oldest mark that an unannounced boot of the peer has replaced, and for which
// [Disk.Owned] was not called. It is zero if there is none.
func (d *Disk) Unowned(peer ident.Node) uint64 {
	d.marks.mu.Lock()
	defer d.marks.mu.Unlock()
	if left := d.marks.unowned[peer]; len(left) > 0 {
		return left[0]
	}
	return 0
}

// Owned notes that the peer answers for that mark, and reports whether it was [Disk.Unowned].
func (d *Disk) Owned(peer ident.Node, mark uint64) bool {
	d.marks.mu.Lock()
	defer d.marks.mu.Unlock()
	left := d.marks.unowned[peer]
	if len(left) == 0 || left[0] != mark {
		return false
	}
	d.marks.unowned[peer] = left[1:]
	if d.marks.owing[peer] {
		d.marks.hasten(peer)
	}
	return true
}

// Announce notes that a peer is starting, and has asked for its mark.
func (d *Disk) Announce(peer ident.Node) {
	d.marks.mu.Lock()
	defer d.marks.mu.Unlock()
	d.marks.announced[peer] = time.Now()
	delete(d.marks.unannounced, peer)
}

// Unannounced reports whether the peer's latest boot was news since the disk was opened, and came with no [Disk.Announce].
func (d *Disk) Unannounced(peer ident.Node) bool {
	d.marks.mu.Lock()
	defer d.marks.mu.Unlock()
	return d.marks.unannounced[peer]
}

func (m *marks) note(peer ident.Node, syncs uint64, urgent bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	known := m.highest[peer]
	_, unsaved := m.glimpsed[peer] // gossip may have brought this number first
	if syncs <= known && !(urgent && unsaved) {
		return
	}
	if known < BootStart(syncs) {
		m.noteBoot(peer, known)
	} else if at, ok := m.announced[peer]; ok && syncs > known && time.Since(at) > lateNumbers {
		delete(m.announced, peer) // it went on in the same boot
	}
	m.highest[peer] = max(known, syncs)
	// A first mark is what makes this disk a witness of that peer at all.
	if !urgent && known != 0 {
		m.glimpsed[peer] = struct{}{}
		return
	}
	m.hasten(peer)
}

// hasten needs mu.
func (m *marks) hasten(peer ident.Node) {
	delete(m.glimpsed, peer)
	m.urgent[peer] = struct{}{}
	wake.Up(m.wake)
}

// noteBoot needs mu.
func (m *marks) noteBoot(peer ident.Node, lastMark uint64) {
	_, announced := m.announced[peer]
	delete(m.announced, peer)
	m.unannounced[peer] = !announced
	if lastMark != 0 && !announced { // or the peer has weighed it as it started
		left := append(m.unowned[peer], lastMark)
		m.unowned[peer] = left[max(len(left)-unownedKept, 0):]
	}
}

// due reports whether any marks are urgent, after making them all so if all is set.
func (m *marks) due(all bool) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if all {
		for peer := range m.glimpsed {
			m.urgent[peer] = struct{}{}
		}
		clear(m.glimpsed)
	}
	return len(m.urgent) > 0
}

// drain adds the urgent marks to b.
func (m *marks) drain(b *Batch) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var key, value [16]byte
	for peer := range m.urgent {
		b.Set(
			binary.BigEndian.AppendUint64(append(key[:0], markPrefix...), uint64(peer)),
			binary.BigEndian.AppendUint64(value[:0], m.highest[peer]))
		if left := m.unowned[peer]; m.owing[peer] || len(left) > 0 {
			var row []byte
			for _, mark := range left {
				row = binary.BigEndian.AppendUint64(row, mark)
			}
			b.Set(binary.BigEndian.AppendUint64(append(key[:0], owedPrefix...), uint64(peer)), row)
			m.owing[peer] = len(left) > 0
		}
	}
	clear(m.urgent)
}

func (m *marks) load(db Reader) error {
	err := eachPeer(db, owedPrefix, func(peer ident.Node, row []byte) error {
		if len(row)%8 != 0 {
			return errors.New("it is no list of marks")
		}
		for mark := range slices.Chunk(row, 8) {
			m.unowned[peer] = append(m.unowned[peer], binary.BigEndian.Uint64(mark))
		}
		m.owing[peer] = len(row) > 0
		return nil
	})
	if err != nil {
		return err
	}
	return eachPeer(db, markPrefix, func(peer ident.Node, row []byte) error {
		if len(row) != 8 {
			return errors.New("it is no mark")
		}
		m.highest[peer] = binary.BigEndian.Uint64(row)
		return nil
	})
}

// eachPeer decodes the rows whose keys are the prefix and a peer's identity.
func eachPeer(db Reader, prefix []byte, decode func(peer ident.Node, row []byte) error) error {
	end := slices.Clone(prefix)
	end[len(end)-1]++
	it, err := db.NewIter(Span{Start: prefix, End: end})
	if err != nil {
		return err
	}
	defer it.Close()
	for it.First(); it.Valid(); it.Next() {
		peer := it.Key()[len(prefix):]
		if len(peer) != 8 {
			return fmt.Errorf("%w: row %q names no peer", ErrCorrupt, it.Key())
		}
		row, err := it.Value()
		if err != nil {
			return err
		}
		if err := decode(ident.Node(binary.BigEndian.Uint64(peer)), row); err != nil {
			return fmt.Errorf("%w: row %q: %w", ErrCorrupt, it.Key(), err)
		}
	}
	return it.Error()
}

// saveMarks saves the marks that no other sync picks up. Its syncs take no
// number: two idle nodes would otherwise record each other's recording for ever.
func (d *Disk) saveMarks() {
	save := func(all bool) {
		if d.marks.due(all) {
			b := d.DB.NewBatch()
			defer b.Close()
			_ = d.sync(b, false) // an error has failed the disk
		}
	}
	lazy := time.NewTicker(glimpseDelay)
	defer lazy.Stop()
	defer save(true)
	for {
		select {
		case <-d.stop:
			return
		case <-lazy.C:
			save(true)
		case <-d.marks.wake:
			select {
			case <-d.stop:
			case <-time.After(d.env.Pulse.Until(witnessDelay)):
				save(false)
			}
		}
	}
}
