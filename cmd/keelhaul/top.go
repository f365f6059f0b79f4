package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func topCommand(conn *connection, term *terminal) *cobra.Command {
	var limit int
	cmd := &cobra.Command{
		Use:   "top",
		Short: "Show the busiest actors, and the slowest and most failing handlers",
		Long: `Top watches all nodes for a moment, which gives the rates. The other figures count
from when each node began to run its present build. A run is slow if it takes over 100 ms.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if limit < 1 {
				return usagef("--limit must be 1 or more")
			}
			v, err := examine(cmd.Context(), conn)
			if err != nil {
				return err
			}
			top := topOf(v, limit)
			return term.print(top, top.write)
		},
	}
	cmd.Flags().IntVar(&limit, "limit", 10, "the most rows of each table; of actors there are never over 10")
	return cmd
}

// top is what that command prints. Each list has the worst first.
type top struct {
	Nodes     int            `json:"nodes"`
	Answering int            `json:"answering"`
	Actors    []api.HotActor `json:"actors"`
	Slowest   []api.Handler  `json:"slowest"`
	Failing   []api.Handler  `json:"failing"` // or refusing
}

func topOf(v api.Vitals, limit int) top {
	worst := func(by func(api.HandlerCounts) float64) []api.Handler {
		list := append([]api.Handler{}, v.Handlers...)
		list = slices.DeleteFunc(list, func(h api.Handler) bool { return by(h.Total) == 0 })
		slices.SortStableFunc(list, func(a, b api.Handler) int { return cmp.Compare(by(b.Total), by(a.Total)) })
		return list[:min(len(list), limit)]
	}
	return top{
		Nodes: len(v.Cluster.Nodes), Answering: len(v.Reports),
		Actors:  append([]api.HotActor{}, v.Load.Hot[:min(len(v.Load.Hot), limit)]...),
		Slowest: worst(api.HandlerCounts.MeanMs),
		Failing: worst(func(c api.HandlerCounts) float64 { return float64(c.Failed + c.Refused) }),
	}
}

func (t top) write(w io.Writer) {
	fmt.Fprintf(w, "%d of %s answered.\n\n", t.Answering, count(t.Nodes, "node"))
	rate := func(r float64) string { return fmt.Sprintf("%.1f", r) }
	row(w, "BUSIEST ACTOR", "TURNS/S", "HOST")
	for _, a := range t.Actors {
		row(w, printable(a.Actor), rate(a.Turns), a.Node)
	}
	fmt.Fprintln(w)
	row(w, "SLOWEST HANDLER", "MEAN MS", "RUNS", "SLOW", "TURNS/S")
	for _, h := range t.Slowest {
		row(w, printable(h.Name()), fmt.Sprintf("%.3f", h.Total.MeanMs()), h.Total.Runs, h.Total.SlowRuns, rate(h.Turns))
	}
	fmt.Fprintln(w)
	row(w, "FAILING HANDLER", "FAILED", "FAILED/S", "REFUSED", "REFUSED/S", "REFUSED MAIL", "APPLIED")
	for _, h := range t.Failing {
		n := h.Total
		row(w, printable(h.Name()), n.Failed, rate(h.Failures), n.Refused, rate(h.Refusals), n.RefusedMail, n.Applied)
	}
}
