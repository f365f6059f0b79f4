// Lab puts throwaway clusters through faults and drills, and judges what their clients saw.
// It is a program of its own, so that the operator's command links nothing of the tests.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/node/program"
)

// Exit codes.
const (
	exitFailed = 1
	exitUsage  = 2
)

// cli is what all commands share: the global flags and the standard streams.
type cli struct {
	url, caFile, tokenFile string // of a running cluster, for the commands that start none
	credentials            api.Credentials
	json                   bool

	out, log io.Writer
}

func main() {
	interruptions := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // to ask for it would undo nohup
		interruptions = append(interruptions, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), interruptions...)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	c := &cli{out: os.Stdout, log: os.Stderr}
	os.Exit(c.run(ctx, os.Args[1:]))
}

// run executes one command line and returns the exit code.
func (c *cli) run(ctx context.Context, args []string) int {
	parsed := false // an error before this is set is one of usage
	root := &cobra.Command{
		Use:           "lab",
		Short:         "Test Keelhaul's promises under load and faults",
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error {
			err := errors.Join(program.NotEmpty(cmd.Flags(), "url"), c.connect())
			parsed = err == nil
			return err
		},
	}
	flags := root.PersistentFlags()
	flags.StringVar(&c.url, "url", "127.0.0.1:7700", "a node's HTTP `address`, for the commands that start no cluster")
	flags.StringVar(&c.caFile, "ca", "", "the `file` of the authority to trust: the cluster's ca.crt")
	flags.StringVar(&c.tokenFile, "token-file", "", "a `file` that holds the token (default: $"+program.TokenVariable+")")
	flags.BoolVar(&c.json, "json", false, "print JSON, for scripts")
	root.AddCommand(c.chaosCommand(), c.drillCommand())
	program.ReadAsTyped(root, args, "node-arg")
	root.SetArgs(args)
	root.SetOut(c.out)
	root.SetErr(c.log)

	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(c.log, "lab:", err)
	if parsed && !errors.As(err, new(usageError)) {
		return exitFailed
	}
	fmt.Fprintf(c.log, "Run '%s --help' for usage.\n", cmd.CommandPath())
	return exitUsage
}

func (c *cli) connect() (err error) {
	if c.credentials, err = program.Credentials(c.caFile, c.tokenFile); err != nil {
		return err
	}
	c.url, err = c.credentials.BaseURL(c.url)
	return err
}

func (c *cli) print(document any, human func(w io.Writer)) error {
	return program.Print(c.out, c.json, document, human)
}

// usageError marks a mistake in the command line that only a command can see.
type usageError struct{ error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// findProgram looks for the program that was given, or else for one of that name beside this one.
func findProgram(given, name string) (string, error) {
	if given == "" {
		self, err := os.Executable()
		if err != nil {
			return "", err
		}
		given = filepath.Join(filepath.Dir(self), name)
	}
	found, err := exec.LookPath(given)
	if err != nil {
		return "", usagef("%w; `make build` builds %s", err, name)
	}
	return found, nil
}
