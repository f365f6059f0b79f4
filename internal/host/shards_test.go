package host_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/host"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// shards is one host with several shards, whose logs are lists in memory. So a test can take any shard back to any
// entry, as a forced recovery does, in no time. Deliveries and a scan's questions take a while, and some fail.
type shards struct {
	*world
	retention time.Duration
	// askHook, if set, sees each of a scan's questions, and may fail it.
	askHook atomic.Pointer[func(*pb.ScanQuestion) error]
	// arrives, unless 0, is the highest number that is delivered from a shard that was never recovered.
	arrives atomic.Uint64
	// version, unless 0, is the cluster's.
	version atomic.Uint32
	// atVersion11 has the shards store what that version did, until [shards.upgrade].
	atVersion11 atomic.Bool

	mu      sync.Mutex
	all     []*shardLog // by number
	history ident.History
	random  *rand.Rand
}

// shardLog is a shard's entries. Only the goroutine of its lead touches them, while there is one.
type shardLog struct {
	desc    replication.Descriptor
	entries [][]byte
	meta    []byte
	cache   any
	lead    *memoryLead
}

type proposal struct {
	command []byte
	done    func(any, error)
}

// memoryLead is a [journal.Log].
type memoryLead struct {
	desc      replication.Descriptor
	ctx       context.Context
	end       context.CancelFunc
	proposals chan proposal
	running   sync.WaitGroup
	cutOff    atomic.Bool // nobody hears of its entries
}

func (l *memoryLead) Descriptor() replication.Descriptor { return l.desc }

func (l *memoryLead) Context() context.Context { return l.ctx }

func (l *memoryLead) Propose(command []byte, done func(any, error)) {
	if l.ctx.Err() != nil {
		go done(nil, replication.ErrLeadOver)
	} else {
		l.proposals <- proposal{slices.Clone(command), done}
	}
}

func (l *memoryLead) Commit(ctx context.Context, command []byte) (any, error) {
	results := make(chan any, 1)
	l.Propose(command, func(result any, _ error) { results <- result })
	select {
	case result := <-results:
		if result != nil {
			return result, nil
		}
	case <-l.ctx.Done():
	case <-ctx.Done():
	}
	return nil, replication.ErrLeadOver
}

func (l *memoryLead) Barrier(context.Context) error {
	if l.ctx.Err() != nil || l.cutOff.Load() {
		return replication.ErrLeadOver
	}
	return nil
}

func (l *memoryLead) AfterBarrier(_ time.Time, done func(error)) { go done(l.Barrier(l.ctx)) }

func inShards(t *testing.T, n int, seed uint64, test func(*shards)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := &world{Rig: rig.New(t, rig.Config{Nodes: 1, Replicas: 1, Machine: journal.Machine{}}), t: t}
		w.node = w.Nodes[0]
		s := &shards{world: w, retention: time.Hour, random: rand.New(rand.NewPCG(seed, 1))}
		for i := range n {
			slices := ident.Range{Start: ident.Slice(i * ident.Slices / n), End: ident.Slice((i + 1) * ident.Slices / n)}
			s.all = append(s.all, &shardLog{desc: replication.Descriptor{Shard: ident.Shard(i), Range: slices}})
		}
		test(s)
	})
}

// start has a program host all shards.
func (s *shards) start(definitions []actor.Definition, providers ...actor.Provider) {
	types, err := actor.Registry(definitions...)
	s.Must(err)
	services, err := actor.Services(providers...)
	s.Must(err)
	e := s.node.Env
	e.Log = slog.New(slog.DiscardHandler)
	h := host.New(host.Config{
		Env: e, Name: "host", Types: types, Services: services, DB: coldStore{s.node.Disk.DB},
		Fail:           func(err error) { s.t.Error(err) },
		ClusterVersion: func() uint32 { return cmp.Or(s.version.Load(), journal.Version) }, Retention: func() time.Duration { return s.retention },
		Lineage: func() ident.Cluster { return scopedLineage },
		Deliver: host.Singly(s.deliver), Peers: s.ask, Recovered: s.recovered,
		Reads: 1, // so that a read within another hangs
	})
	s.host.Store(h)
	s.t.Cleanup(func() {
		for _, log := range s.all {
			s.stop(log)
		}
		h.Close()
		time.Sleep(time.Minute) // for deliveries that are under way
	})
	for _, log := range s.all {
		s.lead(log)
	}
	time.Sleep(time.Second)
}

// scopedLineage makes the keys of calls from scopes.
var scopedLineage = func() (c ident.Cluster) {
	for !c.KeysByScope() {
		c = ident.Cluster(rand.Uint64())
	}
	return c
}()

func (s *shards) intN(n int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.random.IntN(n)
}

// locate must be called with the lock.
func (s *shards) locate(slice ident.Slice) *shardLog {
	return s.all[slices.IndexFunc(s.all, func(log *shardLog) bool { return log.desc.Range.Contains(slice) })]
}

func (s *shards) recovered(slice ident.Slice) (uint32, ident.History) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.locate(slice).desc.Epoch, s.history
}

