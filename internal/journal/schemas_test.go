package journal_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/test/rig"
	"github.com/keelhaul/keelhaul/test/rows"
)

// valueOf is a value whose schema is easy to find among other bytes.
func valueOf(schema, fields string) []byte {
	return app.Value{JSON: []byte(`{}`), Fields: []byte(fields), Schema: []byte("<schema " + schema + ">")}.Bytes()
}

// storing is a turn that stores a value of that schema in every kind of row, and has one in its history.
func storing(id, schema string) *journal.Turn {
	value := valueOf(schema, id)
	return &journal.Turn{
		Record: &pb.Record{Timer: "none", Message: "fee", Body: value},
		Output: app.Output{
			State:  app.State{Version: 1, Data: value},
			Sends:  []app.Send{{To: acme, Message: "charge", Body: value}},
			Timers: []app.Timer{{Name: "t", DueMs: 1, Message: "unpaid", Body: value}},
			Rows:   []*app.Row{{Name: "c/1", Value: value}},
		},
	}
}

// wantStored checks that a session reads, whole, all that [storing] has stored.
func (w world) wantStored(s *journal.Session, a ident.Actor, id, schema string) {
	w.t.Helper()
	actor, route := w.activate(s, a), journal.Route{From: a, To: acme, Topic: journal.TopicOf(acme.Type, "charge", true)}
	_, state, err1 := s.Read(w.t.Context(), a)
	item, err2 := actor.Get("c/1")
	own, err3 := actor.Timer("t")
	saved, err4 := s.Timer(a, "t")
	mail, _, err5 := s.Outbox(route, 0, journal.MaxMails, limits.MailFull)
	var scanned []byte
	w.Must(errors.Join(err1, err2, err3, err4, err5, actor.Scan("c/", "c0", func(r app.Row) bool { scanned = r.Value; return false })))
	for i, got := range [][]byte{state.Data, actor.State().Data, item, scanned, own.GetBody(), saved.GetBody(), mail[len(mail)-1].Body} {
		if !bytes.Equal(got, valueOf(schema, id)) {
			w.t.Errorf("value %d of %s is read as %q", i, a, got)
		}
	}
}

func (w world) wantSchemasInPlace() {
	w.t.Helper()
	for _, n := range w.Nodes {
		w.host(n, week) // so that it has applied everything
		if found := rows.Values(w.t, n.Disk.DB); len(found.Orphans) > 0 || found.Whole > 0 || found.Parted == 0 {
			w.t.Errorf("%s has %+v", n.IP, found)
		}
	}
}

// Each state but the first travels as a delta from the one before, whose stored bytes it must know.
func TestStateGrowsAndShrinksPastTheSizeThatIsParted(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		box := ident.Actor{Type: "shipment", Key: "large"}
		actor := w.activate(s, box)
		for i, kib := range []int{17, 15, 17, 18, 15, 14, 17} {
			state := valueOf("a", strings.Repeat("crate", kib<<10/5))
			w.Must(<-w.begin(actor, &journal.Turn{Record: &pb.Record{Timer: "none"}, Output: app.Output{State: app.State{Version: 1, Data: state}}}))
			_, read, err := s.Read(t.Context(), box)
			if w.Must(err); !bytes.Equal(read.Data, state) {
				t.Fatalf("state %d has changed", i)
			}
			found, _, err := s.Census(t.Context(), ident.Range{Start: box.Slice(), End: box.Slice() + 1}, [][]byte{journal.SchemaRef(app.SchemaOf(state))})
			if w.Must(err); len(found.Counts) != 1 || found.Counts[0].Count != 1 {
				t.Fatalf("a census of state %d has %d counts", i, len(found.Counts))
			}
			if i%3 == 2 {
				actor = w.activate(s, box)
			}
		}
	})
}

func TestSchemaIsStoredOnceInASliceAndInAnEntry(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w world) {
		s, log := w.host(w.Nodes[0], week)
		log.holding = true
		var last <-chan error
		actors := make([]ident.Actor, 200)
		for i := range actors {
			actors[i] = ident.Actor{Type: "shipment", Key: fmt.Sprint(i)}
			last = w.begin(w.activate(s, actors[i]), storing("first", "a"))
		}
		for entries := 0; len(last) == 0; entries++ {
			synctest.Wait()
			if len(log.held) == 0 {
				continue
			}
			held := log.held[0]
			if n := bytes.Count(held.command, []byte("<schema a>")); n != 1 {
				t.Errorf("entry %d has the schema %d times", entries, n)
			}
			log.mu.Lock()
			log.held = log.held[1:]
			log.mu.Unlock()
			settled := make(chan struct{})
			log.Lead.Propose(held.command, func(result any, err error) { held.done(result, err); close(settled) })
			<-settled
		}
		again := w.begin(w.activate(s, actors[0]), storing("second", "a"))
		if bytes.Contains(log.held[0].command, []byte("<schema")) {
			t.Error("an entry has a schema that its slice is known to have")
		}
		log.release()
		w.Must(<-again)
		w.wantSchemasInPlace()
		s, _ = w.host(w.Nodes[1], week)
		w.wantStored(s, actors[0], "second", "a")
		w.wantStored(s, actors[199], "first", "a")
	})
}

