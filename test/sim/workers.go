package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/node"
	"github.com/keelhaul/keelhaul/internal/worker"
	"github.com/keelhaul/keelhaul/test/inworker"
)

// From workerSeeds on, shipments are in workers that exit, stall, leak, are killed and fail to start. None of that is
// any message's fault, so every promise must hold as it does without them.
const workerSeeds = 7_000_000

func (s *Scenario) aimAtWorkers() { s.Workers, s.Rate = true, 40 }

const workerMemory = 1 << 20

// withShipmentsInWorkers returns the types with a stub for the shipments, which are at the given place, and a pool that
// has those.
func withShipmentsInWorkers(
	ctx context.Context,
	cfg *node.Config,
	types []actor.Definition,
	at int,
) ([]actor.Definition, *worker.Pool, error) {
	inGo, err := actor.Registry(types...)
	if err != nil {
		return nil, nil, err
	}
	faults := &workerFaults{
		sound: inworker.Mirror(inGo["shipment"]),
		rand:  env.Seeded(cfg.Env.Rand.Uint64(), 0),
		hit:   map[string]time.Time{},
	}
	pool, err := worker.Start(context.WithoutCancel(ctx), worker.Config{
		Launch: faults.launch, Workers: 1 + faults.rand.IntN(2),
		Limit: 2 * time.Second, Memory: workerMemory, Log: cfg.Env.Log,
	})
	if err != nil {
		return nil, nil, err
	}
	ofWorker, _, err := actor.OfWorker(pool.Hello().Manifest, pool)
	types = append(slices.Clone(types), ofWorker)
	types[at], cfg.Trouble = types[at].InWorker(), pool.Trouble
	return types, pool, err
}

// workerFaults are those of one node's workers.
type workerFaults struct {
	sound inworker.Program
	rand  *rand.Rand

	mu      sync.Mutex
	started []*inworker.Process
	hit     map[string]time.Time // when an actor's step last met a fault
}

func (f *workerFaults) launch(context.Context) (worker.Process, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	program := f.sound
	program.Step = f.step
	if len(f.started) >= 4 { // the node has started
		program.StartTime = between(f.rand, 0, 400*time.Millisecond)
		if f.rand.IntN(8) == 0 {
			program.Manifest = pick(f.rand, nil, []byte(`{}`))
		}
	}
	f.started = append(f.started, program.Start())
	return f.started[len(f.started)-1], nil
}

func (f *workerFaults) step(p *inworker.Process, line, before []byte) []byte {
	p.Sleep(
		between(f.rand, 0, pick(f.rand, 0, 0, time.Millisecond, 10*time.Millisecond)),
	) // so that requests meet in frames
	if f.rand.IntN(100) == 0 && f.mayHit(inworker.KeyOf(line)) {
		switch f.rand.IntN(4) {
		case 0:
			p.Exit()
		case 1:
			p.Sleep(between(f.rand, 0, time.Second))
		case 2:
			p.Bytes.Store(workerMemory * 3 / 2)
		case 3:
			f.killBetweenSteps()
		}
	}
	return f.sound.Step(p, line, before)
}

// mayHit spares an actor that may be kept apart, since a step that ends a worker of its own rightly fails.
func (f *workerFaults) mayHit(key string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if key == "" || time.Since(f.hit[key]) < time.Minute {
		return false
	}
	f.hit[key] = time.Now()
	return true
}

func (f *workerFaults) killBetweenSteps() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if i := slices.IndexFunc(f.started, func(p *inworker.Process) bool { return !p.Ended() && p.Step() == 0 }); i >= 0 {
		f.started[i].Kill()
	}
}
