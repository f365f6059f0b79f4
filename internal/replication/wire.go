package replication

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// Raft's messages cross the network in a format of our own. It carries what
// rides along in one piece, decodes without reflection or copying, and has no
// way to express what a peer must never send, such as a proposal.

func raftEntry(e *pb.Entry) *raftpb.Entry {
	return &raftpb.Entry{Term: &e.Term, Index: &e.Index, Type: (*raftpb.EntryType)(&e.Type), Data: e.Data}
}

func wireEntry(e *raftpb.Entry) *pb.Entry {
	return &pb.Entry{Term: e.GetTerm(), Index: e.GetIndex(), Type: int32(e.GetType()), Data: e.Data}
}

// entryDataField is the number of Entry.data, the last of its fields in replication.proto.
const entryDataField = 4

// appendEntryHeader adds what the encoding of a [wireEntry] has before its data, if it has any.
func appendEntryHeader(to []byte, e *raftpb.Entry) []byte {
	header := pb.Entry{Term: e.GetTerm(), Index: e.GetIndex(), Type: int32(e.GetType())}
	to = append(to, make([]byte, header.SizeVT())...)
	_, _ = header.MarshalToSizedBufferVT(to) // see [codec.Encode]
	return protowire.AppendVarint(protowire.AppendTag(to, entryDataField, protowire.BytesType), uint64(len(e.Data)))
}

func wireMessage(m *raftpb.Message) *pb.Message {
	w := &pb.Message{
		Type: int32(m.GetType()), From: m.GetFrom(), To: m.GetTo(), Term: m.GetTerm(),
		LogTerm: m.GetLogTerm(), Index: m.GetIndex(), Commit: m.GetCommit(),
		Reject: m.GetReject(), RejectHint: m.GetRejectHint(), Context: m.Context,
	}
	for _, e := range m.Entries {
		w.Entries = append(w.Entries, wireEntry(e))
	}
	return w
}

func raftMessage(w *pb.Message) *raftpb.Message {
	m := &raftpb.Message{
		Type: (*raftpb.MessageType)(&w.Type), From: &w.From, To: &w.To, Term: &w.Term,
		LogTerm: &w.LogTerm, Index: &w.Index, Commit: &w.Commit,
		Reject: &w.Reject, RejectHint: &w.RejectHint, Context: w.Context,
	}
	for _, e := range w.Entries {
		m.Entries = append(m.Entries, raftEntry(e))
	}
	return m
}

// decodeMessage parses and checks a peer's message, which then aliases payload.
func decodeMessage(payload []byte) (*pb.Message, error) {
	w := new(pb.Message)
	if err := w.UnmarshalVTUnsafe(payload); err != nil {
		return nil, err
	}
	if w.Missing || w.Refused || (w.Recall != 0 || w.Balloting) && w.From != 0 && w.From != w.To {
		return w, nil
	}
	switch raftpb.MessageType(w.Type) {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgTimeoutNow,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		if n := len(w.Context); n != 0 && n != 8 {
			return nil, errors.New("malformed read context")
		}
	default:
		return nil, fmt.Errorf("peers do not send messages of type %d", w.Type)
	}
	if w.Term == 0 || w.From == 0 || w.From == w.To {
		return nil, errors.New("no term or no sender")
	}
	for i, e := range w.Entries {
		if e.Index != w.Index+1+uint64(i) || e.Term > w.Term {
			return nil, errors.New("entries out of order")
		}
	}
	return w, nil
}

// poster is the transport, or a cork on it. Either queues a copy.
type poster interface {
	Post(ident.Node, transport.Kind, []byte) bool
}

// receive routes a peer's message to its replica.
func (s *Store) receive(from ident.Node, payload []byte) {
	if !s.started.Load() || s.Disk.Restored() {
		return
	}
	w, err := decodeMessage(payload)
	if err != nil {
		s.Env.Log.Warn("dropped a malformed Raft message", "from", from, "err", err)
		return
	}
	if !s.Peers.admits(from, w) {
		return
	}
	g := s.groups.get(ident.Shard(w.Shard))
	switch {
	case g != nil && g.id == w.To && g.epoch == w.Epoch:
		g.do(func() {
			g.hearing = true
			g.receive(from, w)
			g.hearing = false
		})
	case w.Recall != 0 && w.Recollection == nil:
		s.answerForNobody(from, w)
	case raftpb.MessageType(w.Type) == raftpb.MsgHeartbeat, raftpb.MessageType(w.Type) == raftpb.MsgPreVote:
		s.Peers.post(from, missing(w))
	}
}

// missing answers that there is no such replica here.
func missing(w *pb.Message) *pb.Message {
	return &pb.Message{Shard: w.Shard, Epoch: w.Epoch, From: w.To, To: w.From, Missing: true}
}
