package guard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/host/guard/guardpb"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
	"github.com/keelhaul/keelhaul/internal/worker/goworker"
	"github.com/keelhaul/keelhaul/test/must"
)

// world is the guards of one shard's replicas.
type world struct {
	t        *testing.T
	nodes    []*node
	replicas []ident.Node
	shards   ident.Shard // that have got a host; all have the same replicas
	launches atomic.Int32
	broken   atomic.Bool // no worker can start
}

type node struct {
	world      *world
	id         ident.Node
	fs         *vfs.MemFS
	executable uint64
	boot       uint64
	report     string      // that Go has left of its last process
	full       atomic.Bool // its disk
	frozen     atomic.Bool // it answers nobody, and refuses nobody
	hung       atomic.Int32
	guard      atomic.Pointer[Guard] // nil while it is down
	end        context.CancelFunc
	life       context.Context
}

func play(t *testing.T, replicas int, story func(w *world, n []*node)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t}
		for i := range ident.Node(replicas) {
			w.replicas = append(w.replicas, i+1)
			w.nodes = append(w.nodes, &node{world: w, id: i + 1, fs: vfs.NewCrashableMem()})
		}
		for _, n := range w.nodes {
			n.start()
		}
		story(w, w.nodes)
		for _, n := range w.nodes {
			n.stop()
		}
		time.Sleep(2 * time.Hour)
	})
}

// program has a handler that replies with the place in which it runs. Its body says what else it does.
func program(place string, crash func(), hung *atomic.Int32) invoke.Program {
	run := func(in app.Input) (app.Output, error) {
		if time.Sleep(time.Millisecond); string(in.Body) == "endless body" {
			hung.Add(1)
			time.Sleep(time.Hour)
		}
		if in.BodyRead != nil {
			in.BodyRead()
		}
		switch string(in.Body) {
		case "crash":
			crash()
		case "crash later":
			time.AfterFunc(time.Second, crash)
		case "hang":
			time.Sleep(10 * time.Minute)
		}
		return app.Output{Reply: []byte(place)}, nil
	}
	vast := func(body []byte) bool { return string(body) == "vast" }
	return invoke.Program{Types: app.Registry{"shipment": {Handlers: map[string]*app.Handler{
		"do": {Run: run}, "read": {Run: run, Unmarshals: true, Vast: vast},
	}}}}
}

type process struct {
	net.Conn
	crashed atomic.Bool
}

func (p *process) Kill() { p.Close() }

func (p *process) Wait() *invoke.Failure {
	if p.crashed.Load() {
		return goworker.Crash("exit status 1", "")
	}
	return goworker.Crash("signal: killed", "")
}

func (w *world) launch() (goworker.Process, error) {
	if w.launches.Add(1); w.broken.Load() {
		return nil, errors.New("no such file")
	}
	near, far := net.Pipe()
	p := &process{Conn: near}
	go goworker.Serve(far, program("worker", func() {
		p.crashed.Store(true)
		far.Close()
	}, new(atomic.Int32)), nil)
	return p, nil
}

func (n *node) start() {
	w, e := n.world, env.System(slog.New(slog.DiscardHandler))
	e.FS = errorfs.Wrap(n.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if n.full.Load() && op.Kind == errorfs.OpCreate {
			return errors.New("no space left")
		}
		return nil
	}))
	e.Boot, e.KeepCrash = n.boot, func(string) (string, error) { return n.report, nil }
	g := Open(Config{
		Env: e, Launch: w.launch, Executable: n.executable, Cores: 4, Dir: "/", Self: n.id, Ask: n.ask,
		Program: program("node", func() { w.t.Errorf("node %d has crashed", n.id) }, &n.hung),
		Shards:  func() [][]ident.Node { return [][]ident.Node{w.replicas} },
	})
	n.guard.Store(g)
	n.life, n.end = context.WithCancel(context.Background())
	go g.Keep(n.life)
	synctest.Wait()
}

func (n *node) ask(to ident.Node, question []byte, done func([]byte, error)) {
	peer := n.world.nodes[to-1]
	if g := peer.guard.Load(); peer.frozen.Load() || n.frozen.Load() {
		time.AfterFunc(5*time.Second, func() { done(nil, context.DeadlineExceeded) })
	} else if g == nil {
		done(nil, errors.New("connection refused"))
	} else {
		g.Answer(n.id, question, func(answer []byte) { done(answer, nil) })
	}
}