func TestSchemaOfADroppedOrLostTurnIsNotCountedOn(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, log := w.host(w.Nodes[0], week)
		neighbour := box
		for i := 0; neighbour == box || neighbour.Slice() != box.Slice(); i++ {
			neighbour.Key = fmt.Sprint(i)
		}
		_, err := w.activate(s, box).Prepare(storing("dropped", "a"))
		w.Must(err)
		log.holding = true
		w.begin(w.activate(s, box), storing("lost", "a"))
		saved := w.begin(w.activate(s, neighbour), storing("saved", "a"))
		log.held[1].arrive(log.Lead) // and the one before never does
		w.Must(<-saved)
		w.wantSchemasInPlace()
		s, _ = w.host(w.Nodes[0], week)
		w.wantStored(s, neighbour, "saved", "a")
	})
}

func TestUnsavedTurnsValuesAreReadWhole(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, log := w.host(w.Nodes[0], week)
		log.holding = true
		a := w.activate(s, box)
		w.begin(a, storing("unsaved", "a"))
		timer, err := a.Timer("t")
		if w.Must(err); !bytes.Equal(timer.Body, valueOf("a", "unsaved")) {
			t.Errorf("the timer has %q", timer.Body)
		}
	})
}

func TestLargeStateChangesByDeltasAcrossSchemas(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		var large strings.Builder
		for i := range 4000 {
			fmt.Fprint(&large, i)
		}
		a := w.activate(s, box)
		w.Must(<-w.begin(a, &journal.Turn{Record: &pb.Record{Id: "old"}, Output: app.Output{State: app.State{Version: 1, Data: []byte(large.String())}}}))
		for i, schema := range []string{"a", "a", "b", "b", "a"} {
			if i%2 == 1 {
				a = w.activate(s, box)
			}
			// Some states quote their schema, which a delta must not look for in the state before.
			schema = strings.Repeat(schema+" is a long schema. ", 20)
			want := valueOf(schema, large.String()+strings.Repeat(schema, i%2))
			w.Must(<-w.begin(a, &journal.Turn{Record: &pb.Record{Id: fmt.Sprint(i)}, Output: app.Output{State: app.State{Version: 1, Data: want}}}))
			if _, got, err := s.Read(t.Context(), box); err != nil || !bytes.Equal(got.Data, want) {
				t.Fatalf("turn %d left another state, which ends in %q, or %v", i, got.Data[len(got.Data)-40:], err)
			}
		}
	})
}

func TestEachHalfOfASplitHasItsSchemas(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, log := w.host(w.Nodes[0], week)
		halves := map[ident.Shard]ident.Actor{}
		for i := 0; len(halves) < 2; i++ {
			a := ident.Actor{Type: "shipment", Key: fmt.Sprint(i)}
			halves[rig.Shard+ident.Shard(a.Slice()/(ident.Slices/2))] = a
			w.Must(<-w.begin(w.activate(s, a), storing("first", "a")))
		}
		w.Must(log.Split(t.Context(), ident.Slices/2, rig.Shard+1))
		for shard, a := range halves {
			_, lead := w.Leader(shard)
			half, err := journal.Fence(t.Context(), journal.Config{Log: lead, DB: rows.Only(w.Nodes[0].Disk.DB, lead.Descriptor().Range), Retention: week})
			w.Must(err)
			w.wantStored(half, a, "first", "a")
		}
	})
}

