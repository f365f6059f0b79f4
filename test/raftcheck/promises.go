package raftcheck

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

// promises checks that a replica comes back from its disk with all that it has told its peers.
type promises struct {
	verdict
	made map[replica]promise
}

type replica struct {
	replication.GroupID
	id uint64
}

// promise is the latest term that a replica has spoken in, and what it has said in that.
// An earlier vote can no longer be given twice, and a later leader may replace entries.
type promise struct{ term, vote, acknowledged uint64 }

func newPromises(v verdict) promises { return promises{v, map[replica]promise{}} }

// promiseIn is what a message commits its sender to. Its term is zero if that is nothing.
//
// A pre-vote, and the grant of one, name a term that nobody is in yet. The answer to a heartbeat
// gives a leader its own term back, and says only that the follower is in no later one.
func promiseIn(m *pb.Message) promise {
	switch kind := raftpb.MessageType(m.Type); {
	case m.Recollection != nil:
		return promise{term: m.Recollection.Term}
	case kind == raftpb.MsgPreVote, kind == raftpb.MsgPreVoteResp && !m.Reject, kind == raftpb.MsgHeartbeatResp:
		return promise{}
	case kind == raftpb.MsgVote, kind == raftpb.MsgApp, kind == raftpb.MsgHeartbeat, kind == raftpb.MsgTimeoutNow:
		return promise{term: m.Term, vote: m.From}
	case kind == raftpb.MsgVoteResp && !m.Reject:
		return promise{term: m.Term, vote: m.To}
	case kind == raftpb.MsgAppResp && !m.Reject:
		return promise{term: m.Term, acknowledged: m.Index}
	}
	return promise{term: m.Term}
}

func (p *promises) sent(m *pb.Message) {
	who := replica{replication.GroupID{Shard: ident.Shard(m.Shard), Epoch: m.Epoch}, m.From}
	switch now, before := promiseIn(m), p.made[who]; {
	case now.term > before.term:
		p.made[who] = now
	case now.term < before.term || now.term == 0: // it waited for a sync, and was overtaken
	case now.vote != 0 && before.vote != 0 && now.vote != before.vote:
		p.violate(who.GroupID, "replica %d voted for both %d and %d in term %d", who.id, before.vote, now.vote, now.term)
	default:
		p.made[who] = promise{now.term, max(now.vote, before.vote), max(now.acknowledged, before.acknowledged)}
	}
}

func (p *promises) opened(s replication.State) {
	made, ok := p.made[replica{s.GroupID, s.Replica}]
	if !ok {
		return
	}
	switch p.Checked++; {
	case s.Term < made.term:
		p.violate(s.GroupID, "replica %d had spoken in term %d, and came back in term %d", s.Replica, made.term, s.Term)
	case s.Term > made.term:
	case made.vote != 0 && s.Vote != made.vote:
		p.violate(s.GroupID, "replica %d had voted for %d in term %d, and came back with a vote for %d", s.Replica, made.vote, s.Term, s.Vote)
	case s.Last < made.acknowledged:
		p.violate(s.GroupID, "replica %d had acknowledged entry %d in term %d, and came back with a log that ends at %d", s.Replica, made.acknowledged, s.Term, s.Last)
	}
}
