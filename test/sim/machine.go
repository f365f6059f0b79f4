package sim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/node"
	store "github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
	"github.com/keelhaul/keelhaul/test/checker"
	"github.com/keelhaul/keelhaul/test/memmap"
)

const (
	clientIP   = "10.0.1.1"
	dataFolder = "/data"
	// repairAfter is longer than any fault of a storm, and shorter than some
	// lone ones, so those have the node's replicas rebuilt elsewhere.
	repairAfter = 12 * time.Second
	parkAfter   = time.Second
)

// machine is a node's hardware.
type machine struct {
	sim      *simulation
	name, ip string
	rand     *rand.Rand
	disk     *disk
	mapped   memmap.Machine
	skew     time.Duration // of its wall clock, always
	offset   atomic.Int64  // the skew and any step
	process  *process      // the latest
	starts   uint64
	newer    atomic.Bool   // that runs the newer program
	busy     chan struct{} // held by the fault that has its process and disk
	trap     atomic.Pointer[trap]
	walled   atomic.Bool // see [firewall]

	// id is the identity that it was last seen under. A node gives that up
	// only for a reason: it lost its disk, or was away for long.
	id        string
	mayChange atomic.Bool
}

// process is one run of the node's program.
type process struct {
	terminate context.CancelFunc
	exited    chan struct{}
	gate      gate
	killed    atomic.Bool
	mayFail   atomic.Bool // its disk was broken on purpose
}

func newMachine(s *simulation, i int) *machine {
	r := env.Seeded(s.Seed, uint64(1+i))
	return &machine{
		sim: s, name: nodeName(i), ip: nodeIP(i), rand: r, busy: make(chan struct{}, 1),
		disk: newDisk(env.Seeded(r.Uint64(), 0), s.SyncTime),
		skew: between(r, -s.Skew, s.Skew),
	}
}

func nodeName(i int) string { return fmt.Sprint("n", i+1) }
func nodeIP(i int) string   { return fmt.Sprint("10.0.0.", i+1) }

func (m *machine) url() string { return "http://" + m.ip + ":7700" }

func (m *machine) upgraded() bool { return m.newer.Load() }

// setClock steps the wall clock to that far from where it usually is.
func (m *machine) setClock(step time.Duration) {
	m.offset.Store(int64(m.skew + step))
	m.sim.mu.Lock()
	defer m.sim.mu.Unlock()
	m.sim.clockError = max(m.sim.clockError, (m.skew + step).Abs())
}

func (m *machine) start() {
	s := m.sim
	ctx, cancel := context.WithCancel(context.Background())
	p := &process{terminate: cancel, exited: make(chan struct{})}
	upgraded := s.upgrading.Load()
	m.newer.Store(upgraded)
	m.process = p
	// In every other life the first node lacks an index. So each shard that comes to it voids that, and each that leaves it rebuilds it.
	m.starts++
	lacksIndex := m.name == nodeName(0) && (s.Seed+m.starts)%2 == 0
	cfg := node.Config{
		Env: env.Env{
			Now:     func() time.Time { return time.Now().Add(time.Duration(m.offset.Load())) },
			Rand:    env.Seeded(m.rand.Uint64(), 0),
			Net:     firewall{s.net.Host(m.ip), m},
			FS:      m.disk.newMount(s.DiskBytes),
			Map:     m.mapped.Process(),
			Boot:    m.mapped.Boot(),
			Log:     slog.New(muteHandler{s.log.Handler(), &p.killed}).With("on", m.name),
			Metrics: prometheus.NewRegistry(),
		},
		Name: m.name, Data: dataFolder, Page: "/run/page", Listen: m.ip + ":7000", HTTP: m.ip + ":7700",
		Memory: node.MinMemory, RepairAfter: repairAfter,
		SegmentBytes: int64(min(4*s.LogBytes, 64<<10)), // zero in the runs whose Raft logs are of the usual size
		NoLease:      s.NoLease, Lie: m.newLiar(), LogBytes: s.LogBytes, CheckEvery: time.Second, ParkAfter: parkAfter,
		Observer: m.newObserver(p),
		BusyRate: int(s.Seed%4) / 3, // so one run in four has rounds whenever writes overlap
		Eager:    s.Eager, Workspace: s.Workspace,

		OpenStore: func(string) (objects.Store, error) { return s.bucket.Remote(p.killed.Load), nil },
	}
	for _, other := range s.machines {
		cfg.Join = append(cfg.Join, other.ip+":7000")
	}
	s.running.Go(func() {
		defer close(p.exited)
		p.gate.Enter()
		err := s.runTestbed(ctx, cfg, upgraded, lacksIndex, p.killed.Load, func() { m.die(p) })
		cfg.Env.Log.Info("EXIT", "err", err)
		if errors.Is(err, store.ErrCorrupt) && !p.killed.Load() {
			s.recorder.Condemnation(checker.Condemnation{Node: m.name, At: s.recorder.Now(), Why: err.Error()})
		}
		if err != nil && !p.killed.Load() && !p.mayFail.Load() {
			s.fail(fmt.Errorf("%s stopped by itself: %w", m.name, err))
		}
	})
}

// kill is SIGKILL. Goroutines cannot be killed, so the process is cut off from
// the network and the disk, and winds down where nobody can see it.
func (m *machine) kill() {
	m.process.killed.Store(true)
	m.sim.net.Crash(m.ip)
	m.disk.unmount()
	m.mapped.Kill()
	m.process.terminate()
}

func (m *machine) powerOff() {
	m.sim.net.PowerOff(m.ip)
	m.kill()
	m.mapped.PowerOff()
	m.disk.losePower(pick(m.rand, 0, 0, 50))
}

// changeDisk wipes or replaces the data folder of a node that is down.
func (m *machine) changeDisk(change func(*disk)) {
	change(m.disk)
	m.mapped.RemoveAll(dataFolder)
	m.mayChange.Store(true)
}

// newLiar returns what gossip makes of the truth while the scenario has it lie:
// members vanish or seem unwilling, and old news comes back. Each lie lasts for
// a moment, so that nodes have time to act on it.
func (m *machine) newLiar() func([]membership.Member) []membership.Member {
	if !m.sim.Lies {
		return nil
	}
	r := env.Seeded(m.rand.Uint64(), 0)
	var past, lie []membership.Member
	var until time.Time
	return func(truth []membership.Member) []membership.Member {
		if !m.sim.lying.Load() {
			past = slices.Clone(truth)
			return truth
		}
		if time.Now().After(until) {
			lie, until = nil, time.Now().Add(between(r, 0, 1500*time.Millisecond))
			for _, member := range pick(r, truth, past) {
				member.Willing = member.Name == m.name || r.IntN(3) > 0
				if member.Name == m.name || r.IntN(4) > 0 {
					lie = append(lie, member)
				}
			}
		}
		return slices.Clone(lie)
	}
}
