package main

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/node/program"
	"github.com/keelhaul/keelhaul/test/chaos"
	"github.com/keelhaul/keelhaul/test/drill"
	"github.com/keelhaul/keelhaul/test/workload"
)

const faultsHelp = `A faults file has a line for each fault, with times in Unix milliseconds:

  {"kind": "power", "nodes": ["n3"], "start_ms": 1798776000000, "end_ms": 1798776020000}

Add "outage": true if it left some journal without a majority, so that no progress
was owed until its end, and "minority": [names] for nodes that it cut off.`

func (c *cli) recordCommand() *cobra.Command {
	var r chaos.Recording
	var faults string
	cmd := &cobra.Command{
		Use:   "record HISTORY",
		Short: "Check the promises on a running Parcelwise cluster, while you cause the faults",
		Long: `Record loads the cluster at --url, saves all that it saw, and checks that. Heal
the cluster before the time is up. The faults are read at the end, so the file may
grow meanwhile, or be given to 'chaos check' later.

` + faultsHelp,
		Example: "  lab chaos record history.jsonl.gz --duration 5m --faults faults.jsonl",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if r.Rate < 1 || r.Rate > 100_000 {
				return usagef("--rate must be from 1 to 100000")
			}
			nodes, err := drill.Nodes(cmd.Context(), c.url, c.credentials)
			if err != nil {
				return err
			}
			for _, n := range nodes {
				r.Nodes = append(r.Nodes, workload.Node{Name: n.Name, URL: n.URL})
			}
			r.Seed, r.Credentials = rand.Uint64N(1e12), c.credentials
			fmt.Fprintf(c.log, "Loading %s for %v\n", program.Count(len(r.Nodes), "node"), r.Duration)
			return errors.Join(chaos.Record(cmd.Context(), r, args[0]), c.recheck(args[0], faults))
		},
	}
	flags := cmd.Flags()
	flags.DurationVar(&r.Duration, "duration", time.Minute, "how long to keep the load up")
	flags.IntVar(&r.Rate, "rate", 200, "client jobs a second, of about three requests each")
	flags.DurationVar(&r.ClockError, "clock-error", 100*time.Millisecond, "how far the nodes' clocks may be from this machine's")
	flags.StringVar(&faults, "faults", "", "the `file` that lists the faults")
	return cmd
}

func (c *cli) recheckCommand() *cobra.Command {
	var faults string
	cmd := &cobra.Command{
		Use:   "check HISTORY",
		Short: "Check a history that an earlier run saved",
		Long:  "Check judges a saved history against each promise.\n\n" + faultsHelp,
		Args:  cobra.ExactArgs(1),
		RunE:  func(_ *cobra.Command, args []string) error { return c.recheck(args[0], faults) },
	}
	cmd.Flags().StringVar(&faults, "faults", "", "a `file` of faults that the history does not hold")
	return cmd
}

func (c *cli) recheck(history, faults string) error {
	verdicts, err := chaos.Recheck(history, faults)
	if err != nil {
		return err
	}
	return errors.Join(c.print(verdicts, func(w io.Writer) { printVerdicts(w, verdicts) }), verdicts.Violations())
}