func (n *node) stop() {
	if g := n.guard.Swap(nil); g != nil {
		n.end()
		g.Close()
	}
}

// die keeps only what has been synced.
func (n *node) die() {
	synctest.Wait()
	n.fs = n.fs.CrashClone(vfs.CrashCloneCfg{})
	n.stop()
}

func (n *node) dieAndReturn() {
	n.die()
	n.start()
}

// host returns how long the node has waited for its peers.
func (n *node) host() time.Duration {
	began := time.Now()
	n.world.shards++
	<-n.guard.Load().Poll(n.life, n.world.shards, n.world.replicas).Polled
	return time.Since(began)
}

func turn(key, body string) *invoke.Call {
	return &invoke.Call{
		Code:  invoke.Code{Role: invoke.Handler, Name: "shipment", Part: "do"},
		Input: app.Input{Actor: ident.Actor{Type: "shipment", Key: key}, Body: []byte(body)},
	}
}

// run says where a call has run, or else how it has failed.
func (n *node) run(c *invoke.Call) string {
	r, err := n.guard.Load().Await(context.Background(), c, 2*time.Second)
	switch {
	case invoke.Is(err, invoke.Crashed):
		return "crashed"
	case invoke.Is(err, invoke.Overran):
		return "overran"
	case invoke.Is(err, invoke.Held):
		return "held"
	case err != nil:
		return err.Error()
	}
	return string(r.Output.Reply)
}

func (n *node) expect(c *invoke.Call, want string) {
	n.world.t.Helper()
	if got := n.run(c); got != want {
		n.world.t.Errorf("on node %d, %q for %s: %s, want %s", n.id, c.Input.Body, c.Input.Actor, got, want)
	}
}

func (n *node) expectIn(place string) {
	n.world.t.Helper()
	n.expect(turn("sound", ""), place)
}

func TestTheLossOfAZoneAndItsReturnStartNoWorker(t *testing.T) {
	for _, frozen := range []bool{false, true} {
		play(t, 3, func(w *world, n []*node) {
			n[0].frozen.Store(frozen)
			n[0].die()
			waited := n[1].host()
			n[1].expectIn("node")
			n[0].frozen.Store(false)
			n[0].start()
			waited += n[0].host()
			for _, n := range n {
				n.expectIn("node")
			}
			if waited > 0 || w.launches.Load() > 0 {
				t.Errorf("new hosts have waited %v, and started %d workers", waited, w.launches.Load())
			}
		})
	}
}

func TestAnEndIsNoDeathOnlyIfTheMachineHasSurelyRebootedWithoutACrash(t *testing.T) {
	for _, c := range []struct {
		then, now     uint64
		report, place string
	}{
		{1, 2, "", "node"},
		{1, 2, "fatal error: stack overflow", "worker"},
		{1, 1, "", "worker"},
		{0, 2, "", "worker"},
		{1, 0, "", "worker"},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			play(t, 1, func(_ *world, n []*node) {
				n[0].stop()
				n[0].boot = c.then
				n[0].start()
				n[0].boot, n[0].report = c.now, c.report
				n[0].dieAndReturn()
				n[0].expectIn(c.place)
			})
		})
	}
}

func TestAnOrderlyStopIsNoDeath(t *testing.T) {
	play(t, 1, func(_ *world, n []*node) {
		n[0].stop()
		n[0].start()
		n[0].expectIn("node")
		n[0].dieAndReturn()
		n[0].expectIn("worker")
	})
}

// Each host that runs code itself dies of it. Hosts, restarts and silences come in a random order.
func TestNoOrderOfHostsLetsMoreThanAMajorityDie(t *testing.T) {
	for _, replicas := range []int{1, 2, 3, 4, 5} {
		for seed := range uint64(200) {
			play(t, replicas, func(_ *world, nodes []*node) {
				r, deaths := env.Seeded(seed, 0), 0
				for range 20 {
					for _, n := range nodes {
						if n.frozen.Store(r.IntN(3) == 0); r.IntN(4) == 0 {
							n.stop()
						}
						if n.guard.Load() == nil && r.IntN(2) == 0 {
							n.start()
						}
					}
					if host := nodes[r.IntN(replicas)]; host.guard.Load() != nil {
						if host.host(); host.run(turn("a", "")) == "node" {
							deaths++
							host.die()
						}
					}
				}
				if deaths > replicas/2+1 {
					t.Errorf("seed %d: %d deaths among %d replicas", seed, deaths, replicas)
				}
			})
		}
	}
}