func (s *shards) isCutOff(a ident.Actor) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	lead := s.locate(a.Slice()).lead
	return lead == nil || lead.cutOff.Load()
}

func (s *shards) deliver(d *host.Delivery, done func(host.Receipt)) {
	if last := s.arrives.Load(); last > 0 && d.Epoch == 0 {
		d.Mail = slices.DeleteFunc(slices.Clone(d.Mail), func(m *pb.Mail) bool { return m.Number > last })
	}
	if s.isCutOff(d.From) {
		go done(host.Receipt{})
		return
	}
	arrive := func(done func(host.Receipt)) func() {
		return func() {
			s.host.Load().Receive(d, func(r host.Receipt, _ error) {
				if s.isCutOff(d.To) {
					r = host.Receipt{}
				}
				done(r)
			})
		}
	}
	time.AfterFunc(time.Duration(s.intN(5))*time.Millisecond, arrive(done))
	if s.intN(10) == 0 { // a copy comes late
		time.AfterFunc(time.Duration(s.intN(500))*time.Millisecond, arrive(func(host.Receipt) {}))
	}
}

func (s *shards) ask(ctx context.Context, q *pb.ScanQuestion) (*pb.ScanAnswer, error) {
	time.Sleep(time.Duration(s.intN(5)) * time.Millisecond)
	if hook := s.askHook.Load(); hook != nil {
		if err := (*hook)(q); err != nil {
			return nil, err
		}
	}
	answer, err := s.host.Load().Answer(ctx, q)
	if s.intN(20) == 0 {
		return nil, errors.New("the answer is lost")
	}
	return answer, err
}

func (s *shards) apply(log *shardLog, command []byte) any {
	db := s.node.Disk.DB
	tx := &replication.Tx{Read: db, Write: db.NewBatch(), Descriptor: &log.desc, Meta: log.meta, Cache: log.cache, CacheBytes: 1 << 20}
	defer tx.Write.Close()
	result, err := journal.Machine{}.Apply(tx, command)
	s.Must(cmp.Or(err, tx.Write.Commit()))
	log.entries, log.meta, log.cache = append(log.entries, command), tx.Meta, tx.Cache
	return result
}

func (s *shards) lead(log *shardLog) {
	s.feignUpgrade(log, true)
	l := &memoryLead{desc: log.desc, proposals: make(chan proposal, 1024)}
	l.ctx, l.end = context.WithCancel(context.Background())
	s.mu.Lock()
	log.lead = l
	s.mu.Unlock()
	l.running.Go(func() { s.host.Load().Lead(l) })
	l.running.Go(func() {
		for l.ctx.Err() == nil {
			select {
			case p := <-l.proposals:
				time.Sleep(time.Millisecond)
				p.done(s.apply(log, s.asWritten(p.command)), nil)
			case <-l.ctx.Done():
			}
		}
	})
}

func (s *shards) stop(log *shardLog) {
	l := log.lead
	l.end()
	l.running.Wait()
	for len(l.proposals) > 0 {
		(<-l.proposals).done(nil, replication.ErrLeadOver)
	}
	s.feignUpgrade(log, false)
}

// rebuild gives a shard whose lead has ended the rows of some entries, and a host.
func (s *shards) rebuild(log *shardLog, entries [][]byte) {
	wipe := s.node.Disk.DB.NewBatch()
	defer wipe.Close()
	for _, span := range (journal.Machine{}).Spans(log.desc) {
		wipe.DeleteSpan(span)
	}
	s.Must(wipe.Commit())
	log.entries, log.meta, log.cache = nil, nil, nil
	for _, command := range entries {
		s.apply(log, command)
	}
	s.lead(log)
}

// A replica is what a forced recovery may restart a shard from.
type replica struct {
	shard   int
	entries [][]byte
}

// failOver gives a shard a new host, and returns the replica of the old one.
func (s *shards) failOver(shard int) replica {
	log := s.all[shard]
	s.stop(log)
	old := replica{shard, slices.Clone(log.entries)}
	s.lead(log)
	return old
}

// copyOf is a replica that is up to date.
func (s *shards) copyOf(shard int) replica {
	time.Sleep(time.Second)
	return s.failOver(shard)
}

// cutOff has a shard's host take turns that it cannot commit, and returns its replica. The next host knows nothing of them.
func (s *shards) cutOff(shard int, turns func()) replica {
	log := s.all[shard]
	time.Sleep(time.Second)
	s.stop(log)
	committed := slices.Clone(log.entries)
	s.lead(log)
	log.lead.cutOff.Store(true)
	time.Sleep(10 * time.Millisecond)
	turns()
	time.Sleep(10 * time.Millisecond)
	s.stop(log)
	kept := replica{shard, log.entries}
	s.rebuild(log, committed)
	time.Sleep(10 * time.Millisecond)
	return kept
}

