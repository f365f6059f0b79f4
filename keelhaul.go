// Package keelhaul turns a Go program into a node of a cluster of durable actors.
//
// Define the actor types with package actor, and hand them to [Main]:
//
//	func main() { keelhaul.Main(Shipments, Accounts) }
//
// The program now has two main commands. "dev" runs a whole cluster on this machine,
// and "serve" runs one node of a real one. [App] adds flags of your own to
// both, and [Node] runs a node inside a program that has its own command line.
package keelhaul

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"time"
	// A handler that cannot load a time zone refuses its message for good, so every program
	// carries the zones. They are used only where the machine or the image has none.
	_ "time/tzdata"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/node"
	"github.com/keelhaul/keelhaul/internal/node/commands"
	"github.com/keelhaul/keelhaul/internal/node/crashreport"
	"github.com/keelhaul/keelhaul/internal/node/process"
	"github.com/keelhaul/keelhaul/internal/node/program"
	"github.com/keelhaul/keelhaul/internal/worker/goworker"
)

// Main runs the command line of a program with these actor types, and exits.
func Main(types ...actor.Definition) { App{Types: types}.Main() }

// Node is one member of a cluster. Its fields are the flags of "serve".
type Node struct {
	// Types are the actor types. Every node of a cluster must have them all.
	Types []actor.Definition
	// Services are what the actors may [actor.Call]. Every node needs them all.
	Services []actor.Provider

	// Worker, if set, is a line for the shell that starts a program with more types and services, such as
	// "python app.py". Workers is how many of it take turns at once: by default one for each four cores, up to 8.
	// One that has over WorkerMemory bytes, 512 MiB by default, is replaced.
	Worker       string
	Workers      int
	WorkerMemory int64

	// Name is unique in the cluster, and stays the same if the disk is replaced.
	Name string
	// Data is the folder that holds everything durable. It is created if need be.
	Data string
	// RunDir is a folder on a tmpfs that outlives the process; /dev/shm by default. The node
	// keeps one page there, with which it can restart while one of its two peers is down.
	RunDir string
	// Listen is the IP:PORT for cluster traffic. The next three ports are reserved too.
	Listen string
	// Advertise is Listen as other nodes reach it, if that differs.
	Advertise string
	// HTTP is the IP:PORT of the API.
	HTTP string
	// URL is the API as clients reach it. By default it is made from HTTP, with
	// the advertised host in place of 0.0.0.0.
	URL string
	// Join lists other nodes' Listen addresses. It may name this node, and nodes that are down.
	Join []string

	// Machine and Zone say what fails together, so that replicas are kept
	// apart. Machine defaults to the host name.
	Machine, Zone string

	// Keys is a folder with the cluster.key and tokens.json that "keelhaul keys new"
	// makes. The node follows changes to them while it runs.
	Keys string
	// APIHosts are names for the API's certificate, such as a load balancer's,
	// beside those in HTTP, URL and Advertise.
	APIHosts []string
	// Insecure, in place of Keys, accepts that traffic is neither encrypted nor authenticated.
	Insecure bool
	// Profiler, if set, is an IP:PORT for Go's profiler. With Keys it is for admins only.
	Profiler string

	// Memory is the budget, in bytes, that caches and queues are sized from. By
	// default it is three quarters of the machine or container, up to 4 GiB.
	Memory int64
	// RepairAfter is how long a node stays dead before its replicas are rebuilt
	// elsewhere, and TurnTimeout how long a handler may run. Zero means the default.
	RepairAfter, TurnTimeout time.Duration
	// StopDelay is how long a stopping node, having handed its actors over, fails /readyz and still
	// passes requests on. Set it a little above the time that a load balancer takes to drop a node.
	StopDelay time.Duration
	// ClusterVersion keeps the cluster from rising above that version, and so from
	// writing what an earlier release of Keelhaul could not read. Zero lets it rise.
	ClusterVersion uint32

	// OTLP, if set, is the URL of an OpenTelemetry collector's OTLP/HTTP receiver. It
	// gets the traces of sends that come with a sampled traceparent, and of the share
	// TraceSample of those that come with none.
	OTLP        string
	TraceSample float64

	// Start, if set, is for what only the node's own process may do, such as to open a port or to begin work in the
	// background. Run calls it before the node starts, and never in a worker. Its context is that of Run.
	// No handler or provider may depend on it.
	Start func(context.Context) error

	// Isolate lets the node start this program again, with the same arguments, as a worker. After crashes the
	// handlers and providers run there, and what they return is saved. In that process Run serves the node's calls and
	// then exits. So whatever the program does before Run must be harmless to do twice, and come out the same.
	// [Main] and [App] set it. The node also takes over [runtime/debug.SetCrashOutput] and, until Run returns,
	// descriptor 2, since Go's report of a crash has messages' fields. The next start prints it without them.
	// [os.Stderr] works as before.
	//
	// Without it, a message that ends the process does so each time that it is tried.
	Isolate bool
	// AlwaysInWorkers has them run there from the start, so that no crash ends the node. It needs Isolate.
	// It is off because a turn then costs more, and a busy actor is slower. Turn it on to try a program's
	// set-up, or if its handlers often crash. See journal/decisions/530-go-in-workers-after-a-crash.md.
	AlwaysInWorkers bool

	// Log defaults to [slog.Default].
	Log *slog.Logger

	resting  func() // set where the process is ours
	settings []byte // the text of --config, as the node has read it
}

