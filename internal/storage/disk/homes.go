package disk

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// keptMoves is for how many places a disk remembers its last departure. To a peer that
// knows it at an earlier one it looks like a copy.
const keptMoves = 4096

// homes holds where this disk has run, and where each peer's does. By these, package
// membership tells a node that has moved from a copy of it.
type homes struct {
	place ident.Place
	moves []ident.Move // oldest first

	mu      sync.Mutex
	peers   map[ident.Node]ident.Home
	unsaved map[ident.Node]struct{}
}

func (h *homes) load(d *Disk) error {
	h.peers, h.unsaved = map[ident.Node]ident.Home{}, map[ident.Node]struct{}{}
	return errors.Join(d.get(placesKey, h.decodePlaces), eachPeer(d.DB, homePrefix, func(peer ident.Node, row []byte) error {
		place, since, err := decodePair(row)
		h.peers[peer] = ident.Home{Place: ident.Place(place), Since: since}
		return err
	}))
}

// The row at [placesKey] is the present place, and then a pair of numbers for each move.
func (h *homes) decodePlaces(row []byte) error {
	if len(row) < 4 {
		return errors.New("it is no place")
	}
	h.place = ident.Place(binary.BigEndian.Uint32(row))
	for pair := range slices.Chunk(row[4:], 16) {
		from, syncs, err := decodePair(pair)
		if err != nil {
			return err
		}
		h.moves = append(h.moves, ident.Move{From: ident.Place(from), Syncs: syncs})
	}
	return nil
}

// Arrive records where the disk runs in this life, and returns its latest moves, oldest first.
// It is called once, before [Disk.Trust]. It waits for a sync: once peers have heard from this
// place, a disk that had no record of it would look to them like a copy.
func (d *Disk) Arrive(at ident.Place) []ident.Move {
	h := &d.homes
	if h.place == at {
		return h.moves
	}
	if h.place != 0 && d.Cluster() != 0 {
		h.moves = slices.DeleteFunc(h.moves, func(m ident.Move) bool { return m.From == h.place })
		h.moves = append(h.moves[max(0, len(h.moves)+1-keptMoves):], ident.Move{From: h.place, Syncs: d.Syncs()})
	}
	h.place = at
	row := binary.BigEndian.AppendUint32(nil, uint32(at))
	for _, m := range h.moves {
		row = append(row, encodePair(uint64(m.From), m.Syncs)...)
	}
	b := d.DB.NewBatch()
	b.Set(placesKey, row)
	d.Fail(errors.Join(d.sync(b, false), b.Close()))
	return h.moves
}

// Home is where a peer's disk runs. It is zero if none was set.
func (d *Disk) Home(peer ident.Node) ident.Home {
	d.homes.mu.Lock()
	defer d.homes.mu.Unlock()
	return d.homes.peers[peer]
}

// SetHome does not block. The home is saved no later than any mark that is noted after it.
func (d *Disk) SetHome(peer ident.Node, home ident.Home) {
	d.homes.mu.Lock()
	defer d.homes.mu.Unlock()
	d.homes.peers[peer], d.homes.unsaved[peer] = home, struct{}{}
}

// drain adds the unsaved homes to b, which has its marks already.
func (h *homes) drain(b *Batch) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for peer := range h.unsaved {
		home := h.peers[peer]
		b.Set(binary.BigEndian.AppendUint64(slices.Clone(homePrefix), uint64(peer)), encodePair(uint64(home.Place), home.Since))
	}
	clear(h.unsaved)
}
