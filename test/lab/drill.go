package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/node/program"
	"github.com/keelhaul/keelhaul/test/checker"
	"github.com/keelhaul/keelhaul/test/drill"
)

func (c *cli) drillCommand() *cobra.Command {
	var config drill.Config
	var site drill.Site
	cmd := &cobra.Command{
		Use:   "drill SCENARIO...",
		Short: "Rehearse a large cluster's failures, and time who waited for how long",
		Long: `Start a cluster of parcelwise on this machine, keep it busy, and play scenarios on
it. Each has its history checked and its figures held against their limits, and
leaves a chart. 300 nodes need about 16 cores. The splits need root on
Linux, with iproute2 and nftables, and storm-slow-disks needs strace.
split-narrow and split-starved have sizes of their own.
See bench/README.md.

Scenarios: ` + strings.Join(drill.Scenarios(), ", ") + ".",
		Example: "  lab drill pause storm split\n  lab drill grow --nodes 48",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, names []string) (err error) {
			if site.Nodes < 5 || site.Nodes > 1000 {
				return usagef("--nodes must be from 5 to 1000")
			}
			for _, name := range names {
				if !slices.Contains(drill.Scenarios(), name) {
					return usagef("there is no scenario %q", name)
				}
			}
			if site.Program, err = findProgram(site.Program, "parcelwise"); err != nil {
				return err
			}
			if site.Data == "" {
				site.Data = config.Dir
			}
			fmt.Fprintf(c.log, "Starting %d nodes in %s\n", site.Nodes, site.Data)
			var misses error
			err = drill.Local(cmd.Context(), site, config, names, func(o *drill.Outcome) { misses = errors.Join(misses, c.reportDrill(o)) })
			return errors.Join(err, misses)
		},
	}
	shared := cmd.PersistentFlags()
	shared.StringVar(&config.Dir, "out", filepath.Join("out", "drill"), "the folder for figures, charts and histories")
	shared.IntVar(&config.Rate, "rate", 500, "timed sends a second")
	shared.IntVar(&config.Load, "load", 0, "events a second of Parcelwise's own traffic, beside the timed sends")
	shared.IntVar(&config.Crowd, "crowd", 7000, "active actors on each victim")
	shared.IntVar(&config.Timers, "timers", 1_000_000, "timers due in one second, in storm-timers")
	shared.DurationVar(&config.Hold, "hold", 0, "how long a fault lasts (default: the scenario's own)")
	shared.Uint64Var(&site.Seed, "seed", 1, "picks the victims")
	cmd.Flags().IntVar(&site.Nodes, "nodes", 300, "how many processes")
	cmd.Flags().StringVar(&site.Data, "data", "", "the folder for the nodes' data and logs (default: --out)")
	cmd.Flags().StringVar(&site.Program, "program", "", "the parcelwise program (default: the one beside this program)")
	cmd.Flags().BoolVar(&site.Insecure, "insecure", false, "run the nodes without keys, and so without TLS")
	cmd.AddCommand(c.drillPlanCommand(&site.Seed), c.drillObserveCommand(&config), c.drillFloodCommand(&config.Dir), c.drillPeakCommand(&config))
	return cmd
}

func (c *cli) drillPlanCommand(seed *uint64) *cobra.Command {
	return &cobra.Command{
		Use:   "plan SCENARIO",
		Short: "Say, as JSON, what a scenario would do to which nodes of a running cluster",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			orders, err := drill.Plan(cmd.Context(), c.url, c.credentials, args[0], *seed)
			if err != nil {
				return err
			}
			return json.NewEncoder(c.out).Encode(orders)
		},
	}
}

func (c *cli) drillObserveCommand(config *drill.Config) *cobra.Command {
	var a drill.Appointment
	var at int64
	cmd := &cobra.Command{
		Use:   "observe SCENARIO",
		Short: "Measure a scenario on a running Parcelwise cluster, while you cause its fault",
		Long: `Observe harms no node. Have the victims' machines do what 'drill plan' says at the
time given with --at, and undo it hold_s later. Leave half a minute for getting
ready, and more for a large crowd or many timers.`,
		Example: "  lab drill observe pause --victims n17 --at $(($(date +%s) + 30))",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if at != 0 {
				a.At = time.Unix(at, 0)
			}
			outcome, err := drill.Observe(cmd.Context(), c.url, c.credentials, *config, args[0], a)
			if err != nil {
				return err
			}
			return c.reportDrill(outcome)
		},
	}
	cmd.Flags().StringSliceVar(&a.Victims, "victims", nil, "the nodes that will be struck")
	cmd.Flags().Int64Var(&at, "at", 0, "when, in Unix seconds")
	cmd.Flags().DurationVar(&a.ClockError, "clock-error", 100*time.Millisecond, "how far the machines' clocks may be from this one's")
	return cmd
}

