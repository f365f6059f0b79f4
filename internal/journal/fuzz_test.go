package journal

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Whatever an entry says, applying it neither panics nor writes outside the shard.
func FuzzEntry(f *testing.F) {
	f.Add(codec.Encode(&pb.Entry{Fence: &pb.Fence{}}))
	f.Add(codec.Encode(&pb.Entry{
		OldestEra: 2, Era: 9, Redaction: &pb.Redaction{Actor: "a/b", Last: true},
		Trims: []*pb.Trim{{From: "a/b", To: "c/d", First: 1, Count: 2}},
		Turns: []*pb.Turn{{Actor: "a/b", Position: 1, Writes: []*pb.Write{{Kind: uint32(kindTimer), Name: []byte("t")}}}},
	}))
	db, closer, err := disk.NewMemoryStore()
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { closer.Close() })
	desc := &replication.Descriptor{Range: ident.Range{Start: 100, End: ident.Slices - 100}}
	f.Fuzz(func(t *testing.T, command []byte) {
		tx := &replication.Tx{Read: db, Write: db.NewBatch(), Descriptor: desc}
		defer tx.Write.Close()
		_, _ = Machine{}.Apply(tx, command)
		for key := range tx.Write.Writes() {
			if !slices.ContainsFunc(Machine{}.Spans(*desc), func(s replication.Span) bool {
				return bytes.Compare(s.Start, key) <= 0 && bytes.Compare(key, s.End) < 0
			}) {
				t.Fatalf("wrote %x", key)
			}
		}
	})
}

func FuzzKey(f *testing.F) {
	f.Add(appendText(nil, "shipment/a/b"))
	f.Fuzz(func(t *testing.T, key []byte) {
		if a, _, ok := cutActor(key); ok {
			if again, _, _ := cutActor(appendText(nil, a.String())); again != a {
				t.Fatalf("%v came back as %v", a, again)
			}
		}
	})
}

// If this fails, every stored actor has moved. Change the code back, not the test.
func TestKeysAreFrozen(t *testing.T) {
	key := ownerOf(ident.Actor{Type: "shipment", Key: "box"}).key(historyRing.at(13), nil, be64(17))
	if got, want := hex.EncodeToString(key), "3133860c736869706d656e742f626f780000000000000011"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
