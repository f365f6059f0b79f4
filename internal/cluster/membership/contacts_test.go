package membership

import (
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/membership/membershippb"
)

const someTime instant = 1 << 60

func seatsOf(n int) (seats []Seat) {
	for i := range n {
		seats = append(seats, Seat{ID: ident.Node(i + 1)})
	}
	return seats
}

func contactsOf(self ident.Node, seats []Seat) *contacts {
	c := &contacts{self: self}
	c.reseat(seats)
	return c
}

// Whatever is delayed, repeated or reordered, and whichever rosters the nodes
// hold, no node dates a contact later than that node's last answer.
func TestContactsAreNeverTooFresh(t *testing.T) {
	type answer struct {
		from, to ident.Node
		asked    instant
		ages     []byte
		rows     []uint32
	}
	rapid.Check(t, func(t *rapid.T) {
		const n = 5
		now, anyNode := someTime, rapid.Map(rapid.IntRange(1, n), func(i int) ident.Node { return ident.Node(i) })
		nodes, answered := map[ident.Node]*contacts{}, map[ident.Node]instant{}
		for _, s := range seatsOf(n) {
			nodes[s.ID] = contactsOf(s.ID, seatsOf(n))
		}
		var answers []answer
		wait := func(t *rapid.T) { now += instant(rapid.Int64Range(0, int64(3*time.Second)).Draw(t, "wait")) }
		t.Repeat(map[string]func(*rapid.T){
			"wait": wait,
			"ask": func(t *rapid.T) {
				from, to, asked := anyNode.Draw(t, "from"), anyNode.Draw(t, "to"), now
				wait(t)
				answered[from] = now
				answers = append(answers, answer{from, to, asked, nodes[from].ages(now), nodes[from].rows})
			},
			"deliver": func(t *rapid.T) {
				if len(answers) > 0 {
					a := rapid.SampledFrom(answers).Draw(t, "answer")
					nodes[a.to].touch(a.from, a.asked)
					nodes[a.to].merge(0, a.asked, a.ages, a.rows)
				}
			},
			"reseat": func(t *rapid.T) {
				seats := rapid.Permutation(append(seatsOf(n), Seat{})).Draw(t, "seats")
				nodes[anyNode.Draw(t, "node")].reseat(seats[:rapid.IntRange(1, n+1).Draw(t, "size")])
			},
			"": func(t *rapid.T) {
				for self, c := range nodes {
					for other := range nodes {
						if early := c.with(other).since(answered[other]); other != self && early > 0 {
							t.Fatalf("node %d dates a contact with node %d %v after its last answer", self, other, early)
						}
					}
				}
			},
		})
	})
}

func TestRowsThatAgreeStillCount(t *testing.T) {
	seats := seatsOf(3 * rowSeats)
	ours := contactsOf(1, seats)
	seats[rowSeats].ID = 1000
	theirs := contactsOf(2, append(seats, Seat{ID: 1001}))

	ours.merge(0, someTime, make([]byte, len(theirs.seats)), theirs.rows)
	for i, last := range ours.last {
		if got, want := last == someTime, i/rowSeats != 1; got != want {
			t.Errorf("contact with seat %d: %v, want %v", i, got, want)
		}
	}
}

func TestABeatForAThousandSeatsFitsOnePacket(t *testing.T) {
	// IPv6 and UDP; memberlist's label, checksum, type and encryption.
	const overhead = 40 + 8 + 10 + 5 + 1 + 29
	const most = math.MaxUint64
	c := contactsOf(1, seatsOf(1100))
	b := &membershippb.Beat{
		From: most, Cluster: most, Clock: most, Echo: most, Table: most, Syncs: most, Census: 1,
		Addr: "[2001:db8:1111:2222:3333:4444:5555:6666]:65534", Ages: c.ages(someTime), Rows: c.rows,
	}
	if size := overhead + b.SizeVT(); size > 1500 {
		t.Errorf("the packet has %d bytes", size)
	}
}

func FuzzMerge(f *testing.F) {
	f.Add([]byte{0, 1, 254, 255}, uint8(1))
	f.Add(make([]byte, 100), uint8(2))
	f.Fuzz(func(t *testing.T, ages []byte, rows uint8) {
		c := contactsOf(1, append(seatsOf(40), Seat{}))
		c.merge(0, someTime, ages, append(c.rows[:2:2], make([]uint32, 256)...)[:rows])
		for i, last := range c.last {
			if last > someTime || c.seats[i].ID == 0 && last != never {
				t.Errorf("seat %d has a contact that cannot be", i)
			}
		}
	})
}
