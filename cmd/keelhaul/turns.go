package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// turnFlags are the flags that choose turns.
type turnFlags struct {
	build, message, outcome, since, until string
}

func (f *turnFlags) addTo(cmd *cobra.Command, withOutcome bool) {
	flags := cmd.Flags()
	flags.StringVar(&f.build, "build", "", "only the turns of this `build`, as history or status shows it")
	flags.StringVar(&f.message, "message", "", "only the turns of the message of this `name`")
	flags.StringVar(&f.since, "since", "", "only the turns from this `time` on: 2027-01-31T09:00:00Z, or 90m for so long ago")
	flags.StringVar(&f.until, "until", "", "only the turns before this `time`")
	if withOutcome {
		flags.StringVar(&f.outcome, "outcome", "", "only the turns with this `outcome`: applied, refused or skipped")
	}
}

func (f *turnFlags) filter() (api.TurnFilter, error) {
	sinceMs, badSince := parseTime("--since", f.since)
	untilMs, badUntil := parseTime("--until", f.until)
	if err := errors.Join(badSince, badUntil); err != nil {
		return api.TurnFilter{}, err
	}
	filter, err := api.TurnFilter{
		Build: f.build, Message: f.message, Outcome: api.Outcome(f.outcome), SinceMs: sinceMs, UntilMs: untilMs,
	}.Checked()
	if err != nil {
		return filter, usageError{err}
	}
	return filter, nil
}

func parseTime(flag, text string) (ms int64, _ error) {
	if text == "" {
		return 0, nil
	} else if at, err := time.Parse(time.RFC3339Nano, text); err == nil && at.UnixMilli() > 0 {
		return at.UnixMilli(), nil
	} else if ago, err := time.ParseDuration(text); err == nil && ago >= 0 {
		return time.Now().Add(-ago).UnixMilli(), nil
	}
	return 0, usagef("%s takes a time with its zone, such as 2027-01-31T09:00:00Z, or an age such as 90m, and not %q", flag, text)
}

func turnsCommand(conn *connection, term *terminal) *cobra.Command {
	var flags turnFlags
	cmd := &cobra.Command{
		Use:   "turns TYPE",
		Short: "Search the history of all actors of a type, and print the turns as JSON Lines",
		Long: `Turns prints what "feed" would, each actor's in order, but the type needs no feed, and the
nodes do the choosing. Turns that are taken meanwhile may be left out.`,
		Example: "  keelhaul turns shipment --build 5e1f09ab --message customs_fee --outcome applied > wrong.jsonl",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			filter, err := flags.filter()
			if err != nil {
				return err
			}
			out := bufio.NewWriter(term.out)
			lines := json.NewEncoder(out)
			lines.SetEscapeHTML(false)
			search := api.TurnSearch{Type: args[0], TurnFilter: filter}
			err = searchTurns(cmd.Context(), conn, search, func(t *api.FoundTurn) error { return lines.Encode(t) })
			return errors.Join(err, out.Flush())
		},
	}
	flags.addTo(cmd, true)
	return cmd
}

func searchTurns(ctx context.Context, conn *connection, search api.TurnSearch, visit func(*api.FoundTurn) error) error {
	for first, after := true, ""; first || after != ""; first = false {
		var page api.FoundTurns
		if err := conn.get(ctx, "/v1/turns?"+search.Query(after).Encode(), &page); err != nil {
			return err
		}
		for i := range page.Turns {
			if err := visit(&page.Turns[i]); err != nil {
				return err
			}
		}
		after = page.Next
	}
	return nil
}

// lastTurns returns the latest n of an actor's turns from a position on that a filter takes. It reads ever
// longer stretches back from the end. The state would say where that is, but a bad release may be unable to read it.
func lastTurns(ctx context.Context, cluster *client.Client, of ident.Actor, from uint64, n int, filter api.TurnFilter) (
	[]api.Turn, error,
) {
	end, err := historyEnd(ctx, cluster, of)
	turns := []api.Turn{}
	for stretch := uint64(n); err == nil && end > max(from, 1) && len(turns) < n; stretch *= 4 {
		start := max(end-min(stretch, end), from, 1)
		var taken []api.Turn
		for turn, err := range cluster.History(ctx, of.Type, of.Key, start) {
			if err != nil {
				return nil, err
			} else if uint64(turn.Position) >= end {
				break
			} else if filter.Takes(&turn) {
				taken = append(taken[max(len(taken)+1-n, 0):], turn)
			}
		}
		turns, end = append(taken, turns...), start
	}
	return turns[max(len(turns)-n, 0):], err
}

// historyEnd finds the position after an actor's last turn, by doubling and then by halves.
func historyEnd(ctx context.Context, cluster *client.Client, of ident.Actor) (uint64, error) {
	taken, free := uint64(0), uint64(0) // a position that has a turn, and one that has none; 0 until there is one
	for free == 0 || free > taken+1 {
		probe := (taken + free) / 2
		if free == 0 {
			probe = 2*taken + 1
		}
		found := uint64(0)
		for turn, err := range cluster.History(ctx, of.Type, of.Key, probe) {
			if err != nil {
				return 0, err
			}
			found = uint64(turn.Position)
			break
		}
		if found == 0 {
			free = probe
		} else {
			taken = found
		}
	}
	return taken + 1, nil
}
