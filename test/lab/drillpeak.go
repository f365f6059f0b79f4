package main

import (
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/ops/bench"
	"github.com/keelhaul/keelhaul/test/drill"
)

func (c *cli) drillPeakCommand(config *drill.Config) *cobra.Command {
	p := drill.Peak{Run: bench.RunAlone}
	cmd := &cobra.Command{
		Use:   "peak INCIDENT",
		Short: "Lose a zone, or deploy, under the whole load, and judge by every event's wait",
		Long: `Peak starts nodes with TLS in three zones, each zone on cores of its own, and loads
them through the Go client with random ids and uneven keys. The incident begins after
10 s. Every answer is checked. Without --load, it takes 70% of saturation.
It needs Linux with taskset. See bench/README.md.

Incidents: ` + strings.Join(drill.Incidents(), ", ") + ".",
		Example: "  lab drill peak zone --load 100000    # on 32 idle cores\n  lab drill peak zone --load 3000 --nodes 3 --cores 0,1,2,3",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			p.Incident, p.Dir, p.Rate, p.Hold, p.Progress = args[0], config.Dir, config.Load, config.Hold, c.log
			if cmd.Flags().Changed("rate") {
				return usagef("this drill has no timed sends; give its rate as --load")
			}
			if err := p.Check(); err != nil {
				return usageError{err}
			}
			if p.Program, err = findProgram(p.Program, "parcelwise"); err != nil {
				return err
			}
			outcome, err := p.Play(cmd.Context())
			if err != nil {
				return err
			}
			return c.reportDrill(outcome)
		},
	}
	all := make([]int, runtime.NumCPU())
	for i := range all {
		all[i] = i
	}
	flags := cmd.Flags()
	flags.IntVar(&p.Nodes, "nodes", 9, "how many processes; a multiple of 3")
	flags.IntSliceVar(&p.Cores, "cores", all, "the load has the last eighth of these or a little more, and each zone a third of the rest")
	flags.Lookup("cores").DefValue = "all"
	flags.IntVar(&p.Keys, "keys", 2_000_000, "active shipments")
	flags.IntVar(&p.Stored, "stored", 0, "first store so many shipments, and send a tenth of the events to those")
	flags.IntVar(&p.MemoryMiB, "memory-mib", 8192, "each node's --memory")
	flags.StringArrayVar(&p.Args, "node-arg", nil, "one more argument for each node")
	flags.StringVar(&p.Program, "program", "", "the parcelwise program (default: the one beside this program)")
	return cmd
}
