package host_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// No program writes cluster version 11 any more. To get its rows, a test's logs take out of each entry what that version did not record.

// Parts of the disk format.
const (
	sentRows      = disk.KindJournal + 2
	receivedRows  = disk.KindJournal + 3
	forgottenRows = disk.KindJournal + 13
	tagAt         = 3
	tagsSince12   = "abcmn"
)

// upgrade stops all shards, and starts them with the rows that they have.
func (s *shards) upgrade() {
	if !s.atVersion11.Load() {
		return
	}
	for _, log := range s.all {
		s.stop(log)
	}
	s.atVersion11.Store(false)
	for _, log := range s.all {
		s.lead(log)
	}
}

// upgradeBy12 is upgrade by way of a release that wrote cluster version 12, and so left the rows that a host would take for its own.
func (s *shards) upgradeBy12() {
	for _, log := range s.all {
		s.stop(log)
		s.feignUpgrade(log, true)
	}
	s.atVersion11.Store(false)
	s.host.Load().CallHold = func(replication.Descriptor) journal.CallHold { return journal.CallHold{AfterLoss: true} }
	for _, log := range s.all {
		s.lead(log)
	}
}

// feignUpgrade keeps a host from upgrading a shard's rows. The marks that do so are in no entry, and go when it stops.
func (s *shards) feignUpgrade(log *shardLog, hosted bool) {
	if !s.atVersion11.Load() {
		return
	}
	batch := s.node.Disk.DB.NewBatch()
	defer batch.Close()
	for slice := log.desc.Range.Start; slice < log.desc.Range.End; slice++ {
		if mark := []byte{forgottenRows, byte(slice >> 8), byte(slice), 'c'}; hosted {
			batch.Set(mark, []byte{})
		} else {
			batch.Delete(mark)
		}
	}
	s.Must(batch.Commit())
}

// asWritten is an entry as the cluster's version has it.
func (s *shards) asWritten(command []byte) []byte {
	if !s.atVersion11.Load() {
		return command
	}
	var e pb.Entry
	s.Must(e.UnmarshalVT(command))
	for _, step := range e.ScanSteps {
		step.Rows = slices.DeleteFunc(step.Rows, func(r *pb.Row) bool {
			return r.Key[0] == forgottenRows && bytes.ContainsAny(r.Key[tagAt:tagAt+1], tagsSince12)
		})
		for _, r := range step.Rows {
			if r.Key[0] == forgottenRows && bytes.ContainsAny(r.Key[tagAt:tagAt+1], "lp") && r.Value != nil {
				var f pb.Forgotten
				s.Must(f.UnmarshalVT(r.Value))
				f.Number, f.Losses, f.Content, f.Judged = 0, nil, nil, 0
				r.Value = codec.Encode(&f)
			} else if r.Key[0] == forgottenRows && r.Key[tagAt] == 's' {
				r.Value = s.countAtVersion11(&pb.Write{Value: r.Value})
			}
		}
	}
	for _, turn := range e.Turns {
		for _, w := range turn.Writes {
			if !w.Delete && (w.Kind == receivedRows || w.Kind == sentRows) {
				w.Value = s.countAtVersion11(w)
			}
		}
	}
	return codec.Encode(&e)
}

// countAtVersion11 has no position of an erasure, and no numbers of the mail that a receiver has gone past.
func (s *shards) countAtVersion11(w *pb.Write) []byte {
	const series = 1 << 40
	var count pb.Count
	s.Must(count.UnmarshalVT(w.Value))
	if w.Kind == sentRows {
		count.Position = 0
	}
	for _, passed := range count.Passed {
		count.Lost += max(passed.Last%series, passed.After%series) - passed.After%series
	}
	count.Passed, count.Epoch = nil, 0
	return codec.Encode(&count)
}

// The first host's release has the message with no reply.
func TestBugOldHostGivesQuestionAnEmptyAnswer(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.dropReply(func(h *app.Handler) { h.Reply = nil })
		w.run("order", "ask", errand{Ask: "depot", Query: note{Line: "q"}, Within: 24 * time.Hour})
		time.Sleep(time.Minute)
		w.moveTo(w.Nodes[1])
		time.Sleep(time.Minute)
		w.wantLines("order", "ask", "re q")
		w.wantLines("depot", "q")
		w.wantParked(0)
	})
}

// An earlier runtime has sent such an answer. It must hold up nothing, nor pass for a refusal.
func TestAnEmptyAnswerEndsItsExchange(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.dropReply(func(*app.Handler) {})
		w.run("order", "ask", errand{Ask: "depot", Query: note{Line: "q"}, Within: 24 * time.Hour})
		time.Sleep(time.Minute)
		w.wantLines("order", "ask", actor.ErrTimeout.Error())
		w.wantParked(0)
	})
}

// dropReply has the present host's handler of queries return no reply. It has not run yet.
func (w *world) dropReply(also func(*app.Handler)) {
	h := w.host.Load().Types["diary"].Handlers["query"]
	run := h.Run
	h.Run = func(in app.Input) (app.Output, error) {
		out, err := run(in)
		out.Reply = nil
		return out, err
	}
	also(h)
}

type page struct{ Line string }

type pageLine struct{ Line string }

func (l pageLine) Apply(t *actor.Turn[page]) error {
	t.State.Line = l.Line
	return nil
}

// halveReceipt rewrites a receipt on the host's disk as cluster version 2 wrote it.
func (w *world) halveReceipt(address, id string) {
	w.t.Helper()
	it, err := w.node.Disk.DB.NewIter(disk.Span{Start: []byte{disk.KindJournal}, End: []byte{disk.KindPartition}})
	w.Must(err)
	defer it.Close()
	for ok := it.First(); ok; ok = it.Next() {
		if !bytes.HasSuffix(it.Key(), []byte(address+id)) {
			continue
		}
		value, err := it.Value()
		w.Must(err)
		var r pb.Receipt
		w.Must(r.UnmarshalVT(value))
		r.FingerprintRest = 0
		b := w.node.Disk.DB.NewBatch()
		defer b.Close()
		b.Set(it.Key(), codec.Encode(&r))
		w.Must(w.node.Disk.Sync(b))
		return
	}
	w.t.Fatalf("%s has no receipt for %q", address, id)
}

// An old receipt has only the first half of its body's hash, which these two bodies share.
func TestBugHostChecksAnOldReceiptAgainstTheHistory(t *testing.T) {
	const first, crafted = `{"Line":"aphoghcgjcgbengp"}`, `{"Line":"dknbljnbclhpcpga"}`
	if journal.Fingerprint("line", []byte(first))[0] != journal.Fingerprint("line", []byte(crafted))[0] {
		t.Fatal("the bodies do not collide")
	}
	inWorld(t, func(t *testing.T, w *world) {
		w.moreTypes = []actor.Definition{actor.Define("page", actor.On[pageLine]("line"))}
		w.moveTo(w.Nodes[1])
		send := func(body string) answer {
			w.requests++
			answered := make(chan answer, 1)
			s := &api.Send{Type: "page", Key: "a", Message: "line", ID: "old", Body: []byte(body)}
			w.host.Load().Send(s, w.requests, time.Now().Add(5*time.Second), func(ack api.Ack, err error) { answered <- answer{ack, err} })
			return <-answered
		}
		w.Must(send(first).err)
		time.Sleep(time.Second)
		w.halveReceipt("page/a", "old")
		w.wantCode(send(crafted), api.CodeIDReused)
		if a := send(first); a.err != nil || !a.Duplicate || a.Position != 1 {
			t.Errorf("a true repeat gets %+v", a)
		}
	})
}
