// Keelhaul is the operator's command line. It speaks the HTTP API and knows no
// application's actors, so one copy serves every cluster.
//
// Each command prints a table for people or, with --json, one document for
// scripts. Progress and errors go to standard error. The exit code says what
// kind of thing went wrong; see docs/cli.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/node/program"
)

// Exit codes.
const (
	exitOK          = 0
	exitFailed      = 1 // the cluster said no, or a check failed
	exitUsage       = 2 // the command line is wrong
	exitUnavailable = 3 // no answer in time; the same command may work later
)

// Flags by their names, in whichever command has them.
var (
	// These hold users' own keys, values and columns.
	verbatim = []string{"id", "prefix", "key-prefix", "after", "cursor", "eq", "gt", "gte", "lt", "lte", "reply", "refuse",
		"key-field", "id-field", "ignore", "rename", "as", "node-arg", "machines", "variant"}
	// Without one of these a command acts elsewhere, on more, or under another id.
	neverEmpty = []string{"id", "id-field", "key-field", "type", "message", "hold", "history", "cursor-file", "part", "output", "service",
		"build", "outcome", "since", "until", "except"}
	neverTwice = []string{"id", "prefix", "eq", "gt", "gte", "lt", "lte", "key-field", "hold", "history", "part", "service",
		"build", "outcome", "since", "until", "except"}
)

// cli is what all commands share: the global flags and the standard streams.
type cli struct {
	urls    []string
	json    bool
	timeout time.Duration

	caFile, tokenFile string
	credentials       api.Credentials
	http              *http.Client // with the credentials
	proxy             func(*http.Request) (*url.URL, error)
	heard             heard
	race              race

	in       io.Reader
	out, log io.Writer
}

func main() {
	interruptions := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // to ask for it would undo nohup
		interruptions = append(interruptions, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), interruptions...)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	c := &cli{in: os.Stdin, out: os.Stdout, log: os.Stderr, proxy: http.ProxyFromEnvironment}
	os.Exit(c.run(ctx, os.Args[1:]))
}

func (c *cli) commands() []*cobra.Command {
	return []*cobra.Command{
		c.newCommand(),
		c.initCommand(),
		c.statusCommand(),
		c.doctorCommand(),
		topCommand(c),
		c.sendCommand(),
		c.sendAllCommand(),
		c.importCommand(),
		c.exportCommand(),
		c.getCommand(),
		c.historyCommand(),
		c.watchCommand(),
		c.feedCommand(),
		turnsCommand(c),
		redoCommand(c),
		c.eraseCommand(),
		c.listCommand(),
		c.itemsCommand(),
		c.pendingCommand(),
		c.findCommand(),
		c.indexesCommand(),
		c.placementCommand(),
		c.parkedCommand(),
		c.mailCommand(),
		c.sweepCommand(),
		c.callsCommand(),
		c.schemaCommand(),
		c.nodeCommand(),
		c.backupCommand(),
		c.archiveCommand(),
		c.restoreCommand(),
		c.standbyCommand(),
		c.promoteCommand(),
		c.recoverCommand(),
		c.vouchCommand(),
		c.setCommand(),
		usageCommand(c),
		c.diskCommand(),
		c.keysCommand(),
		c.tokenCommand(),
		c.benchCommand(),
		program.VersionCommand(),
	}
}

// run executes one command line and returns the exit code.
func (c *cli) run(ctx context.Context, args []string) int {
	parsed := false // an error before this is set is one of usage
	root := &cobra.Command{
		Use:           "keelhaul",
		Short:         "Operate a Keelhaul cluster",
		Version:       program.ThisBuild().String(),
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error {
			noURL := program.NotEmpty(cmd.Flags(), "url") // on the command line; in the file, an empty one is the default
			err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups(), program.Settle(cmd.Root().PersistentFlags()))
			err = errors.Join(err, program.NotEmpty(cmd.Flags(), neverEmpty...), program.NotTwice(cmd.Flags(), neverTwice...))
			if cmd.Annotations[offline] == "" {
				err = errors.Join(err, noURL, c.connect())
			}
			parsed = err == nil
			return err
		},
	}
	flags := root.PersistentFlags()
	flags.StringSliceVar(&c.urls, "url", nil, "a node's HTTP address, or several (default "+defaultAddress+")")
	flags.StringVar(&c.caFile, "ca", "", "the `file` of the authority to trust: the cluster's ca.crt")
	flags.StringVar(&c.tokenFile, "token-file", "", "a `file` that holds the token (default: the token in $"+program.TokenVariable+")")
	flags.BoolVar(&c.json, "json", false, "print JSON, for scripts")
	flags.DurationVar(&c.timeout, "timeout", 15*time.Second, "how long to keep trying a request")
	program.AddConfigFlag(flags)
	for _, cmd := range c.commands() {
		if !cmd.Runnable() { // cobra would answer a mistyped subcommand with the help, and no error
			cmd.Args, cmd.Annotations = cobra.NoArgs, map[string]string{offline: "yes"}
			cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
		}
		root.AddCommand(cmd)
	}
	program.ReadAsTyped(root, args, verbatim...)
	root.SetArgs(args)
	root.SetOut(c.out)
	root.SetErr(c.log)

	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitOK
	}
	fmt.Fprintln(c.log, "keelhaul:", escapeControls(err.Error()))
	switch {
	case !parsed || errors.As(err, new(usageError)):
		fmt.Fprintf(c.log, "Run '%s --help' for usage.\n", cmd.CommandPath())
		return exitUsage
	case transient(err) || ctx.Err() != nil && errors.Is(err, context.Cause(ctx)):
		return exitUnavailable
	default:
		return exitFailed
	}
}

// usageError marks a mistake in the command line that only a command can see.
type usageError struct{ error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// transient reports whether waiting might cure err.
func transient(err error) bool {
	if errors.Is(err, client.ErrUnknown) || errors.Is(err, errUnprinted) {
		return true // whatever the last attempt was told
	}
	if problem, ok := errors.AsType[*api.Error](err); ok {
		return problem.Code.Uncertain() || problem.Code == api.CodeOverloaded
	}
	return errors.Is(err, errUnreachable) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled)
}
