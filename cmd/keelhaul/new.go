package main

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/node/program"
	"github.com/keelhaul/keelhaul/internal/ops/starter"
)

func newCommand(term *terminal) *cobra.Command {
	m := starter.Module{Version: program.Release, Log: term.log}
	const sources = "your clone, or the unpacked keelhaul-" + program.Release + "-source.tar.gz"
	cmd := &cobra.Command{
		Use:   "new DIR --source FOLDER",
		Short: "Start a Go module of your own, with an actor, its test and a main",
		Long: `New writes a module that builds, tests and runs as it is. Its README.md leads to a
secure cluster. It needs Go, which fetches the libraries that Keelhaul uses.

Keelhaul itself is in no registry, so the module points at a folder with its source:
` + sources + ".",
		Example:           "  keelhaul new billing --source ~/src/keelhaul",
		Annotations:       map[string]string{offline: "yes"},
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeFolder,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if m.Source == "" {
				return usagef("Keelhaul is in no registry, so give --source the folder of its source: %s", sources)
			}
			if m.Dir, err = filepath.Abs(args[0]); err != nil {
				return err
			}
			m.Path = cmp.Or(m.Path, filepath.Base(m.Dir))
			if err := m.Create(cmd.Context()); err != nil {
				return err
			}
			return term.print(map[string]string{"dir": m.Dir, "module": m.Path}, func(w io.Writer) {
				fmt.Fprintf(w, "The module %s is in %s. There:\n\n", m.Path, m.Dir)
				row(w, "  go test ./...", "tests the actor in account/")
				row(w, "  go run . dev", "runs it on three nodes")
				fmt.Fprintln(w, "\nIts README.md leads to a secure cluster.")
			})
		},
	}
	cmd.Flags().StringVar(&m.Source, "source", "", "the `folder` of Keelhaul's source")
	cmd.Flags().StringVar(&m.Path, "module", "", "the module's `path`, such as example.com/billing (default: the last name in DIR)")
	return cmd
}
