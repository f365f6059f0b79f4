package disk

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/wake"
)

// Marks ride on the node's own syncs. These bound the wait when there are none.
const (
	witnessDelay = 100 * time.Millisecond
	glimpseDelay = 5 * time.Second
)

// marks holds the highest sync number seen from each peer.
type marks struct {
	wake chan struct{} // there may be urgent marks

	mu       sync.Mutex
	highest  map[ident.Node]uint64
	urgent   map[ident.Node]struct{} // unsaved, and due with the next sync
	glimpsed map[ident.Node]struct{} // unsaved, and made urgent now and then
}

func newMarks() marks {
	return marks{
		wake:     make(chan struct{}, 1),
		highest:  map[ident.Node]uint64{},
		urgent:   map[ident.Node]struct{}{},
		glimpsed: map[ident.Node]struct{}{},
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

func (m *marks) note(peer ident.Node, syncs uint64, urgent bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	known := m.highest[peer]
	_, unsaved := m.glimpsed[peer] // gossip may have brought this number first
	if syncs <= known && !(urgent && unsaved) {
		return
	}
	m.highest[peer] = max(known, syncs)
	// A first mark is what makes this disk a witness of that peer at all.
	if !urgent && known != 0 {
		m.glimpsed[peer] = struct{}{}
		return
	}
	delete(m.glimpsed, peer)
	m.urgent[peer] = struct{}{}
	wake.Up(m.wake)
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
	for peer := range m.urgent {
		b.SetEntry(marksLog, uint64(peer), encodePair(uint64(peer), m.highest[peer]))
	}
	clear(m.urgent)
}

func (m *marks) load(s *Store) error {
	r := s.Entries(marksLog)
	defer r.Close()
	var malformed error
	err := r.Scan(0, func(value []byte) bool {
		peer, syncs, err := decodePair(value)
		if err != nil {
			malformed = fmt.Errorf("%w: a mark: %w", ErrCorrupt, err)
		}
		m.highest[ident.Node(peer)] = syncs
		return err == nil
	})
	return errors.Join(err, malformed)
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
