// Package env is the outside world as a node sees it: wall clock, randomness,
// network, disk, and somewhere to report to. Nothing below the command line
// reaches these any other way, so a whole cluster can run inside one test.
//
// Durations and timers come from package time, which testing/synctest makes
// virtual. Only the wall clock is handed in, because only it can be skewed.
package env

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/files"
)

// Env is one node's world.
type Env struct {
	// Now reads the wall clock, which may be wrong and may step. It dates turns
	// and decides when timers are due. Never measure a duration with it.
	Now     func() time.Time
	Rand    *rand.Rand // safe for concurrent use
	Net     Network
	FS      files.FS
	Log     *slog.Logger
	Metrics *prometheus.Registry
	// LookUp, unless nil, stands in for the system's resolver of host names.
	LookUp func(ctx context.Context, host string) ([]netip.Addr, error)
	// Files is left zero by [System]: it is for a node whose Net and FS are both real.
	Files FileLimit
	// Waited is for how long the process's threads, together, have been ready to run
	// while other programs had the processors, and for how long they ran. Both are estimates, which can fall. It may be nil.
	Waited func() (waited, ran time.Duration)
	// Busy is the process's processor time, divided by the processors that it may use, or by its quota. It may be nil.
	Busy func() time.Duration
	// Slept is for how long the machine has been suspended, which package time leaves out. It may be nil.
	Slept func() time.Duration
	Pulse *Pulse // may be nil
	// Map maps the first size bytes of a file into memory, after creating it or padding
	// it with zeros. What is stored there outlives the process, however that ends, at the
	// cost of a store to memory. It need not outlive the machine's power. May be nil.
	Map func(path string, size int) (memory []byte, unmap func(), err error)
	// Boot tells this boot of the machine from its others. It is zero if the kernel does not say.
	Boot uint64
	// Generation changes before a virtual machine runs on from a snapshot of its memory, and not
	// at a pause or a live migration. It is zero if that is not known. [System] leaves it nil.
	Generation func() uint64
	// KeepCrash is [KeepCrash] in a process that is the node's own, and otherwise nil.
	KeepCrash func(path string) (last string, err error)
}

// Network opens TCP and UDP sockets. Addresses are "host:port".
type Network interface {
	Listen(addr string) (net.Listener, error)
	ListenPacket(addr string) (net.PacketConn, error)
	Dial(ctx context.Context, addr string) (net.Conn, error)
}

// System is the real world.
func System(log *slog.Logger) Env {
	threads := runtime.GOMAXPROCS(0)
	return Env{
		Now:     time.Now,
		Rand:    rand.New(systemSource{}),
		Net:     sockets{},
		FS:      files.System(),
		Log:     log,
		Metrics: prometheus.NewRegistry(),
		Waited:  systemWaited(threads),
		Busy:    systemBusy(),
		Slept:   machineSlept(),
		Map:     mapFile,
		Boot:    machineBoot(),
	}
}

// Seeded returns a repeatable source of randomness for [Env.Rand].
func Seeded(seed, stream uint64) *rand.Rand {
	return rand.New(&seededSource{pcg: rand.NewPCG(seed, stream)})
}

// Jitter returns a random duration between half of d and d.
func (e Env) Jitter(d time.Duration) time.Duration {
	return d/2 + time.Duration(e.Rand.Int64N(int64(d/2)+1))
}

type systemSource struct{}

func (systemSource) Uint64() uint64 { return rand.Uint64() }

type seededSource struct {
	mu  sync.Mutex
	pcg *rand.PCG
}

func (s *seededSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pcg.Uint64()
}
