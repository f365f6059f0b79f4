package journal_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/rig"
)

// The follower gets its entries from the leader's memory, long after their buffers have been used again.
func TestGroupsOfAnySizeReachALateFollowerWhole(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		late := w.Nodes[2]
		late.Crash()
		a := w.activate(s, box)
		body := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 1+i*i*5) }
		var g journal.Group
		sizes, turns := []int{1, 2, 30, 1, 50, 3}, 0 // the fifth needs two entries
		answered := make(chan int, 2*len(sizes))
		for n, size := range sizes {
			for range size {
				turn := fee(fmt.Sprint(turns))
				turn.Record.Body = body(turns)
				d, err := a.Prepare(turn)
				w.Must(err)
				g.Stage(d)
				if r, err := a.Receipt(fmt.Sprint(turns / 2)); r.GetPosition() != uint64(turns/2+1) {
					t.Fatalf("after turn %d, an earlier id has %v, %v", turns, r, err)
				}
				turns++
			}
			g.Append(func(err error) {
				if answered <- n; err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(time.Second)
		for n := range sizes {
			if got := <-answered; got != n {
				t.Fatalf("group %d was answered in the place of %d", got, n)
			}
		}
		late.Restart()
		s, _ = w.host(late, week)
		for i := range turns {
			past, err := s.History(t.Context(), box, ident.Position(i+1), 1)
			if w.Must(err); past[0].Id != fmt.Sprint(i) || !bytes.Equal(past[0].Body, body(i)) {
				t.Fatalf("turn %d has changed", i)
			}
		}
	})
}

func TestGroupFailsIfAnyOfItsTurnsIsRejected(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		var g journal.Group
		for i, actor := range []ident.Actor{box, box, acme} {
			d, err := w.activate(s, actor).Prepare(fee(fmt.Sprint(i)))
			w.Must(err)
			g.Stage(d)
		}
		outcome := make(chan error, 1)
		g.Append(func(err error) { outcome <- err })
		if err := <-outcome; !errors.Is(err, journal.ErrPosition) {
			t.Errorf("the group got %v", err)
		}
	})
}

// readCounter counts the rows that replicas read as they apply, and gives them so much room for tips.
type readCounter struct {
	journal.Machine
	disk.Reader
	reads *atomic.Int64
	room  int
}

func (m readCounter) Apply(tx *replication.Tx, command []byte) (any, error) {
	m.Reader = tx.Read
	tx.Read, tx.CacheBytes = m, m.room
	return m.Machine.Apply(tx, command)
}

func (m readCounter) Get(key []byte) ([]byte, io.Closer, error) {
	m.reads.Add(1)
	return m.Reader.Get(key)
}

func TestColdHeadIsReadOnlyIfItMayHaveChanged(t *testing.T) {
	for name, c := range map[string]struct {
		room  int
		drops bool
	}{"remembered": {room: 1 << 20}, "crowded out": {}, "dropped": {room: 1 << 20, drops: true}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var reads atomic.Int64
				w := world{rig.New(t, rig.Config{Nodes: 3, Replicas: 3, Machine: readCounter{reads: &reads, room: c.room}}), t}
				s, _ := w.host(w.Nodes[0], week)
				stale := w.activate(s, box)
				w.Must(<-w.begin(w.activate(s, box), fee("first")))
				for i := range 3 {
					other := fee("other")
					other.Output.Sends, other.Output.Timers = nil, nil
					w.Must(<-w.begin(w.activate(s, ident.Actor{Type: "shipment", Key: fmt.Sprint(i)}), other))
				}
				if time.Sleep(time.Second); reads.Load() != 0 {
					t.Errorf("the replicas read %d heads that the host had just read", reads.Load())
				}
				if c.drops {
					w.Nodes[1].Store.DropCaches()
				}
				if err := <-w.begin(stale, fee("stale")); !errors.Is(err, journal.ErrPosition) {
					t.Errorf("a turn from a head that has since changed got %v", err)
				}
				w.wantOnly("first")
			})
		})
	}
}

// salvaged applies entries as the keeper of a recovery would whose disk has lost every row, or none if it is sound.
type salvaged struct {
	journal.Machine
	disk.Reader
	lost  *atomic.Bool
	sound bool
}

func (m salvaged) Apply(tx *replication.Tx, command []byte) (any, error) {
	if m.lost.Load() {
		d := *tx.Descriptor
		d.Epoch++
		m.Reader = tx.Read
		tx.Read, tx.Descriptor = m, &d
	}
	return m.Machine.Apply(tx, command)
}

func (m salvaged) Get(key []byte) ([]byte, io.Closer, error) {
	if m.sound {
		return m.Reader.Get(key)
	}
	return nil, nil, disk.ErrNotFound
}

func TestRecoveredLogRevivesNoActorWhoseRowsAreLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lost atomic.Bool
		w := world{rig.New(t, rig.Config{Nodes: 1, Replicas: 1, Machine: salvaged{lost: &lost}}), t}
		s, _ := w.host(w.Nodes[0], week)
		w.Must(<-w.begin(w.activate(s, box), fee("first")))
		s, _ = w.host(w.Nodes[0], week)
		w.Nodes[0].Store.DropCaches()
		w.Must(<-w.begin(w.activate(s, acme), fee("other")))
		cold := w.activate(s, box)
		lost.Store(true)
		if err := <-w.begin(cold, fee("second")); !errors.Is(err, journal.ErrPosition) {
			t.Errorf("the second turn of an actor with no rows got %v", err)
		}
	})
}

// watched is a machine that calls back with each entry, once that has made its writes and before they land.
type watched struct {
	journal.Machine
	applied func(*pb.Entry)
}

func (m watched) Apply(tx *replication.Tx, command []byte) (any, error) {
	verdict, err := m.Machine.Apply(tx, command)
	if e := new(pb.Entry); e.UnmarshalVT(command) == nil {
		m.applied(e)
	}
	return verdict, err
}

func leaving(state []byte) *journal.Turn {
	return &journal.Turn{Record: &pb.Record{Message: "m"}, Output: app.Output{State: app.State{Version: 1, Data: state}}}
}

// A replica holds the states of all of an entry's turns at once, changed or not.
func TestBugUnchangedStatesFillAnEntry(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var most atomic.Int64
		machine := watched{applied: func(e *pb.Entry) { most.Store(max(most.Load(), int64(len(e.Turns)))) }}
		w := world{rig.New(t, rig.Config{Nodes: 1, Replicas: 1, Machine: machine}), t}
		s, log := w.host(w.Nodes[0], week)
		state := bytes.Repeat([]byte("x"), 160<<10)
		var actors []*journal.Actor
		for i := range 100 {
			actors = append(actors, w.activate(s, ident.Actor{Type: "shipment", Key: fmt.Sprint(i)}))
			w.Must(<-w.begin(actors[i], leaving(state)))
		}

		log.holding = true // so that the turns gather
		var saved []<-chan error
		for _, a := range actors {
			saved = append(saved, w.begin(a, leaving(state)))
		}
		log.release()
		for _, outcome := range saved {
			w.Must(<-outcome)
		}
		if held := int(most.Load()) * len(state); held > limits.EntryFull+len(state) {
			t.Errorf("one entry had %d turns, with %d KiB of states", most.Load(), held>>10)
		}
	})
}
