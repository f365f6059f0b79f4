package keelhaul

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/node/commands"
	"github.com/keelhaul/keelhaul/internal/node/process"
	"github.com/keelhaul/keelhaul/internal/node/program"
	"github.com/keelhaul/keelhaul/internal/ops/dev"
	"github.com/keelhaul/keelhaul/internal/worker/goworker"
)

// App is a program that has flags of its own, or services for its actors to call.
//
//	flags := new(flag.FlagSet)
//	carrier := flags.String("carrier-url", "", "the carrier's API")
//	keelhaul.App{Types: types, Flags: flags, Setup: func(n *keelhaul.Node) error {
//		n.Services = []actor.Provider{carrierAt(*carrier)}
//		return nil
//	}}.Main()
type App struct {
	// Types are the actor types.
	Types []actor.Definition
	// Flags, if set, are added to "serve", and to "dev", which passes them on.
	// One that has the name of a flag of theirs stops the program.
	Flags *flag.FlagSet
	// Setup, if set, runs in each node's process once the flags are parsed. It
	// may change the node, which starts next. It also runs in each worker that a node starts after
	// crashes, and for "schema check". So it must load the same each time, and leave ports
	// and work in the background to [Node.Start].
	Setup func(*Node) error
}

// Exit codes.
const (
	exitFailed = 1
	exitUsage  = 2
)

// Main runs the command line, and exits: with 0 after SIGTERM or Ctrl-C, with 2
// if the command line is wrong, and otherwise with 1.
func (a App) Main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	parsed := false // an error before this is set is one of usage
	root := &cobra.Command{
		Use:           filepath.Base(os.Args[0]),
		Short:         "A program with the Keelhaul runtime inside",
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error {
			if err := settle(cmd); err != nil {
				return err
			}
			err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
			parsed = err == nil
			return err
		},
	}
	root.AddCommand(a.commands()...)
	program.ReadAsTyped(root, os.Args[1:])
	cmd, err := root.ExecuteContextC(ctx)
	code := 0
	if err != nil {
		code = exitFailed
		fmt.Fprintf(process.Stderr, "%s: %v\n", root.Name(), err)
	}
	if err != nil && !parsed {
		code = exitUsage
		fmt.Fprintf(process.Stderr, "Run '%s --help' for usage.\n", cmd.CommandPath())
	}
	process.Stderr.Flush()
	os.Exit(code)
}

func (a App) commands() []*cobra.Command {
	serve, clash := a.serveCommand()
	return []*cobra.Command{
		commands.Dev(a.Types, a.Flags, clash), serve, commands.Schema(a.Flags, a.program), program.VersionCommand(),
	}
}

// settle completes a command's flags from the environment and the file of settings.
func settle(cmd *cobra.Command) error {
	switch {
	case cmd.Name() == "dev":
		return program.NotEmpty(cmd.Flags(), "data") // without which the cluster is deleted at the end
	case cmd.Name() != "serve", dev.IsChild(): // the nodes of "dev" are none of the cluster that the environment describes
		return nil
	case goworker.IsChild():
		given, err := commands.GivenByNode()
		return cmp.Or(err, program.SettleAgain(cmd.Flags(), given.Settings))
	}
	return program.Settle(cmd.Flags())
}

// program is what a node would run. Its services are known only once Setup has run.
func (a App) program(worker string) (commands.Program, error) {
	n := Node{Types: a.Types, Worker: worker, Log: slog.Default()}
	if a.Setup != nil {
		if err := a.Setup(&n); err != nil {
			return commands.Program{}, err
		}
	}
	return commands.Program{Types: n.Types, Services: n.Services, Worker: n.Worker}, nil
}