func TestAHostCountsADeathForAPeerOnlyWhileThatIsSilent(t *testing.T) {
	play(t, 3, func(_ *world, n []*node) {
		n[0].dieAndReturn()
		n[1].frozen.Store(true)
		if waited := n[2].host(); waited != othersPatience {
			t.Errorf("it has waited %v", waited)
		}
		n[2].expectIn("worker")
		n[1].frozen.Store(false)
		time.Sleep(7 * time.Second)
		n[2].expectIn("node")
	})
}

// Two halves could each hide their deaths from the other.
func TestHalfOfTheReplicasCannotClearAHost(t *testing.T) {
	play(t, 4, func(_ *world, n []*node) {
		n[2].stop()
		n[3].stop()
		n[0].host()
		n[0].expectIn("worker")
	})
}

func TestAPeerSyncsADeathBeforeItAnswers(t *testing.T) {
	play(t, 3, func(_ *world, n []*node) {
		n[1].end() // which leaves it no other time to save
		synctest.Wait()
		n[0].dieAndReturn()
		if !n[1].guard.Load().ledger.hasSaved(n[0].id) {
			t.Error("it has answered first")
		}
	})
}

func TestAQuietHourEndsItButNotForAFatalActor(t *testing.T) {
	play(t, 3, func(_ *world, n []*node) {
		n[0].dieAndReturn()
		n[1].dieAndReturn()
		time.Sleep(30 * time.Minute)
		n[2].expect(turn("bad", "crash"), "crashed")
		time.Sleep(50 * time.Minute)
		n[0].expect(turn("bad", "crash"), "crashed") // which is no news
		n[0].expectIn("worker")
		time.Sleep(11 * time.Minute)
		for _, n := range n {
			n.expectIn("node")
		}
		time.Sleep(8 * time.Hour)
		n[1].stop()
		n[1].start()
		n[1].expect(turn("bad", "crash"), "crashed")
		n[1].stop()
		n[1].executable++
		n[1].start()
		time.Sleep(quietHour + reviewEvery)
		n[1].expect(turn("bad", ""), "node")
	})
}

func TestACrashThatIsNoCallsOwnKeepsCodeInWorkersUntilADeploy(t *testing.T) {
	play(t, 1, func(_ *world, n []*node) {
		n[0].dieAndReturn()
		for range 5 {
			time.Sleep(50 * time.Minute)
			n[0].expect(turn("a", "crash later"), "worker")
		}
		time.Sleep(time.Minute)
		n[0].stop()
		n[0].executable++
		n[0].start()
		n[0].expectIn("node")
	})
}

func TestWhatIsKnownToCrashRunsOnlyInAWorker(t *testing.T) {
	play(t, 1, func(w *world, n []*node) {
		parked := turn("a", "crash")
		parked.Crashed = true
		w.broken.Store(true)
		n[0].expect(parked, "held")
		w.broken.Store(false)
		time.Sleep(time.Minute)
		n[0].expect(parked, "crashed")
		n[0].expect(turn("a", ""), "node")
	})
}

func TestKillsStopNoProgramWhoseWorkersCannotStart(t *testing.T) {
	play(t, 1, func(w *world, n []*node) {
		w.broken.Store(true)
		n[0].dieAndReturn()
		for range 100 {
			n[0].expectIn("node")
		}
		if w.launches.Load() != 1 {
			t.Errorf("%d launches", w.launches.Load())
		}
	})
}

func TestANodeThatCannotNoteItsLifeUsesWorkers(t *testing.T) {
	play(t, 3, func(_ *world, n []*node) {
		n[0].stop()
		n[0].full.Store(true)
		n[0].start()
		n[0].expectIn("worker")
		n[0].full.Store(false)
		time.Sleep(2 * reviewEvery)
		n[0].expectIn("node")
	})
}

