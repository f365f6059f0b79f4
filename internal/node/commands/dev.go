package commands

import (
	"cmp"
	"context"
	"flag"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/ops/dev"
)

// Dev passes the application's own flags on to its nodes. It fails with inServe, if those would.
func Dev(types []actor.Definition, own *flag.FlagSet, inServe error) *cobra.Command {
	cfg := dev.Config{Out: os.Stdout}
	var clash error
	code := Program{Types: types}
	cmd := &cobra.Command{
		Use:   "dev [app.py]",
		Short: "Run a whole cluster on this machine",
		Long: `Dev starts a cluster on loopback, one process a node, and founds it if it is new.
It runs until Ctrl-C. Kill a node to watch the others take over; dev starts it
again a few seconds later.

Given a script with actors, it runs that with python3 or node, and starts the
cluster again, on the same data, whenever a script in its folder changes.`,
		Args: func(cmd *cobra.Command, args []string) (err error) {
			if len(args) != 1 || code.Worker != "" {
				return cobra.NoArgs(cmd, args)
			}
			code.Worker, err = commandFor(args[0])
			return err
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			if _, err := actor.Registry(types...); err != nil || clash != nil {
				return cmp.Or(err, clash) // once, rather than from every node
			}
			cfg.NodesGiven = cmd.Flags().Changed("nodes")
			var err error
			if cfg.Program, err = os.Executable(); err != nil {
				return err
			}
			if code.Worker == "" {
				return dev.Run(cmd.Context(), cfg)
			}
			cfg.Args = append(cfg.Args, "--worker="+code.Worker, "--workers=1")
			check := func(ctx context.Context) error {
				_, _, err := code.Describe(ctx)
				return err
			}
			if len(args) > 0 {
				return runAgainOnChange(cmd.Context(), cfg, filepath.Dir(args[0]), check)
			} else if err := check(cmd.Context()); err != nil {
				return err
			}
			return dev.Run(cmd.Context(), cfg)
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.IntVar(&cfg.Nodes, "nodes", 3, "how many nodes to start")
	flags.StringVar(&cfg.Data, "data", "", "the `folder` to keep the cluster in, or to resume it from (default: a temporary one)")
	flags.StringVar(&cfg.HTTP, "http", "127.0.0.1:7700", "`IP:PORT` for the first node's API; the others take the next ports if they are free, and port 0 means any")
	flags.StringVar(&code.Worker, "worker", "", "the `command` of a program in Python or TypeScript, in place of a file")
	clash = AddOwnFlags(own, flags, func(name, text string) { cfg.Args = append(cfg.Args, "--"+name+"="+text) })
	clash = cmp.Or(clash, inServe)
	return cmd
}
