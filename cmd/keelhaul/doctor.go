package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// watchFor is the time between the doctor's two looks, over which rates are measured.
const watchFor = 1500 * time.Millisecond

func doctorCommand(conn *connection, term *terminal) *cobra.Command {
	return &cobra.Command{
		Use:   "doctor",
		Short: "Say what is wrong with the cluster, and what to do",
		Long: `Doctor has one node ask all the others how they are, and watches for a moment.
It changes nothing. It exits 1 if it finds anything worse than a note.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			v, err := examine(cmd.Context(), conn)
			if errors.Is(err, errUnreachable) {
				return fmt.Errorf("%w\nIf that is a node's --http address, see the end of its log: a node that stops says why. Any other node will do for --url", err)
			} else if err != nil {
				return err
			}
			document := map[string]any{"node": v.Cluster.Node, "findings": v.Findings}
			if err := term.print(document, func(w io.Writer) { writeFindings(w, v) }); err != nil {
				return err
			}
			if n := len(problems(v)); n > 0 {
				return fmt.Errorf("found %s", count(n, "problem"))
			}
			return nil
		},
	}
}

// examine looks twice, because the nodes measure rates from one look to the next.
func examine(ctx context.Context, conn *connection) (v api.Vitals, err error) {
	const path = "/v1/cluster/vitals"
	if err := conn.call(ctx, http.MethodGet, path, nil, nil); err != nil {
		return v, err
	}
	wake.After(ctx, watchFor)
	err = conn.call(ctx, http.MethodGet, path, nil, &v)
	return v, err
}

func problems(v api.Vitals) []api.Finding {
	return slices.DeleteFunc(slices.Clone(v.Findings), func(f api.Finding) bool { return f.Severity == api.Note })
}

func writeFindings(w io.Writer, v api.Vitals) {
	fmt.Fprintf(w, "%s heard from %d of %s. They take %.0f sends a second.\n", v.Cluster.Node, len(v.Reports), count(len(v.Cluster.Nodes), "node"), v.Load.Sends)
	if len(problems(v)) == 0 {
		fmt.Fprintln(w, "Nothing is wrong.")
	}
	for _, f := range v.Findings {
		fmt.Fprintf(w, "\n%-8s  %s\n%-8s  %s\n", strings.ToUpper(string(f.Severity)), f.Problem, "", f.Advice)
	}
}
