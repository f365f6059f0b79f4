package sim

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
)

// In other seeds every fault is undone before the cluster is asked to be whole. So whatever merely waits for the
// heal passes. In those from lastingSeeds on, the first fault outlasts the load: one link stays cut, or one disk slow.
// Nodes are then restarted, rebuilt and drained, one at a time, and each of those must end while it lasts.
const lastingSeeds = 9_000_000

func (s *Scenario) aimAtLastingFaults(r *rand.Rand) {
	s.Nodes, s.Replicas, s.Shards, s.Rate = pick(r, 3, 3, 4, 5, 5, 6), 3, pick(r, 3, 6, 12), 10
	if s.Nodes >= 5 && r.IntN(4) == 0 {
		s.Replicas = 5
	}
	s.Founders, s.Hostility, s.Lies, s.NoLease = s.Nodes, Hostility{}, false, false

	order := r.Perm(s.Nodes)
	kind := pick(r, lastingCut, lastingCut, lastingOneWayCut, lastingFirewall, lastingSlowDisk, lastingLaggingDisk)
	victims := order[:kind.victims(r, s.Nodes)]
	s.Lasting = &Fault{Kind: kind, Victims: victims, At: time.Second, For: pick(r, time.Second, 17*time.Second), Seed: r.Uint64()}
	s.Rounds = []Round{{Faults: []Fault{*s.Lasting}}}

	kinds := []*Kind{kindNamed("kill"), kindNamed("graceful stop"), kindNamed("power loss"), plannedReboot, kindNamed("empty disk")}
	if s.Nodes > s.Replicas {
		kinds = append(kinds, repair, repair, drain, drain)
	}
	for len(s.Rounds) <= 4 {
		victim := pick(r, pick(r, victims...), r.IntN(s.Nodes))
		f := faultAt(r, pick(r, kinds...), time.Second, between(r, 0, pick(r, time.Second, 6*time.Second)), victim)
		// Without the only go-between no two nodes are joined, and with its disk gone none can admit its next.
		if apart := s.soleGoBetween() && victim == order[2]; !apart || !f.Kind.losesDisk {
			s.Rounds = append(s.Rounds, Round{Storm: apart, Faults: []Fault{f}})
		}
	}
}

// The time in which the cluster must be whole is a sound disk's. What a slow one adds is counted in its syncs, so
// that work which is begun again still fails a run. Actors get no more time for it.
const (
	syncsToStart  = 45 // about 40 with an empty folder, or one that a crash has left
	syncsToRefill = 2  // for each replica
	syncsToLead   = 10 // a move, as the slow node leads the directory or the shard
)

// slack is how much longer the lasting slow disk lets the cluster take to be whole after a round.
func (s *simulation) slack(r Round) time.Duration {
	if s.Lasting == nil {
		return 0
	}
	slow, syncs := s.Lasting.Victims[0], syncsToLead
	if slices.Contains(r.Faults[0].Victims, slow) {
		syncs += syncsToStart + syncsToRefill*(s.Shards+1)
	}
	return time.Duration(syncs) * s.machines[slow].disk.slowness()
}

func (s *Scenario) soleGoBetween() bool {
	return s.Nodes == 3 && (s.Lasting.Kind == lastingCut || s.Lasting.Kind == lastingOneWayCut)
}

// needsGoBetween reports whether the lasting fault leaves two nodes of which neither can connect to the other.
func (s *Scenario) needsGoBetween() bool {
	kind := s.Lasting.Kind
	return kind == lastingCut || kind == lastingOneWayCut || kind == lastingFirewall && len(s.Lasting.Victims) > 1
}

// shortByLastingFault reports whether every replica is in place, and the status counts shards as
// under-replicated only as it must: to warn of a go-between, or for a disk that cannot keep up.
func (s *simulation) shortByLastingFault(view api.Cluster) bool {
	if s.Lasting == nil || view.Shards.Moving > 0 {
		return false
	}
	replicas, short := 0, 0
	if s.needsGoBetween() {
		short = 1
	}
	for _, n := range view.Nodes {
		if replicas += n.Replicas; !n.Behind {
			continue
		}
		if s.Lasting.Kind != lastingLaggingDisk || n.Name != nodeName(s.Lasting.Victims[0]) {
			return false
		}
		short = max(n.Replicas, 1)
	}
	return replicas == view.Shards.Total*s.Replicas && view.Shards.UnderReplicated <= short
}