func TestBackupHasEachValuesSchema(t *testing.T) {
	var pages []api.Rows
	synctest.Test(t, func(t *testing.T) {
		machine := new(journal.Machine)
		w := world{rig.New(t, rig.Config{Nodes: 1, Replicas: 1, Machine: machine}), t}
		machine.Cuts = journal.NewCuts(w.Nodes[0].Disk.DB, func(err error) { t.Error(err) })
		defer machine.Cuts.Close()
		s, _ := w.host(w.Nodes[0], week)
		a := w.activate(s, box)
		w.begin(a, storing("before", "a")) // and so in the last entry before the cut
		s.SeeBackupEpoch(1)
		w.Must(<-w.begin(a, storing("after", "b")))
		pages = readAll(w, machine.Cuts, 1)
	})
	synctest.Test(t, func(t *testing.T) {
		w := world{rig.New(t, rig.Config{Nodes: 1, Replicas: 1, Machine: journal.Machine{}}), t}
		for _, page := range pages {
			w.Must(journal.Load(t.Context(), w.Prefer(w.Nodes[0], rig.Shard), api.Cargo{Rows: page}))
		}
		w.wantSchemasInPlace()
		s, _ := w.host(w.Nodes[0], week)
		w.wantStored(s, box, "before", "a")
	})
}

func TestCensusIsExactForARareSchemaAndCloseForACommonOne(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		const actors = 12000
		s, _ := w.host(w.Nodes[0], week)
		var last <-chan error
		for i := range actors {
			schema := "common"
			if i%4000 == 0 {
				schema = "rare"
			}
			last = w.begin(w.activate(s, ident.Actor{Type: "shipment", Key: fmt.Sprint(i)}), storing("x", schema))
		}
		w.Must(<-last)
		all, _, err := s.Census(t.Context(), s.Range(), nil)
		common := all.CountOf("shipment", "state/1", journal.SchemaRef([]byte("<schema common>"))).Count
		if w.Must(err); all.Exact || len(all.Schemas) != 2 || common < actors*9/10 || common > actors*11/10 {
			t.Errorf("it found %d schemas and %d common states, and exact is %v", len(all.Schemas), common, all.Exact)
		}
		ref := journal.SchemaRef([]byte("<schema rare>"))
		rare, _, err := s.Census(t.Context(), s.Range(), [][]byte{ref})
		if w.Must(err); !rare.Exact || len(rare.Counts) != 4 {
			t.Errorf("it found %+v", rare)
		}
		for _, place := range [][2]string{{"shipment", "state/1"}, {"shipment", "collection/c"}, {"shipment", "message/unpaid"}, {"account", "message/charge"}} {
			if c := rare.CountOf(place[0], place[1], ref); c.Count != 3 || len(c.Samples) != 3 || !bytes.Equal(c.Samples[0].Value, valueOf("rare", "x")) {
				t.Errorf("it found %+v", c)
			}
		}
	})
}

// The host has saved a schema in a slice, and so does not carry it again. Then a salvage leaves the slice out.
func TestRecoveredLogKeepsNoValueWithoutItsSchema(t *testing.T) {
	saved, unsaved := valueOf("saved", "x"), valueOf("unsaved", "x")
	for name, c := range map[string]struct {
		app.Output
		want error
	}{
		"state":               {app.Output{State: app.State{Version: 1, Data: saved}}, journal.ErrPosition},
		"mail":                {app.Output{Sends: []app.Send{{To: acme, Message: "charge", Body: saved}}}, journal.ErrPosition},
		"timer":               {app.Output{Timers: []app.Timer{{Name: "t", DueMs: 1, Message: "unpaid", Body: saved}}}, journal.ErrPosition},
		"item":                {app.Output{Rows: []*app.Row{{Name: "c/1", Value: saved}}}, journal.ErrPosition},
		"schema in its entry": {app.Output{State: app.State{Version: 1, Data: unsaved}}, nil},
		"schema in its value": {app.Output{State: app.State{Version: 1, Data: valueOf("saved", strings.Repeat("x", 17<<10))}}, nil},
	} {
		for _, damaged := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", damaged ", damaged), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					var lost atomic.Bool
					w := world{rig.New(t, rig.Config{Nodes: 1, Replicas: 1, Machine: salvaged{lost: &lost, sound: !damaged}}), t}
					neighbour := ident.Actor{Type: box.Type, Key: "0"}
					for i := 1; neighbour.Slice() != box.Slice(); i++ {
						neighbour.Key = fmt.Sprint(i)
					}
					s, _ := w.host(w.Nodes[0], week)
					w.Must(<-w.begin(w.activate(s, neighbour), storing("first", "saved")))
					fresh := w.activate(s, box)
					lost.Store(true)
					err := <-w.begin(fresh, &journal.Turn{Record: &pb.Record{Timer: "none"}, Output: c.Output})
					if damaged && !errors.Is(err, c.want) || !damaged && err != nil {
						t.Errorf("a new actor's first turn got %v", err)
					}
				})
			})
		}
	}
}
