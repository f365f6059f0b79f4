package membership

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

const (
	// A contact is one byte, so that those of 1,000 seats fit in one packet: seven
	// bits of age, and one that says whether the node was then willing to host.
	ageUnit    = 32 * time.Millisecond
	tooOld     = math.MaxInt8 // older than a lease, or never
	willingBit = tooOld + 1

	// rowSeats is how many seats share one hash of their identities.
	rowSeats = 32
)

// contacts records when this node was last in two-way contact with each seat of
// the roster, directly or through a chain of such contacts.
//
// The invariant: if last[s] is t, then at or after t, seat s answered a
// question, and that answer has reached us along a chain of answers, each to a
// question of its receiver's own.
//
// A peer's answer says how long ago its own contacts were. We do not know when
// it wrote that, but it cannot have been before we asked, so we count back from
// the time of our question. Every delay, whether in the network, in a socket's
// buffer or in a stopped process, thus makes a contact look older than it was,
// and so does rounding. After a cut, no time on either side can move past the
// moment of the cut for a seat on the other, and a cut in one direction is as
// good as one in both. Clocks need not agree; they need only run at about the
// same rate for a few seconds.
type contacts struct {
	self    ident.Node
	seats   []Seat
	last    []instant          // by seat
	willing []bool             // by seat, as of that contact
	sources []ident.Node       // by seat, the peer whose answer brought that contact
	rows    []uint32           // a hash of the identities in each row of seats
	index   map[ident.Node]int // the taken seats
	table   uint64             // the version that the roster was taken from
}

// reseat changes the roster. A contact is with a node and not with a seat, so
// whoever takes over a seat inherits nothing.
func (c *contacts) reseat(seats []Seat) {
	next := contacts{
		self:    c.self,
		seats:   slices.Clone(seats),
		last:    make([]instant, len(seats)),
		willing: make([]bool, len(seats)),
		sources: make([]ident.Node, len(seats)),
		index:   make(map[ident.Node]int, len(seats)),
	}
	for i, s := range seats {
		if s.ID != 0 {
			next.index[s.ID] = i
			if was, ok := c.index[s.ID]; ok {
				next.last[i], next.willing[i], next.sources[i] = c.last[was], c.willing[was], c.sources[was]
			}
		}
	}
	for row := range slices.Chunk(seats, rowSeats) {
		var ids [8 * rowSeats]byte
		for i, s := range row {
			binary.BigEndian.PutUint64(ids[8*i:], uint64(s.ID))
		}
		next.rows = append(next.rows, uint32(xxhash.Sum64(ids[:])))
	}
	*c = next
}

func (c *contacts) seated() bool {
	_, ok := c.index[c.self]
	return ok
}

// outdatedBy reports whether a peer, by the version of its table and its rows, goes by a later roster.
// Ours may be any number of changes behind, and a majority of it then need not overlap one of theirs.
func (c *contacts) outdatedBy(table uint64, rows []uint32) bool {
	return table > c.table && !slices.Equal(rows, c.rows)
}

// with returns the time of the last contact with a node.
func (c *contacts) with(id ident.Node) instant {
	if i, ok := c.index[id]; ok {
		return c.last[i]
	}
	return never
}

// touch records a direct contact.
func (c *contacts) touch(id ident.Node, t instant) {
	if i, ok := c.index[id]; ok && t >= c.last[i] {
		c.last[i], c.sources[i] = t, id
	}
}

// towards returns the first node on the chain by which the last contact with a node came, or that node if there is none.
func (c *contacts) towards(id ident.Node) ident.Node {
	if i, ok := c.index[id]; ok && c.sources[i] != 0 {
		return c.sources[i]
	}
	return id
}

// declare records whether this node is willing.
func (c *contacts) declare(willing bool) {
	if i, ok := c.index[c.self]; ok {
		c.willing[i] = willing
	}
}

// ages returns how long ago each contact was, rounded up, with its [willingBit].
func (c *contacts) ages(now instant) []byte {
	c.touch(c.self, now)
	ages := make([]byte, len(c.last))
	for i, t := range c.last {
		ages[i] = byte(min((now.since(t)+ageUnit-1)/ageUnit, tooOld))
		if c.willing[i] {
			ages[i] |= willingBit
		}
	}
	return ages
}

// merge takes in the ages with which a peer answered the question that we sent
// at the given time. While a new roster spreads, the peer may mean other nodes
// by some seats. The rows that hold those are skipped, and the rest still count.
func (c *contacts) merge(from ident.Node, asked instant, ages []byte, rows []uint32) {
	for i, b := range ages[:min(len(ages), len(c.seats), len(rows)*rowSeats)] {
		age, row, id := b&^willingBit, i/rowSeats, c.seats[i].ID
		if age == tooOld || rows[row] != c.rows[row] || id == 0 {
			continue
		}
		if t := asked.add(-time.Duration(age) * ageUnit); t >= c.last[i] {
			c.last[i], c.sources[i] = t, from
			if id != c.self {
				c.willing[i] = b&willingBit != 0
			}
		}
	}
}

// majority returns the latest time since which we have been in contact with
// more than half of the roster, ourselves included, or never.
func (c *contacts) majority(now instant) instant {
	if !c.seated() {
		return never
	}
	var seatsByAge [tooOld + 1]int
	for i, b := range c.ages(now) {
		if !c.seats[i].Provisional {
			seatsByAge[b&^willingBit]++
		}
	}
	count := 0
	for age, n := range seatsByAge[:tooOld] {
		if count += n; count > len(c.index)/2 {
			return now.add(-time.Duration(age) * ageUnit)
		}
	}
	return never
}
