package commands

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/values/gate"
)

// Schema judges the release that ofProgram gives, once the application's own flags are parsed.
func Schema(own *flag.FlagSet, ofProgram func(worker string) (Program, error)) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "schema",
		Short: "Check that this program can read what earlier releases have stored",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(schemaCheckCommand(own, ofProgram), schemaForgetCommand())
	return cmd
}

func schemaCheckCommand(own *flag.FlagSet, ofProgram func(worker string) (Program, error)) *cobra.Command {
	var file schemaFile
	var cluster schemaCluster
	var update bool
	var worker string
	cmd := &cobra.Command{
		Use:   "check --file FILE [--update] | --url URL",
		Short: "Say whether a cluster would admit this program, and whether any value would wait",
		Long: `With --file, check judges the program's types against a file of schemas that is kept with
its source, as a cluster would at a deploy. It fails if the program is refused, or has a
schema that the file lacks. --update adds those, and makes the file if need be.

With --url, it judges them against a running cluster, and reads a sample of the values
that may not fit. It passes only if it is safe to deploy this binary, or to go back to it.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			p, err := ofProgram(worker)
			if err != nil {
				return err
			}
			types, services, err := p.Describe(cmd.Context())
			switch release := gate.ReleaseOf(types, services, ""); {
			case err != nil:
				return err
			case cmd.Flags().Changed("file"):
				return p.Reworded(file.check(cmd.OutOrStdout(), release, update))
			default:
				return p.Reworded(cluster.check(cmd.Context(), cmd.OutOrStdout(), release))
			}
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar((*string)(&file), "file", "", "the `file` of schemas, such as schemas.json")
	flags.BoolVar(&update, "update", false, "add the program's schemas to the file, unless it is refused")
	flags.StringVar(&cluster.url, "url", "", "a node's HTTP `address`")
	flags.StringVar(&cluster.caFile, "ca", "", "the `file` of the authority to trust: the cluster's ca.crt")
	flags.StringVar(&cluster.tokenFile, "token-file", "", "a `file` that holds a token that may read (default: the token in $KEELHAUL_TOKEN)")
	flags.StringVar(&worker, "worker", "", "the `command` of a program with actors in Python or TypeScript, as for serve")
	cmd.MarkFlagsOneRequired("file", "url")
	cmd.MarkFlagsMutuallyExclusive("url", "file")
	cmd.MarkFlagsMutuallyExclusive("url", "update")
	// The program's own flags are for its Setup. A name that both have is this command's here, since no node runs.
	_ = AddOwnFlags(own, flags, nil)
	return cmd
}

func schemaForgetCommand() *cobra.Command {
	var file schemaFile
	cmd := &cobra.Command{
		Use:   "forget SCHEMA --file FILE",
		Short: `Retire a schema from the file. For a cluster, use "keelhaul schema forget"`,
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			record, err := file.read()
			if err == nil {
				record, err = record.Without(args[0])
			}
			if err != nil {
				return err
			}
			return file.write(record)
		},
	}
	cmd.Flags().StringVar((*string)(&file), "file", "", "the `file` of schemas")
	_ = cmd.MarkFlagRequired("file")
	return cmd
}

// schemaFile is the path of a record of schemas that is kept with a program's source.
type schemaFile string

func (f schemaFile) read() (gate.Record, error) {
	text, err := os.ReadFile(string(f))
	if err != nil {
		return gate.Record{}, err
	}
	record, err := gate.Parse(string(text))
	if err != nil {
		return record, fmt.Errorf("%s: %w", f, err)
	}
	record.Swept, record.Running = true, nil // only a cluster can say otherwise
	return record, nil
}

func (f schemaFile) write(record gate.Record) error {
	return os.WriteFile(string(f), record.File(), 0o666)
}

func (f schemaFile) check(w io.Writer, release gate.Release, update bool) error {
	record, err := f.read()
	if errors.Is(err, fs.ErrNotExist) && update {
		record.Swept = true
	} else if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("there is no %s; make it with --update, or from a running cluster with `keelhaul schema list --json`, and commit it", f)
	} else if err != nil {
		return err
	}
	verdict := record.JudgeAsNew(release)
	writeWarnings(w, verdict)
	if err := verdict.Err(fmt.Sprintf("schema forget --file %s", f)); err != nil {
		return err
	}
	writeRollback(w, record, release)
	lacking := record.Missing(release)
	for _, name := range lacking {
		fmt.Fprintln(w, "New:", name)
	}
	switch {
	case update:
		if err = f.write(record.With(release)); err == nil {
			fmt.Fprintf(w, "This release is admitted, and %s has its schemas.\n", f)
		}
	case len(lacking) > 0:
		err = fmt.Errorf("this release would be admitted, but %s lacks its new schemas, and so could not judge the next; run this with --update, and commit the file", f)
	default:
		fmt.Fprintln(w, "This release is admitted.")
	}
	return err
}

func writeRollback(w io.Writer, record gate.Record, release gate.Release) {
	for _, p := range record.Rollback(release) {
		fmt.Fprintln(w, "Would stop a rollback to", p)
	}
}

func writeWarnings(w io.Writer, verdict gate.Verdict) {
	for _, p := range verdict.Warnings {
		fmt.Fprintln(w, "Warning:", p)
	}
}