// Run runs the node until ctx ends; it then hands its actors to other nodes and
// returns nil. It returns an error if the node cannot start, if its disk fails, or if
// handlers in endless loops have taken its processors.
//
// A node never founds a cluster by itself: "keelhaul init" does that, once.
func (n Node) Run(ctx context.Context) error {
	if n.Insecure && n.Keys != "" {
		return errors.New("--keys and --insecure contradict each other; drop one")
	}
	if !n.Insecure && n.Keys == "" {
		return errors.New("this node has no keys, so anyone who can reach its ports could read and change its data; " +
			"make the cluster's keys once with 'keelhaul keys new DIR' and give every node --keys DIR, or on a network that you trust pass --insecure")
	}
	if v := n.ClusterVersion; v != 0 && v < journal.Baseline {
		return fmt.Errorf("--cluster-version cannot keep the way back open to a version before %d: take a backup, and start without the flag (docs/upgrading.md)", journal.Baseline)
	} else if v > journal.Version {
		return fmt.Errorf("--cluster-version can be %d at most for this program", journal.Version)
	}
	if n.AlwaysInWorkers && !n.Isolate {
		return errors.New("AlwaysInWorkers needs Isolate")
	}
	code := commands.Program{Types: n.Types, Services: n.Services, Worker: n.Worker}
	_, _, err := code.InGo()
	if err != nil {
		return err
	}
	if n.URL != "" {
		if n.URL, err = api.BaseURL(n.URL); err != nil {
			return fmt.Errorf("--advertise-url: %w", err)
		}
	}
	if n.Machine == "" {
		if n.Machine, err = os.Hostname(); err != nil {
			return fmt.Errorf("there is no host name to use for --machine: %w", err)
		}
	}
	if n.Memory == 0 {
		n.Memory = process.DefaultMemory()
	}
	if n.Log == nil {
		n.Log = slog.Default()
	}
	e := env.System(n.Log.With("node", n.Name))
	e.Files = env.ProcessFileLimit()
	if goworker.IsChild() {
		return serveAsWorker(code, e, n.Memory)
	}
	if n.Start != nil {
		if err := n.Start(ctx); err != nil {
			return err
		}
	}
	running, err := code.Start(ctx, commands.WorkerLimits{Count: n.Workers, Memory: n.WorkerMemory, TurnTimeout: n.TurnTimeout}, e.Log)
	if err != nil {
		return err
	}
	defer running.Close()
	page, release, err := cmp.Or(env.RunDir(n.RunDir), env.DefaultRunDir).Reserve(n.Data)
	switch {
	case err == nil:
		defer release()
	case n.RunDir != "":
		return fmt.Errorf("--run-dir: %w", err)
	default:
		e.Log.Warn("this node has no page in --run-dir, so each restart counts as a reboot", "err", err)
	}
	var launch goworker.Launch
	if n.Isolate {
		spool := ""
		if page != "" {
			spool = page + env.StderrSuffix
		}
		keepCrash, giveBack := crashreport.BorrowStderr(spool)
		defer giveBack()
		e.KeepCrash = keepCrash
	}
	if n.Isolate && len(n.Types)+len(n.Services) > 0 {
		launch = goworker.Self(commands.GoWorkerStart{Manifest: running.Manifest, Settings: n.settings}.Encode())
	}
	if e.Generation, err = env.OpenGeneration(env.VMClock); e.Generation != nil {
		e.Log.Info("the hypervisor will tell this node if its machine is restored from a snapshot")
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		e.Log.Info("the hypervisor cannot tell this node if its machine is restored from a snapshot", "err", err)
	}
	err = node.Run(ctx, node.Config{
		Env: e, Types: running.Types, Services: running.Services, Trouble: running.Trouble,
		GoWorker: launch, AlwaysInWorkers: n.AlwaysInWorkers,
		Executable: goworker.SelfDigest() ^ running.Code, Cores: runtime.GOMAXPROCS(0),
		Name: n.Name, Data: n.Data, Page: page, Machine: n.Machine, Zone: n.Zone,
		Listen: n.Listen, Advertise: n.Advertise, HTTP: n.HTTP, URL: n.URL, Join: n.Join,
		Keys: n.Keys, APIHosts: n.APIHosts, Profiler: n.Profiler,
		OTLP: n.OTLP, TraceSample: n.TraceSample, Version: program.ThisBuild().Version,
		Memory: n.Memory, Resting: n.resting,
		RepairAfter: n.RepairAfter, TurnTimeout: n.TurnTimeout, StopDelay: n.StopDelay, ClusterVersion: n.ClusterVersion,
	})
	return code.Reworded(err)
}

// serveAsWorker returns only if it cannot begin.
func serveAsWorker(code commands.Program, e env.Env, memory int64) error {
	given, err := commands.GivenByNode()
	if err != nil {
		return err
	}
	types, services, err := code.ForGoWorker(given.Manifest)
	if err == nil {
		goworker.Main(invoke.Program{Types: types, Services: services}, e.Rand, process.GoWorkerMemory(memory))
	}
	return err
}
