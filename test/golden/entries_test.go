package golden

import (
	"context"
	"encoding/hex"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Replicas of different versions apply the same log, and must come to the same
// rows. Each file has a version's entries, and then the rows that they leave.
func TestGoldenEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current, written := fmt.Sprintf("testdata/entries-v%d.txt", journal.Version), writeEntries(t)
		Same(t, current, written, string(Keep(t, current, func() []byte { return []byte(written) })))

		files := versions(t, "testdata/entries-v*.txt")
		files[current] = []byte(written)
		for path, kept := range files {
			r := newReplica(t)
			for line := range strings.Lines(string(kept)) {
				if entry, ok := strings.CutPrefix(strings.TrimSpace(line), "entry "); ok {
					command, err := hex.DecodeString(entry)
					must(t, err)
					_, err = r.Commit(t.Context(), command)
					must(t, err)
				}
			}
			Same(t, path, r.transcript(), string(kept))
		}
	})
}

// writeEntries has a host write every kind of entry and of row.
func writeEntries(t *testing.T) string {
	r := newReplica(t)
	s, err := journal.Fence(t.Context(), journal.Config{Log: r, DB: r.db, Node: "n1", Retention: time.Hour, Fail: func(err error) { t.Error(err) }})
	must(t, err)
	box, acme := ident.Actor{Type: "shipment", Key: "box"}, ident.Actor{Type: "account", Key: "acme"}
	a, err := s.Activate(box)
	must(t, err)
	settle := func(d *journal.Draft, err error) {
		must(t, err)
		d.Append(func(err error) {
			if err != nil {
				t.Error(err)
			}
		})
		synctest.Wait()
	}
	state := app.State{Version: 1, Data: []byte("{}")}

	var many []*app.Row // for the end to delete as a span
	for i := range 257 {
		many = append(many, &app.Row{Name: string(rune('!' + i)), Value: []byte{1}})
	}
	settle(a.Prepare(&journal.Turn{Record: &pb.Record{Id: "fill", Message: "fill"}, Output: app.Output{State: state, Rows: many}}))
	settle(a.Prepare(&journal.Turn{Record: &pb.Record{Id: "end", Message: "end"}, Output: app.Output{Ends: true}}))
	settle(a.Prepare(&journal.Turn{
		Record: &pb.Record{Id: "fee", Message: "fee", Body: []byte("{}"), TimeMs: 1000}, Fingerprint: journal.Digest{7, 9}, Request: 8, KeepID: true,
		Output: app.Output{
			State: state, Reply: []byte("1"),
			Sends: []app.Send{{To: acme, Message: "charge", Body: []byte("1")}, {To: acme, Message: "check", Exchange: "q"}},
			Timers: []app.Timer{
				{Name: "daily", DueMs: 2000, Every: time.Second, Message: "late"},
				{Name: app.SequelTimer("c"), Message: "paid", Call: &app.Call{Service: "bank", Request: []byte("1")}},
			},
			Rows: []*app.Row{{Name: app.LengthRow("fees"), Value: []byte("1")}, {Name: app.ItemRow("fees", "k"), Value: []byte("9")}},
		},
	}))
	settle(a.Prepare(&journal.Turn{Record: &pb.Record{From: acme.String(), Message: "hold", Outcome: pb.Outcome_REFUSED, Reason: "no"}, Number: 1}))
	settle(a.PrepareAside(journal.Park(&pb.Stuck{Record: &pb.Record{From: acme.String(), Message: "new"}, Number: 2, Tries: 5})))
	s.Trim([]journal.Delivered{{Route: journal.Route{From: box, To: acme, Topic: journal.TopicOf(acme.Type, "charge", false)}, First: 1, Count: 1}})
	synctest.Wait()
	return r.transcript()
}

// replica is a [journal.Log] of one, with no Raft.
type replica struct {
	t       *testing.T
	db      *disk.Store
	meta    []byte
	entries strings.Builder
}

func newReplica(t *testing.T) *replica {
	db, closer, err := disk.NewMemoryStore()
	must(t, err)
	t.Cleanup(func() { must(t, closer.Close()) })
	return &replica{t: t, db: db}
}

func (r *replica) Context() context.Context      { return r.t.Context() }
func (r *replica) Barrier(context.Context) error { return nil }

func (r *replica) AfterBarrier(_ time.Time, done func(error)) { done(nil) }

func (r *replica) Descriptor() replication.Descriptor {
	return replication.Descriptor{Shard: 1, Range: ident.Range{End: ident.Slices}}
}

func (r *replica) Propose(command []byte, done func(any, error)) {
	result, err := r.Commit(r.Context(), command)
	go done(result, err)
}

func (r *replica) Commit(_ context.Context, command []byte) (any, error) {
	fmt.Fprintf(&r.entries, "entry %x\n", command)
	tx := replication.Tx{Read: r.db, Write: r.db.NewBatch(), Descriptor: new(r.Descriptor()), Meta: r.meta}
	defer tx.Write.Close()
	result, err := journal.Machine{}.Apply(&tx, command)
	if err != nil {
		return nil, err
	}
	r.meta = tx.Meta
	return result, tx.Write.Commit()
}

func (r *replica) transcript() string {
	text := fmt.Appendf(nil, "%smeta %x\n", &r.entries, r.meta)
	it, err := r.db.NewIter(disk.Span{})
	must(r.t, err)
	for ok := it.First(); ok; ok = it.Next() {
		value, err := it.Value()
		must(r.t, err)
		text = fmt.Appendf(text, "row %+q %x\n", it.Key(), value)
	}
	must(r.t, it.Close())
	return string(text)
}
