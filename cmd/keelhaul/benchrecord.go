package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/keelhaul/keelhaul/internal/ops/bench"
)

// recorder keeps a benchmark's result in the form of bench/results/README.md.
type recorder struct {
	cmd   *cobra.Command
	flags *pflag.FlagSet // its own
	file  string
	line  bench.Record
}

func newRecorder(cmd *cobra.Command) *recorder {
	r := &recorder{cmd: cmd, flags: new(pflag.FlagSet)}
	r.flags.StringVar(&r.file, "record", "", "also add the main figures to this `file`, as one line of JSON")
	r.flags.StringVar(&r.line.Commit, "commit", "", "for --record: what the nodes were built from (default: what this program was)")
	r.flags.StringVar(&r.line.Machines, "machines", "", "for --record: where the nodes ran (default: this machine's cores)")
	r.flags.StringVar(&r.line.Variant, "variant", "", "for --record: what sets this run apart")
	cmd.Flags().AddFlagSet(r.flags)
	return r
}

// record appends a line to the file, if one is named.
func (r *recorder) record(result any) error {
	if r.file == "" {
		return nil
	}
	line := r.line
	line.Date, line.Command, line.Result = time.Now().UTC().Format(time.RFC3339), r.command(), result
	if line.Commit == "" {
		line.Commit = ownCommit()
	}
	if line.Machines == "" {
		line.Machines = count(runtime.NumCPU(), "core")
	}
	file, err := os.OpenFile(r.file, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(line), file.Close())
}

// command has the flags that shaped the load, and not addresses, credentials or files.
func (r *recorder) command() string {
	command := r.cmd.CommandPath()
	r.cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		if f.Changed && r.flags.Lookup(f.Name) == nil && f.Name != "out" && f.Name != "data" && f.Name != "program" {
			command += fmt.Sprintf(" --%s=%s", f.Name, unbracketed(f.Value.String()))
		}
	})
	return command
}

// unbracketed undoes the brackets in which pflag shows a map.
func unbracketed(value string) string {
	if len(value) > 1 && value[0] == '[' {
		return value[1 : len(value)-1]
	}
	return value
}

// ownCommit is known to a program that was built in a Git checkout.
func ownCommit() string {
	commit, changed := "unknown", ""
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			if s.Key == "vcs.revision" {
				commit = fmt.Sprintf("%.7s", s.Value)
			} else if s.Key == "vcs.modified" && s.Value == "true" {
				changed = "+"
			}
		}
	}
	return commit + changed
}
