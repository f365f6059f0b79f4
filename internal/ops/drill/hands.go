package drill

import (
	"errors"
	"slices"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
)

// Fault is what is done to a scenario's victims.
type Fault string

// The faults.
const (
	None  Fault = "none"
	Pause Fault = "pause" // SIGSTOP, and later SIGCONT
	Kill  Fault = "kill"  // SIGKILL, and later the same command line
	Cut   Fault = "cut"   // all packets to and from the other nodes are lost; clients reach both sides
)

// hands cause a fault and undo it.
type hands interface {
	strike() error
	heal() error
}

// othersHands are those of whoever keeps an [Appointment].
type othersHands struct{}

func (othersHands) strike() error { return nil }
func (othersHands) heal() error   { return nil }

type ownHands struct {
	cluster *cluster.Cluster
	fault   Fault
	victims []string
}

func (h *ownHands) sides() (victims, others []*cluster.Node) {
	for _, n := range h.cluster.Nodes {
		if slices.Contains(h.victims, n.Name) {
			victims = append(victims, n)
		} else {
			others = append(others, n)
		}
	}
	return victims, others
}

func (h *ownHands) strike() error {
	victims, others := h.sides()
	if h.fault == Cut {
		return h.cluster.Cut(victims, others)
	}
	// Stopping all first makes deaths simultaneous.
	for _, n := range victims {
		n.Pause()
	}
	if h.fault == Kill {
		inParallel(len(victims), func(i int) { victims[i].Kill() })
	}
	return nil
}

func (h *ownHands) heal() error {
	if h.fault == Cut {
		return h.cluster.Heal()
	}
	victims, _ := h.sides()
	errs := make([]error, len(victims))
	inParallel(len(victims), func(i int) {
		if h.fault == Kill {
			errs[i] = victims[i].Start()
		} else {
			victims[i].Resume()
		}
	})
	return errors.Join(errs...)
}
