package raftcheck

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
	"github.com/keelhaul/keelhaul/internal/replication"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

// state is a replica in a term, whose log has entries of those terms from index 1 on.
func state(replica, term uint64, log ...uint64) replication.State {
	log = slices.Insert(log, 0, 0)
	last := uint64(len(log) - 1)
	return replication.State{Replica: replica, Term: term, Commit: last, Last: last, TermAt: func(index uint64) uint64 { return log[index] }}
}

func entry(index, term uint64, data string) []*raftpb.Entry {
	return []*raftpb.Entry{{Index: &index, Term: &term, Data: []byte(data)}}
}

func message(kind raftpb.MessageType, from, to, term, index uint64) *pb.Message {
	return &pb.Message{Type: int32(kind), From: from, To: to, Term: term, Index: index}
}

func TestKnownHistories(t *testing.T) {
	const nothing checker.Name = ""
	for name, c := range map[string]struct {
		violates checker.Name
		play     func(replication.Observer)
	}{
		"the same replica wins a term again": {OneLeader, func(o replication.Observer) {
			o.Elected(state(1, 2, 1))
			o.Elected(state(1, 2, 1))
		}},
		"two entries of one term and index": {LogMatching, func(o replication.Observer) {
			o.Appended(state(1, 2, 1, 2), entry(2, 2, "a"))
			o.Appended(state(2, 2, 1, 2), entry(2, 2, "b"))
		}},
		"one entry after two different ones": {LogMatching, func(o replication.Observer) {
			o.Appended(state(1, 3, 1, 3), entry(2, 3, "a"))
			o.Appended(state(2, 3, 2, 3), entry(2, 3, "a"))
		}},
		"two entries applied at one index": {LogMatching, func(o replication.Observer) {
			o.Applied(replication.GroupID{}, entry(2, 2, "a")[0])
			o.Applied(replication.GroupID{}, entry(2, 3, "a")[0])
		}},
		"a later leader lacks a commit": {Complete, func(o replication.Observer) {
			o.Committed(state(1, 2, 1, 2))
			o.Elected(state(2, 3, 1))
		}},
		"a late commit that a later leader has otherwise": {Complete, func(o replication.Observer) {
			o.Elected(state(2, 4, 1, 3))
			o.Committed(state(1, 2, 1, 2))
		}},
		"an earlier term is won late": {nothing, func(o replication.Observer) {
			o.Committed(state(1, 3, 1, 3))
			o.Elected(state(2, 2, 1))
		}},
		"a candidate forgets its term": {Remembered, func(o replication.Observer) {
			o.Sent(message(raftpb.MsgVote, 1, 2, 2, 1))
			o.Opened(state(1, 1, 1))
		}},
		"a voter forgets its vote": {Remembered, func(o replication.Observer) {
			o.Sent(message(raftpb.MsgVoteResp, 1, 2, 2, 0))
			o.Opened(state(1, 2, 1))
		}},
		"two votes in one term": {Remembered, func(o replication.Observer) {
			o.Sent(message(raftpb.MsgVoteResp, 1, 2, 2, 0))
			o.Sent(message(raftpb.MsgVoteResp, 1, 3, 2, 0))
		}},
		"a follower forgets an entry": {Remembered, func(o replication.Observer) {
			o.Sent(message(raftpb.MsgAppResp, 1, 2, 2, 2))
			o.Opened(state(1, 2, 1))
		}},
		"a later leader has shortened the log": {nothing, func(o replication.Observer) {
			o.Sent(message(raftpb.MsgAppResp, 1, 2, 2, 3))
			o.Opened(state(1, 3, 1, 3))
		}},
		"a pre-vote promises nothing": {nothing, func(o replication.Observer) {
			o.Sent(message(raftpb.MsgPreVote, 1, 2, 2, 1))
			o.Opened(state(1, 1, 1))
		}},
	} {
		told := 0
		judge := New(func(error) { told++ })
		c.play(judge.Until(func() bool { return true }))
		if told > 0 {
			t.Errorf("%s: it counts though the process was killed", name)
		}
		c.play(judge.Until(func() bool { return false }))
		for _, v := range judge.Verdicts() {
			if (v.Result() == checker.Violated) != (v.Name == c.violates) || (told > 0) != (c.violates != nothing) {
				t.Errorf("%s: %v, and %d violations were told", name, v, told)
			}
		}
	}
}
