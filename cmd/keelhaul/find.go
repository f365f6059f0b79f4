package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

func findCommand(conn *connection, term *terminal) *cobra.Command {
	var cursor string
	var limit int
	var counts bool
	conditions := [][2]string{{"eq", "is"}, {"gt", "is above"}, {"gte", "is at least"}, {"lt", "is below"}, {"lte", "is at most"}, {"prefix", "begins with"}}
	cmd := &cobra.Command{
		Use:     "find TYPE INDEX",
		Short:   "Find or count actors by their values in an index",
		Long:    "Find shows the actors whose values meet all the conditions, in the order of those values. See docs/indexes.md.",
		Example: "  keelhaul find shipment status --eq held\n  keelhaul find shipment status --prefix customs_ --count",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			query := url.Values{}
			for _, condition := range conditions {
				if f := cmd.Flags().Lookup(condition[0]); f.Changed {
					query.Set(f.Name, f.Value.String())
				}
			}
			path := fmt.Sprintf("/v1/indexes/%s/%s?%s", url.PathEscape(args[0]), url.PathEscape(args[1]), app.ShortenConditions(query).Encode())
			switch {
			case limit < 1:
				return usagef("--limit must be at least 1")
			case !counts:
				return find(cmd.Context(), conn, term, path, cursor, limit)
			case cursor != "":
				return usagef("--count takes no --cursor")
			}
			var answer api.IndexCount
			if err := conn.get(cmd.Context(), path+"&count=true", &answer); err != nil {
				return err
			}
			return term.print(answer, func(w io.Writer) { row(w, answer.Count) })
		},
	}
	for _, condition := range conditions {
		cmd.Flags().String(condition[0], "", "the actor's value "+condition[1]+" this `value`")
	}
	cmd.Flags().BoolVar(&counts, "count", false, "print only how many there are")
	cmd.Flags().StringVar(&cursor, "cursor", "", "where an earlier find stopped")
	cmd.Flags().IntVar(&limit, "limit", 1000, "the most actors to show")
	return cmd
}

func find(ctx context.Context, conn *connection, term *terminal, path, cursor string, limit int) error {
	all := api.IndexPage{Actors: []api.IndexedActor{}, Cursor: cursor}
	for more := true; more; more = all.Cursor != "" && len(all.Actors) < limit {
		var page api.IndexPage
		if err := conn.get(ctx, fmt.Sprintf("%s&cursor=%s&limit=%d", path, url.QueryEscape(all.Cursor), limit-len(all.Actors)), &page); err != nil {
			return err
		}
		all.Actors, all.Cursor = append(all.Actors, page.Actors...), page.Cursor
	}
	if all.Cursor != "" {
		defer fmt.Fprintf(term.log, "There may be more: go on with --cursor=%s\n", all.Cursor)
	}
	return term.print(all, func(w io.Writer) {
		row(w, "KEY", "POSITION", "VALUE")
		for _, a := range all.Actors {
			row(w, printable(a.Key), a.Position, clip(string(a.Value)))
		}
	})
}

func indexesCommand(conn *connection, term *terminal) *cobra.Command {
	return &cobra.Command{
		Use:     "indexes TYPE",
		Short:   "List a type's indexes, and whether they are ready",
		Example: "  keelhaul indexes shipment",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var list api.IndexList
			if err := conn.get(cmd.Context(), "/v1/indexes/"+url.PathEscape(args[0]), &list); err != nil {
				return err
			}
			return term.print(list, func(w io.Writer) {
				row(w, "NAME", "VERSION", "KIND", "STATE")
				for _, x := range list.Indexes {
					row(w, x.Name, x.Version, x.Kind, printable(cmp.Or(x.Detail, "ready")))
				}
			})
		},
	}
}