// recover restarts shards from replicas, and returns the entries that are lost.
func (s *shards) recover(survivors ...replica) (lost [][]byte) {
	for _, r := range survivors {
		s.stop(s.all[r.shard])
	}
	s.mu.Lock()
	s.history++
	for _, r := range survivors {
		s.all[r.shard].desc.Epoch++
	}
	s.mu.Unlock()
	for _, r := range survivors {
		log, same := s.all[r.shard], 0
		for same < min(len(log.entries), len(r.entries)) && &log.entries[same][0] == &r.entries[same][0] {
			same++
		}
		lost = append(lost, log.entries[same:]...)
		s.rebuild(log, r.entries)
	}
	return lost
}

// restore takes a backup, and has every shard begin again with only its rows.
func (s *shards) restore() {
	for _, log := range s.all {
		s.retry(func() error {
			_, err := s.host.Load().Mark(s.t.Context(), api.Mark{Slice: log.desc.Range.Start})
			return err
		})
	}
	for _, log := range s.all {
		s.stop(log)
	}
	s.mu.Lock()
	s.history++
	epoch := (s.all[0].desc.Epoch/api.RecoveriesPerRestore + 1) * api.RecoveriesPerRestore
	for _, log := range s.all {
		log.desc.Epoch = epoch
	}
	s.mu.Unlock()
	for _, log := range s.all {
		s.rebuild(log, [][]byte{codec.Encode(&pb.Entry{Load: &pb.Load{Rows: s.rowsOf(log), Scan: &pb.Scan{Epoch: epoch}}})})
	}
}

func (s *shards) rowsOf(log *shardLog) api.Rows {
	var rows api.Rows
	for _, span := range (journal.Machine{}).Spans(log.desc) {
		it, err := s.node.Disk.DB.NewIter(span)
		s.Must(err)
		for ok := it.First(); ok; ok = it.Next() {
			value, err := it.Value()
			s.Must(err)
			rows = rows.Append(it.Key(), value)
		}
		s.Must(it.Close())
	}
	return rows
}

// split gives the upper half of a shard to a new one.
func (s *shards) split(shard int) {
	lower := s.all[shard]
	s.stop(lower)
	upper := &shardLog{desc: lower.desc, entries: slices.Clone(lower.entries), meta: lower.meta}
	s.mu.Lock()
	middle := (lower.desc.Range.Start + lower.desc.Range.End) / 2
	lower.desc.Range.End, upper.desc.Range.Start, upper.desc.Shard, lower.cache = middle, middle, ident.Shard(len(s.all)), nil
	s.all = append(s.all, upper)
	s.mu.Unlock()
	s.lead(lower)
	s.lead(upper)
}

// keyIn makes a key of a label, for an actor of a type in a range.
func keyIn(slices ident.Range, typ, label string) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint(label, "-", i); slices.Contains(ident.Actor{Type: typ, Key: key}.Slice()) {
			return key
		}
	}
}

// post sends a client's message, and does not wait.
func (s *shards) post(to ident.Actor, message, id string, body any) <-chan error {
	data, err := json.Marshal(body)
	s.Must(err)
	s.requests++
	answered := make(chan error, 1)
	send := &api.Send{Type: to.Type, Key: to.Key, Message: message, ID: id, Body: data}
	s.host.Load().Send(send, s.requests, time.Now().Add(5*time.Second), func(_ api.Ack, err error) { answered <- err })
	return answered
}

// retry is for what fails while a shard has no host.
func (s *shards) retry(what func() error) {
	s.t.Helper()
	for try := 0; ; try++ {
		if err := what(); err == nil {
			return
		} else if try == 100 {
			s.t.Fatal(err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (s *shards) state(a ident.Actor, into any) {
	s.retry(func() error {
		failed := make(chan error, 1)
		s.host.Load().Read(a, api.Caller{}, time.Now().Add(time.Minute), func(state api.State, err error) {
			if err == nil && state.Position > 0 {
				err = json.Unmarshal(state.State, into)
			} else if api.HasCode(err, api.CodeNotFound) {
				err = nil
			}
			failed <- err
		})
		return <-failed
	})
}

// forgotten puts an operator's question to all shards, and counts the pieces of each kind in the answers.
func (s *shards) forgotten(question pb.ScanQuestion_For) (counts [3]int) {
	for at := journal.CursorAt(0); at.Slice() < ident.Slices; {
		s.retry(func() error {
			_, history := s.recovered(at.Slice())
			answer, err := s.host.Load().Answer(s.t.Context(), &pb.ScanQuestion{For: question, Cursor: at, History: uint64(history)})
			if err == nil {
				at = answer.Next
				for _, f := range answer.Forgotten {
					counts[f.Kind] += int(max(f.Pieces, 1))
				}
			}
			return err
		})
	}
	return counts
}

// receive delivers mail from a shard that was never recovered.
func (s *shards) receive(from, to ident.Actor, mail ...*pb.Mail) {
	answered := make(chan struct{})
	s.host.Load().Receive(&host.Delivery{Route: journal.Route{From: from, To: to}, Mail: mail}, func(host.Receipt, error) { close(answered) })
	<-answered
}
