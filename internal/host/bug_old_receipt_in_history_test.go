package host_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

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
