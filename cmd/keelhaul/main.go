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
	"net/http"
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

func main() {
	interruptions := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // to ask for it would undo nohup
		interruptions = append(interruptions, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), interruptions...)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	term := &terminal{in: os.Stdin, out: os.Stdout, log: os.Stderr}
	os.Exit(run(ctx, &connection{proxy: http.ProxyFromEnvironment}, term, os.Args[1:]))
}

func commands(conn *connection, term *terminal) []*cobra.Command {
	return []*cobra.Command{
		newCommand(term),
		initCommand(conn, term),
		statusCommand(conn, term),
		doctorCommand(conn, term),
		topCommand(conn, term),
		sendCommand(conn, term),
		sendAllCommand(conn, term),
		importCommand(conn, term),
		exportCommand(conn, term),
		getCommand(conn, term),
		historyCommand(conn, term),
		watchCommand(conn, term),
		feedCommand(conn, term),
		turnsCommand(conn, term),
		redoCommand(conn, term),
		eraseCommand(conn, term),
		listCommand(conn, term),
		itemsCommand(conn, term),
		pendingCommand(conn, term),
		findCommand(conn, term),
		indexesCommand(conn, term),
		placementCommand(conn, term),
		parkedCommand(conn, term),
		mailCommand(conn, term),
		sweepCommand(conn, term),
		callsCommand(conn, term),
		schemaCommand(conn, term),
		nodeCommand(conn, term),
		backupCommand(conn, term),
		archiveCommand(conn, term),
		restoreCommand(conn, term),
		standbyCommand(conn, term),
		promoteCommand(conn, term),
		recoverCommand(conn, term),
		vouchCommand(conn, term),
		setCommand(conn, term),
		usageCommand(conn, term),
		diskCommand(term),
		keysCommand(conn, term),
		tokenCommand(term),
		benchCommand(conn, term),
		program.VersionCommand(),
	}
}

// run executes one command line and returns the exit code.
func run(ctx context.Context, conn *connection, term *terminal, args []string) int {
	var caFile, tokenFile string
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
				err = errors.Join(err, noURL, conn.connect(caFile, tokenFile))
			}
			parsed = err == nil
			return err
		},
	}
	flags := root.PersistentFlags()
	flags.StringSliceVar(&conn.urls, "url", nil, "a node's HTTP address, or several (default "+defaultAddress+")")
	flags.StringVar(&caFile, "ca", "", "the `file` of the authority to trust: the cluster's ca.crt")
	flags.StringVar(&tokenFile, "token-file", "", "a `file` that holds the token (default: the token in $"+program.TokenVariable+")")
	flags.BoolVar(&term.json, "json", false, "print JSON, for scripts")
	flags.DurationVar(&conn.timeout, "timeout", 15*time.Second, "how long to keep trying a request")
	program.AddConfigFlag(flags)
	for _, cmd := range commands(conn, term) {
		if !cmd.Runnable() { // cobra would answer a mistyped subcommand with the help, and no error
			cmd.Args, cmd.Annotations = cobra.NoArgs, map[string]string{offline: "yes"}
			cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
		}
		root.AddCommand(cmd)
	}
	program.ReadAsTyped(root, args, verbatim...)
	root.SetArgs(args)
	root.SetOut(term.out)
	root.SetErr(term.log)

	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitOK
	}
	fmt.Fprintln(term.log, "keelhaul:", escapeControls(err.Error()))
	switch {
	case !parsed || errors.As(err, new(usageError)):
		fmt.Fprintf(term.log, "Run '%s --help' for usage.\n", cmd.CommandPath())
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
