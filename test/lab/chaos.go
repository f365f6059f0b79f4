package main

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/node/program"
	"github.com/keelhaul/keelhaul/test/chaos"
	"github.com/keelhaul/keelhaul/test/checker"
)

func (c *cli) chaosCommand() *cobra.Command {
	var config chaos.Config
	cmd := &cobra.Command{
		Use:   "chaos",
		Short: "Test the promises on throwaway clusters, under load and faults",
		Long: `Start clusters of parcelwise on this machine, keep them busy, and kill, pause,
cut off and damage their nodes. Every request and answer is recorded and checked
against each promise. It touches no cluster but its own.

If the testbed lies beside this program, the nodes run that: it is parcelwise with
handlers that misbehave on request, and gets a hostile workload too.

Dropping packets and filling a disk need root on Linux, with iproute2 and
nftables. Without those it plays the other scenarios and says what it left out.
Ctrl-C finishes the scenarios under way and still gives a verdict.

Scenarios: ` + strings.Join(chaos.Scenarios(), ", ") + ".",
		Example: "  lab chaos\n  lab chaos --faults 1000 --clusters 8\n  lab chaos --seed 7 --only amnesia,cut",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := completeChaos(&config); err != nil {
				return err
			}
			config.Progress = func(seed uint64, scenario string, faults int) {
				fmt.Fprintf(c.log, "%4d of %d faults   seed %d played %s\n", faults, config.Faults, seed, scenario)
			}
			fmt.Fprintf(c.log, "Starting %s from seed %d, in %s\n", program.Count(config.Clusters, "cluster"), config.Seed, config.Dir)
			summary, err := chaos.Campaign(cmd.Context(), config)
			if err != nil {
				return err
			}
			return errors.Join(c.print(summary, func(w io.Writer) { printChaos(w, summary) }), summary.Err())
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&config.Faults, "faults", 40, "how many faults to inject, at least")
	flags.IntVar(&config.Clusters, "clusters", 1, "how many clusters to run side by side; allow two cores for each")
	flags.Uint64Var(&config.Seed, "seed", 0, "the first cluster's seed (default random)")
	flags.StringSliceVar(&config.Only, "only", nil, "play only these scenarios")
	flags.IntVar(&config.Shape.Nodes, "nodes", 0, "nodes in each cluster (default 3 or 5, by its seed)")
	flags.IntVar(&config.Shape.Replicas, "replicas", 0, "replicas of each journal, with --nodes (default 3)")
	flags.IntVar(&config.Rate, "rate", 200, "client jobs a second on each cluster, of about three requests each")
	flags.StringVar(&config.Dir, "out", filepath.Join("out", "chaos"), "the folder for the report, histories and logs")
	flags.StringVar(&config.Program, "program", "", "the nodes' program (default: the testbed beside this program, or else the parcelwise)")
	flags.StringVar(&config.Worker, "worker", "", "the `command` of Parcelwise in Python or TypeScript, for keelhaul-node")
	flags.BoolVar(&config.Insecure, "insecure", false, "run the nodes without TLS and tokens")
	cmd.AddCommand(c.recordCommand(), c.recheckCommand())
	return cmd
}

// completeChaos checks the flags and fills in the defaults that take some finding.
func completeChaos(config *chaos.Config) (err error) {
	if shape := &config.Shape; *shape != (chaos.Shape{}) {
		if shape.Replicas == 0 {
			shape.Replicas = 3
		}
		if shape.Replicas != 3 && shape.Replicas != 5 || shape.Nodes < shape.Replicas || shape.Nodes > 50 {
			return usagef("--replicas must be 3 or 5, and --nodes from that up to 50")
		}
	}
	if config.Faults < 1 || config.Clusters < 1 || config.Rate < 1 || config.Rate > 100_000 {
		return usagef("--faults and --clusters must be at least 1, and --rate from 1 to 100000")
	}
	if config.Seed == 0 {
		config.Seed = 1 + rand.Uint64N(1e6)
	}
	if config.Worker != "" {
		config.Program, err = findProgram(config.Program, "keelhaul-node")
		return err
	}
	if self, err := os.Executable(); err == nil && config.Program == "" {
		config.Program, _ = exec.LookPath(filepath.Join(filepath.Dir(self), "testbed")) // empty if it is not there
	}
	config.Program, err = findProgram(config.Program, "parcelwise")
	return err
}

func printChaos(w io.Writer, s *chaos.Summary) {
	printVerdicts(w, s.Verdicts)
	total, byKind := s.Counts()
	var kinds []string
	for _, k := range byKind {
		kinds = append(kinds, fmt.Sprint(k.Faults, " ", k.Kind))
	}
	fmt.Fprintf(w, "\n%s on %s in %v: %s.\n", program.Count(total, "fault"), program.Count(len(s.Runs), "cluster"), s.Took.Round(time.Second), strings.Join(kinds, ", "))
	if len(s.LeftOut) > 0 {
		fmt.Fprintf(w, "Left out %s, because %s.\n", strings.Join(s.LeftOut, ", "), s.Because)
	}
	if len(s.Runs) > 0 && !s.Runs[0].Testbed {
		fmt.Fprintln(w, "Left out collections, parking and the hostile workload, which need the testbed that `make build` builds.")
	}
	fmt.Fprintln(w, "Report:", s.Report)
}

func printVerdicts(w io.Writer, verdicts checker.Verdicts) {
	program.Row(w, "PROMISE", "CHECK", "VERDICT", "CHECKED", "WORST DELAY")
	for _, v := range verdicts {
		worst := ""
		if v.WorstMs > 0 {
			worst = fmt.Sprintf("%.1f s", float64(v.WorstMs)/1000)
		}
		program.Row(w, v.Promise, v.Claim, v.Result(), fmt.Sprint(v.Checked, " ", v.Unit), worst)
	}
}
