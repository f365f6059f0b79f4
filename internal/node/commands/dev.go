package commands

import (
	"cmp"
	"flag"
	"os"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/ops/dev"
)

// Dev passes the application's own flags on to its nodes. It fails with inServe, if those would.
func Dev(types []actor.Definition, own *flag.FlagSet, inServe error) *cobra.Command {
	cfg := dev.Config{Out: os.Stdout}
	var clash error
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a whole cluster on this machine",
		Long: `Dev starts a cluster on loopback, one process a node, and founds it if it is new.
It runs until Ctrl-C. Kill a node to watch the others take over; dev starts it
again a few seconds later.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if _, err := actor.Registry(types...); err != nil || clash != nil {
				return cmp.Or(err, clash) // once, rather than from every node
			}
			cfg.NodesGiven = cmd.Flags().Changed("nodes")
			var err error
			if cfg.Program, err = os.Executable(); err != nil {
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
	clash = AddOwnFlags(own, flags, func(name, text string) { cfg.Args = append(cfg.Args, "--"+name+"="+text) })
	clash = cmp.Or(clash, inServe)
	return cmd
}