// endLastingFault is for the end of the run. The cluster must then be whole without excuses.
func (s *simulation) endLastingFault() error {
	s.log.Warn("HEALED at last", "kind", s.Lasting.Kind.name)
	s.Lasting = nil
	s.net.Heal()
	for _, m := range s.machines {
		m.walled.Store(false)
		m.disk.slowDown(0)
	}
	return s.awaitWhole()
}

func two(*rand.Rand, int) int { return 2 }

var (
	lastingCut = &Kind{name: "lasting cut of one link", victims: two, do: func(k *strike) {
		k.net.Cut(k.victims[:1], k.victims[1:])
		k.wait()
	}}
	lastingOneWayCut = &Kind{name: "lasting cut of one link, one way", victims: two, do: func(k *strike) {
		from := k.rand.IntN(2)
		k.net.CutOneWay([]string{k.victims[from]}, []string{k.victims[1-from]})
		k.wait()
	}}
	lastingFirewall = &Kind{name: "lasting firewall against calling out", victims: few, do: func(k *strike) {
		k.each(func(m *machine) {
			m.walled.Store(true)
			k.net.Reset(m.ip)
		})
		k.wait()
	}}
	lastingSlowDisk = &Kind{name: "lasting slow disk", victims: one, do: slowDisk(50*time.Millisecond, 200*time.Millisecond)}
	// Its replicas may count as behind, but its syncs stay short of a stall, which takes a node out.
	lastingLaggingDisk = &Kind{name: "lasting disk that lags", victims: one, do: slowDisk(200*time.Millisecond, 1500*time.Millisecond)}

	repair = &Kind{name: "death until repaired", exclusive: true, reboots: true, do: func(k *strike) {
		k.machines[0].powerOff()
		k.fail(k.awaitEmpty(k.machines[0], repairAfter+wholeWithin))
		k.machines[0].start()
	}}
	drain = &Kind{name: "drain", exclusive: true, do: func(k *strike) {
		m := k.machines[0]
		k.fail(cmp.Or(k.order(api.Drain, m), k.awaitEmpty(m, wholeWithin), k.order(api.Resume, m)))
	}}
)

func slowDisk(least, most time.Duration) func(*strike) {
	return func(k *strike) {
		by := between(k.rand, least, most)
		k.log.Warn("slowing the disk", "by", by)
		k.machines[0].disk.slowDown(by)
		k.wait()
	}
}

// firewall drops the connections that its machine opens to other nodes, while it is walled.
type firewall struct {
	env.Network
	m *machine
}

func (f firewall) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if _, port, _ := net.SplitHostPort(addr); f.m.walled.Load() && (port == "7000" || port == "7001") {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return f.Network.Dial(ctx, addr)
}

// witness is some other machine than m.
func (k *strike) witness(m *machine) *machine {
	return pick(k.rand, slices.DeleteFunc(slices.Clone(k.simulation.machines), func(other *machine) bool { return other == m })...)
}

// order repeats an operator's order for as long as actors may have to wait.
func (k *strike) order(action api.NodeAction, m *machine) (err error) {
	url := k.witness(m).url() + "/v1/cluster/nodes"
	for began := time.Now(); time.Since(began) < 15*time.Second; time.Sleep(time.Second) {
		if err = k.request(http.MethodPost, url, 10*time.Second, api.NodeChange{Name: m.name, Action: action}, nil); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%s of %s: %w", action, m.name, err)
}

// awaitEmpty waits until all of a node's replicas of shards are elsewhere. The directory may have no other node to go to.
func (k *strike) awaitEmpty(m *machine, within time.Duration) error {
	var view api.Cluster
	url := k.witness(m).url() + "/v1/cluster"
	for began := time.Now(); time.Since(began) < within; time.Sleep(250 * time.Millisecond) {
		view = api.Cluster{}
		if k.request(http.MethodGet, url, time.Second, nil, &view) == nil &&
			!slices.ContainsFunc(view.Nodes, func(n api.Node) bool { return n.Name == m.name && n.Replicas > 0 }) {
			return nil
		}
	}
	return fmt.Errorf("%s still had replicas after %v: %+v", m.name, within, view)
}
