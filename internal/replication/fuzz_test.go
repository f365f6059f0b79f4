package replication

import (
	"bytes"
	"context"
	"net"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

func FuzzMessage(f *testing.F) {
	f.Add(codec.Encode(&pb.Message{Type: int32(raftpb.MsgApp), From: 1, To: 2, Term: 3, Index: 4, Entries: []*pb.Entry{{Term: 3, Index: 5}}}))
	f.Add(codec.Encode(&pb.Message{Type: int32(raftpb.MsgProp), From: 1, To: 2, Term: 3}))
	f.Add(codec.Encode(&pb.Message{Refused: true, Disowns: true}))
	f.Add(codec.Encode(&pb.Message{From: 1, To: 2, Recall: 3}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		w, err := decodeMessage(payload)
		if err != nil || w.Missing || w.Refused || w.Recall != 0 { // these never reach Raft
			return
		}
		m := raftMessage(w)
		if m.GetType() == raftpb.MsgProp || m.GetTerm() == 0 {
			t.Fatalf("let through %v, which Raft would take for its own", m)
		}
		if _, err := decodeMessage(codec.Encode(wireMessage(m))); err != nil {
			t.Fatal(err)
		}
	})
}

// tape is a connection that reads back what was written to it.
type tape struct {
	net.Conn
	bytes.Buffer
}

func (t *tape) Read(p []byte) (int, error)  { return t.Buffer.Read(p) }
func (t *tape) Write(p []byte) (int, error) { return t.Buffer.Write(p) }
func (t *tape) SetDeadline(time.Time) error { return nil }

func FuzzSnapshot(f *testing.F) {
	open := func(t *tape) *stream {
		return &stream{ctx: context.Background(), conn: t, memory: newMemory(64 << 20), writing: make(chan struct{}, 1)}
	}
	var seed tape
	_ = open(&seed).write(&pb.Chunk{Keys: [][]byte{[]byte("b"), []byte("c")}, Values: [][]byte{{1}, {2}}})
	f.Add(seed.Bytes())
	f.Add(codec.Encode(&pb.Chunk{Keys: [][]byte{[]byte("z")}, Values: [][]byte{{1}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var (
			in    tape
			chunk pb.Chunk
		)
		in.Buffer.Write(data)
		// The frame's CRC stops most inputs, so those also go in without one.
		if open(&in).read(&chunk, nil) != nil && chunk.UnmarshalVT(data) != nil || len(data) > smallSnapshot {
			return
		}
		span := Span{Start: []byte("a"), End: []byte("m")}
		noRoom := func(int, bool) (func(), error) { return nil, errLowDisk }
		if (&staging{spans: []Span{span}, claim: noRoom}).add(&chunk) != nil {
			return
		}
		for _, key := range chunk.Keys {
			if !span.Contains(key) {
				t.Fatalf("took row %q of another shard", key)
			}
		}
	})
}
