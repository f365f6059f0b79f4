package keelhaul

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/cluster/directory"
	"github.com/keelhaul/keelhaul/internal/node/commands"
	"github.com/keelhaul/keelhaul/internal/node/process"
	"github.com/keelhaul/keelhaul/internal/node/program"
	"github.com/keelhaul/keelhaul/internal/ops/dev"
	"github.com/keelhaul/keelhaul/internal/worker"
	"github.com/keelhaul/keelhaul/internal/worker/goworker"
)

// serveCommand also returns the error with which the command will end at once, if the program has one of its flags.
func (a App) serveCommand() (_ *cobra.Command, clash error) {
	n := Node{Types: a.Types, Memory: process.DefaultMemory(), Isolate: true}
	var logs process.LogFlags
	cmd := &cobra.Command{
		Use:   "serve --name NAME --data DIR --listen IP:PORT --http IP:PORT --join IP:PORT,... --keys DIR",
		Short: "Run one node of a cluster",
		Long: `Serve runs one node until SIGTERM, which hands its actors to the others.

It never founds a cluster: start the nodes, then run "keelhaul init" once. After
a crash, or with an empty or outdated data folder, use the same command line.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if clash != nil {
				return clash
			}
			if n.Zone == "" && cmd.Flags().Changed("zone") {
				return errors.New("--zone is empty, so replicas would not be kept apart; give the zone, or leave the flag out. " +
					"On Kubernetes, the pod lacks the label topology.kubernetes.io/zone")
			}
			ctx, cancel := context.WithCancel(cmd.Context())
			defer cancel()
			if !goworker.IsChild() {
				dev.OnOrphaned(cancel)
			}
			n.Log = logs.Logger()
			if a.Setup != nil {
				if err := a.Setup(&n); err != nil {
					return err
				}
			}
			process.Tune(n.Memory, n.Log)
			if !goworker.IsChild() { // a worker is ended for the size of its heap
				go process.KeepHeapSteady(n.Memory)
			}
			n.resting, n.settings = process.ReturnMemory, program.SettledText(cmd.Flags())
			return n.Run(ctx)
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&n.Name, "name", "", "this node's name, unique in the cluster")
	flags.StringVar(&n.Data, "data", "", "the `folder` for everything durable")
	flags.StringVar(&n.RunDir, "run-dir", "", "a `folder` on a tmpfs that outlives the process, for one page (default /dev/shm)")
	flags.StringVar(&n.Listen, "listen", "", "`IP:PORT` for cluster traffic; keep TCP and UDP free up to PORT+3")
	flags.StringVar(&n.HTTP, "http", "", "`IP:PORT` for the API")
	flags.StringSliceVar(&n.Join, "join", nil, "other nodes' --listen `addresses`; may include this node, and nodes that are down")
	flags.StringVar(&n.Advertise, "advertise", "", "`HOST:PORT` at which other nodes reach --listen, if that differs")
	flags.StringVar(&n.URL, "advertise-url", "", "the `URL` at which clients reach --http, if that differs")
	flags.StringVar(&n.Machine, "machine", "", "the machine, so that replicas are kept apart (default: the host name)")
	flags.StringVar(&n.Zone, "zone", "", "the zone, so that replicas are kept apart")
	flags.StringVar(&n.Keys, "keys", "", "the `folder` with the cluster.key and tokens.json from 'keelhaul keys new'")
	flags.StringSliceVar(&n.APIHosts, "api-hosts", nil, "more `names` for the API's certificate, or for browsers without keys, such as a load balancer's")
	flags.BoolVar(&n.Insecure, "insecure", false, "run without TLS and without authentication")
	flags.Var((*process.ByteSize)(&n.Memory), "memory", "the budget for caches and queues; the default follows the machine")
	flags.DurationVar(&n.RepairAfter, "repair-after", directory.DefaultRepairAfter, "how long a node stays dead before its replicas are rebuilt elsewhere")
	flags.DurationVar(&n.TurnTimeout, "turn-timeout", 0, "how long a handler may run (default 2s)")
	flags.StringVar(&n.Worker, "worker", "", "the `command` of a program with actors, such as \"python app.py\" or \"node app.js\"")
	flags.IntVar(&n.Workers, "workers", 0, "how many of those take turns at once (default: one for each four cores, up to 8)")
	flags.Var((*process.ByteSize)(&n.WorkerMemory), "worker-memory", "above this a worker is replaced, and at twice this killed")
	flags.Lookup("worker-memory").DefValue = new(process.ByteSize(worker.DefaultMemory)).String()
	flags.BoolVar(&n.AlwaysInWorkers, "always-in-workers", false,
		"run Go's handlers in a child process from the start, and not only after crashes; slower")
	flags.DurationVar(&n.StopDelay, "stop-delay", 0, "how long a stopping node fails /readyz and still serves, so that a load balancer drops it first")
	flags.Uint32Var(&n.ClusterVersion, "cluster-version", 0, "hold the cluster at this `version`, so that an upgrade can be rolled back")
	flags.StringVar(&n.Profiler, "pprof", "", "`IP:PORT` for Go's profiler, at /debug/pprof/profile, /heap and so on; with --keys, for admins only")
	flags.StringVar(&n.OTLP, "otlp-url", "", "the `URL` of an OpenTelemetry collector for traces, such as http://localhost:4318")
	flags.Float64Var(&n.TraceSample, "trace-sample", 0, "the `share`, from 0 to 1, of sends without a traceparent that begin a trace")
	logs.AddTo(cmd)
	program.AddConfigFlag(flags)
	clash = commands.AddOwnFlags(a.Flags, flags, nil)
	for _, name := range []string{"name", "data", "listen", "http"} {
		_ = cmd.MarkFlagRequired(name)
	}
	_ = cmd.MarkFlagDirname("data")
	_ = cmd.MarkFlagDirname("keys")
	return cmd, clash
}
