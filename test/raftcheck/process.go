package raftcheck

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/replication"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

// Until returns the observer for one process. A simulated process runs on for a
// while after it was killed, where nobody can see it, and that must not count.
func (c *Checker) Until(killed func() bool) replication.Observer { return process{c, killed} }

type process struct {
	checker *Checker
	killed  func() bool
}

func (p process) tell(f func(*Checker)) {
	p.checker.mu.Lock()
	defer p.checker.mu.Unlock()
	if !p.killed() {
		f(p.checker)
	}
}

func (p process) Opened(s replication.State) { p.tell(func(c *Checker) { c.promises.opened(s) }) }

func (p process) Elected(s replication.State) {
	p.tell(func(c *Checker) {
		c.terms.won(s)
		c.commits.elected(s)
	})
}

func (p process) Committed(s replication.State) { p.tell(func(c *Checker) { c.commits.committed(s) }) }

func (p process) Appended(s replication.State, appended []*raftpb.Entry) {
	p.tell(func(c *Checker) {
		for _, e := range appended {
			c.entries.appended(s, e)
		}
	})
}

func (p process) Applied(group replication.GroupID, e *raftpb.Entry) {
	p.tell(func(c *Checker) { c.entries.applied(group, e) })
}

func (p process) Sent(m *pb.Message) { p.tell(func(c *Checker) { c.promises.sent(m) }) }