func (c *cli) drillFloodCommand(dir *string) *cobra.Command {
	var f drill.Flood
	cmd := &cobra.Command{
		Use:   "flood ROUTE",
		Short: "Offer three nodes of a core each far more than they can take, beside a light caller",
		Long: `Flood measures what three nodes can take by a route, and offers them a multiple of
that. A light caller sends 50 events a second throughout, under a token of its own
or through a node that the flood leaves alone. The last line has every figure.
It needs Linux with taskset, and is best with eight idle cores.

Routes: ` + strings.Join(drill.Routes(), ", ") + ".",
		Example: "  lab drill flood http\n  lab drill flood batch --no-retry --through 2 --cores 8,9,10,11,12,13,14,15",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			f.Route, f.Dir, f.Progress = args[0], *dir, c.log
			if f.Program, err = findProgram(f.Program, "parcelwise"); err != nil {
				return err
			}
			if f.Tool, err = findProgram("", "keelhaul"); err != nil {
				return err
			}
			outcome, err := f.Play(cmd.Context())
			if err != nil {
				return err
			}
			return c.reportDrill(outcome)
		},
	}
	flags := cmd.Flags()
	flags.IntSliceVar(&f.Cores, "cores", []int{0, 1, 2, 3, 4, 5, 6, 7}, "one for each node, one for the light caller, and the rest for the flood")
	flags.IntVar(&f.Through, "through", 3, "how many nodes the flood is sent to; with 2, the light caller has the third, and the flood's token")
	flags.Float64Var(&f.Times, "times", 3, "the flood, as a multiple of saturation")
	flags.DurationVar(&f.For, "for", 10*time.Second, "how long the flood lasts")
	flags.BoolVar(&f.NoRetry, "no-retry", false, "the flood's callers neither wait nor try again")
	flags.BoolVar(&f.HangUp, "hang-up", false, "they send no Keelhaul-Timeout-Ms, and close the connection after 2 s")
	flags.IntVar(&f.Connections, "connections", 4096, "the most requests that they have under way")
	flags.IntVar(&f.MemoryMiB, "memory-mib", 1024, "each node's --memory")
	flags.StringArrayVar(&f.Args, "node-arg", nil, "one more argument for each node")
	flags.StringVar(&f.Program, "program", "", "the parcelwise program (default: the one beside this program)")
	return cmd
}

func (c *cli) reportDrill(o *drill.Outcome) error {
	err := c.print(o, func(w io.Writer) {
		fmt.Fprintf(w, "\n%s: %s, %s\n", o.Scenario, program.Count(o.Nodes, "node"), program.Count(o.Shards, "shard"))
		for _, f := range o.Findings {
			verdict := ""
			if f.Bound != drill.Noted {
				verdict = fmt.Sprintf("%s %g: met", f.Bound, f.Limit)
			}
			if f.Missed() {
				verdict = fmt.Sprintf("%s %g: MISSED", f.Bound, f.Limit)
			}
			program.Row(w, "  "+f.Name, fmt.Sprintf("%.7g%s", f.Value, f.Unit), verdict)
		}
		byResult := map[checker.Result][]string{}
		for _, v := range o.Verdicts {
			byResult[v.Result()] = append(byResult[v.Result()], string(v.Name))
		}
		for _, result := range []checker.Result{checker.Held, checker.Unchecked, checker.Violated} {
			if names := byResult[result]; names != nil {
				fmt.Fprintf(w, "  history, %s: %s\n", result, strings.Join(names, ", "))
			}
		}
		if o.Figures != "" {
			fmt.Fprintln(w, o.Figures)
		}
	})
	return errors.Join(err, o.Err(drill.Promise, drill.Target))
}
