//go:build unix

package journal_test

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// BenchmarkFullStore is one replica's share of the Parcelwise load, without Raft or a network. The
// shard ages with the events, so that the store fills, and then expires as much as it takes in.
// It reports an event's cost in the empty store, and over one retention of the full one.
func BenchmarkFullStore(b *testing.B) {
	// As bench/strain.sh soak has it, where the store is a few times its memory.
	b.Run("shallow", storeLoad{memory: 112 << 20, active: 50_000, retained: 1_000_000}.run)
	// A quarter of an hour of the whole load over 40 million stored actors, roughly, with it and the memory
	// divided by 128. Ids are random, and more than the filter has room for.
	b.Run("deep", storeLoad{memory: 8 << 20, stored: 312_500, active: 15_625, retained: 1_000_000, zipf: true}.run)
}

type storeLoad struct {
	memory         int64
	stored, active int // actors
	retained       int // events in one retention
	zipf           bool
}

func (l storeLoad) run(b *testing.B) {
	d, err := disk.Open(env.System(slog.New(slog.DiscardHandler)), b.TempDir(), "bench", disk.WithMemory(l.memory))
	check(b, err)
	defer d.Close()
	log := &soloLog{b: b, db: d.DB}
	s, err := journal.Fence(b.Context(), journal.Config{Log: log, DB: d.DB, Node: "n1", Retention: week, Fail: d.Fail})
	check(b, err)
	p := &parcels{storeLoad: l, b: b, log: log, session: s, random: rand.New(rand.NewPCG(1, 2)), actors: map[ident.Actor]*journal.Actor{}}

	empty, _ := p.measure(l.retained / 20)
	for i := range l.stored {
		p.send(p.activate(shipment("stored-", i)), p.event())
	}
	p.measure(l.retained * 5 / 4)
	full, written := p.measure(l.retained)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(empty, "empty-µs/event")
	b.ReportMetric(full, "full-µs/event")
	b.ReportMetric(written, "written-B/event")
	b.ReportMetric(float64(d.DB.Stats().Size)/float64(l.retained), "kept-B/event")
}

// parcels makes the turns of a storeLoad.
type parcels struct {
	storeLoad
	b       *testing.B
	log     *soloLog
	session *journal.Session
	random  *rand.Rand
	actors  map[ident.Actor]*journal.Actor
	turns   int
	trims   []*pb.Trim
}

func shipment(prefix string, i int) ident.Actor {
	return ident.Actor{Type: "shipment", Key: prefix + strconv.Itoa(i)}
}

// measure sends events, and returns the processor time and the bytes of tables that each took.
func (p *parcels) measure(events int) (micros, written float64) {
	before, start := p.log.db.Stats(), cpuTime()
	for i := range events {
		p.next()
		if i%64 == 0 {
			p.session.GrowOlder(64 * week / time.Duration(p.retained))
			p.trim()
		}
	}
	after := p.log.db.Stats()
	return float64((cpuTime() - start).Microseconds()) / float64(events),
		float64(after.Flushed+after.Compacted-before.Flushed-before.Compacted) / float64(events)
}

// trim deletes delivered mail.
func (p *parcels) trim() {
	e := &pb.Entry{Token: uint64(p.session.Token()), Trims: p.trims}
	p.log.drain()
	_, err := p.log.Commit(p.b.Context(), codec.Encode(e))
	check(p.b, err)
	p.trims = nil
}

