package sim

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/replication"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

// observer tells the checker of Raft's invariants what one process does, and springs its machine's trap.
type observer struct {
	replication.Observer
	machine *machine
	process *process
}

// newObserver returns nil if the scenario has no use for one.
func (m *machine) newObserver(p *process) replication.Observer {
	if !m.sim.CheckRaft {
		return nil
	}
	return observer{m.sim.raft.Until(p.killed.Load), m, p}
}

func (o observer) Sent(m *pb.Message) {
	o.Observer.Sent(m)
	if t := o.machine.trap.Load(); t != nil && t.kind == raftpb.MessageType(m.Type) && !o.process.killed.Load() {
		wake.Up(t.sprung)
	}
}
