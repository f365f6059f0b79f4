package journal_test

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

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