func (p *parcels) next() {
	if p.stored > 0 && p.random.IntN(100) == 0 {
		p.send(p.activate(shipment("stored-", p.random.IntN(p.stored))), p.event())
		p.log.drain() // or the actor could be activated twice
		return
	}
	i := p.random.IntN(p.active)
	if p.zipf {
		const flat = 25 // ranks that share the top rate
		i = int(flat*math.Pow(float64(p.active)/flat, p.random.Float64())) - flat
	}
	t := p.event()
	switch percent := p.random.IntN(100); {
	case percent < 10:
		t.Output.Sends = []app.Send{{To: ident.Actor{Type: "account", Key: strconv.Itoa(i % 100)}, Message: "charge", Body: []byte(`{"cents":50}`)}}
	case percent < 15:
		t.Output.Timers = []app.Timer{{Name: "eta", DueMs: t.Record.TimeMs + 3_600_000, Message: "deadline"}}
	}
	p.send(p.resident(shipment("active-", i)), t)
	for _, m := range t.Mail {
		p.send(p.resident(m.To), &journal.Turn{Number: m.Number, Record: &pb.Record{From: m.From.String(), Message: m.Message, Body: m.Body}})
		p.trims = append(p.trims, &pb.Trim{From: m.From.String(), To: m.To.String(), Topic: uint32(m.Topic), First: m.Number, Count: 1})
	}
}

func (p *parcels) event() *journal.Turn {
	r := p.random
	return &journal.Turn{
		Record: &pb.Record{
			Id: fmt.Sprintf("%016x", r.Uint64()), Message: "carrier_event", TimeMs: time.Now().UnixMilli(),
			Body: fmt.Appendf(nil, `{"code":"arrived","note":"%x%x%x%x%x%x"}`, r.Uint64(), r.Uint64(), r.Uint64(), r.Uint64(), r.Uint64(), r.Uint64()),
		},
		Fingerprint: journal.Digest{r.Uint64(), r.Uint64()}, KeepID: true, Request: r.Uint64(),
	}
}

func (p *parcels) activate(address ident.Actor) *journal.Actor {
	a, err := p.session.Activate(address)
	check(p.b, err)
	return a
}

func (p *parcels) resident(address ident.Actor) *journal.Actor {
	if p.actors[address] == nil {
		p.actors[address] = p.activate(address)
	}
	return p.actors[address]
}

func (p *parcels) send(a *journal.Actor, t *journal.Turn) {
	if t.Record.Id != "" {
		_, err := a.Receipt(t.Record.Id)
		check(p.b, err)
	}
	t.Output.State = app.State{Version: 1, Data: fmt.Appendf(nil, `{"status":"arrived","events":%d,"fees":0,"paid":0}`, a.Position())}
	draft, err := a.Prepare(t)
	check(p.b, err)
	draft.Append(func(err error) { check(p.b, err) })
	if p.turns++; p.turns%64 == 0 {
		p.log.drain()
	}
	for p.turns%1024 == 0 && p.log.db.Stats().Compacting {
		time.Sleep(5 * time.Millisecond) // leave no debt, which would hide the cost
	}
}

// soloLog is a log of one replica, which applies its entries when it is told to.
type soloLog struct {
	b       *testing.B
	db      *disk.Store
	tx      replication.Tx
	pending []heldAppend
}

func (l *soloLog) Descriptor() replication.Descriptor {
	return replication.Descriptor{Range: ident.Range{End: ident.Slices}}
}
func (l *soloLog) Context() context.Context      { return l.b.Context() }
func (l *soloLog) Barrier(context.Context) error { return nil }

func (l *soloLog) AfterBarrier(_ time.Time, done func(error)) { done(nil) }

func (l *soloLog) Propose(command []byte, done func(any, error)) {
	l.pending = append(l.pending, heldAppend{command, done})
}

func (l *soloLog) Commit(_ context.Context, command []byte) (any, error) {
	desc := l.Descriptor()
	l.tx.Read, l.tx.Write, l.tx.Descriptor, l.tx.CacheBytes = l.db, l.db.NewBatch(), &desc, 32<<20
	defer l.tx.Write.Close()
	verdict, err := journal.Machine{}.Apply(&l.tx, command)
	check(l.b, err)
	return verdict, l.tx.Write.Commit()
}

func (l *soloLog) drain() {
	for len(l.pending) > 0 {
		next := l.pending[0]
		l.pending = l.pending[1:]
		next.done(l.Commit(l.Context(), next.command))
	}
}

func check(b *testing.B, err error) {
	if err != nil {
		b.Fatal(err)
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