func TestCodeThatHangsRunsInWorkersMeanwhile(t *testing.T) {
	play(t, 3, func(_ *world, n []*node) {
		n[0].expect(turn("a", "hang"), "overran")
		n[0].expectIn("worker")
		n[1].expect(turn("a", ""), "worker")
		n[1].expect(turn("b", "hang"), "overran")
		synctest.Wait()
		n[2].expectIn("worker")
		time.Sleep(hangCounts + reviewEvery)
		n[2].expectIn("node")
		n[0].expectIn("worker")
		time.Sleep(10 * time.Minute)
		n[0].expectIn("node")
	})
}

func TestWithoutWorkersHungCallsAreBoundedAndStopNoCodeForGood(t *testing.T) {
	play(t, 1, func(w *world, n []*node) {
		w.broken.Store(true)
		var calls sync.WaitGroup
		for range maxAbandoned {
			calls.Go(func() { n[0].expect(turn("a", "hang"), "overran") })
		}
		calls.Wait()
		n[0].expectIn("held")
		time.Sleep(trialEvery)
		n[0].expect(turn("a", "hang"), "overran")
		n[0].expectIn("held")
		time.Sleep(trialEvery)
		n[0].expectIn("node")
		time.Sleep(trialEvery)
		n[0].expectIn("node")
		n[0].expectIn("node")
	})
}

func TestBodiesTakeOnlyHalfOfTheProcessors(t *testing.T) {
	play(t, 1, func(_ *world, n []*node) {
		burst := func(body, want string) {
			var all sync.WaitGroup
			for i := range 60 {
				c := turn(fmt.Sprint(body, i), body)
				c.Part = "read"
				all.Go(func() { n[0].expect(c, want) })
			}
			all.Wait()
		}
		burst("sound", "node")
		burst("vast", "worker")
		if burst("endless body", "overran"); n[0].hung.Load() != 2 {
			t.Errorf("%d reads hang in a node of 4 processors", n[0].hung.Load())
		}
		began := time.Now()
		if burst("sound", "worker"); time.Since(began) >= readPatience {
			t.Errorf("beside those, sound bodies took %v", time.Since(began))
		}
	})
}

func TestDeathsThatVersion12TellsOfCount(t *testing.T) {
	play(t, 3, func(_ *world, n []*node) {
		tell := func(d *pb.Death) {
			d.TimeMs, d.Codes = time.Now().UnixMilli(), []uint64{1}
			n[0].guard.Load().Answer(2, codec.Encode(&pb.History{Deaths: []*pb.Death{d}}), func([]byte) {})
		}
		tell(&pb.Death{Id: 1, Calls: []uint64{7}})
		tell(&pb.Death{Id: 1, Calls: []uint64{7}})
		tell(&pb.Death{Id: 2, Calls: []uint64{0}})
		n[0].expectIn("node")
		tell(&pb.Death{Id: 3, Calls: []uint64{7}})
		n[0].expectIn("worker")
	})
}

func TestAFolderOpensWhateverItsFilesHold(t *testing.T) {
	play(t, 3, func(_ *world, n []*node) {
		write := func(name string) {
			f := must.Get(n[0].fs.Create(name, ""))
			must.Get(f.Write([]byte("\xff\xff\xff")))
			must.Do(t, f.Close())
		}
		n[0].stop()
		must.Do(t, n[0].fs.Remove("/"+ledgerFile))
		write("/quarantine")
		write("/quarantine-history")
		n[0].start()
		if names := must.Get(n[0].fs.List("/")); len(names) != 1 {
			t.Errorf("the folder has %v", names)
		}
		n[0].stop()
		write("/" + ledgerFile)
		n[0].start()
		n[0].expectIn("node")
		n[1].dieAndReturn()
		n[0].expectIn("worker")
	})
}

// BenchmarkACalmCall is all that a turn pays in a program that has not crashed.
func BenchmarkACalmCall(b *testing.B) {
	idle := &app.Handler{Run: func(app.Input) (app.Output, error) { return app.Output{}, nil }}
	g := Open(Config{
		Env: env.System(slog.New(slog.DiscardHandler)), Launch: goworker.Self(nil), Cores: 4,
		Program: invoke.Program{Types: app.Registry{"shipment": {Handlers: map[string]*app.Handler{"do": idle}}}},
	})
	b.RunParallel(func(pb *testing.PB) {
		for c := turn("a", ""); pb.Next(); {
			if _, err := g.Divert(b.Context(), c, time.Second); err == ErrHere {
				_, _ = g.Run(b.Context(), c)
			}
		}
	})
}
