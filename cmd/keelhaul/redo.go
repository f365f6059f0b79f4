package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/node/program"
)

const redoCaveats = `They come out of order, after all that their actors have applied since.
An event that was sent again under another id would be applied twice: leave it out with --except.
Turns that have outlived the retention are gone, and are not counted here.`

// redoAtOnce is how many actors have a redo under way.
const redoAtOnce = 64

func redoCommand(conn *connection, term *terminal) *cobra.Command {
	var (
		flags       turnFlags
		except      string
		yes, dryRun bool
	)
	cmd := &cobra.Command{
		Use:   "redo TYPE",
		Short: "Apply refused messages and refused mail again, each once",
		Long: `Redo finds the type's refused turns, shows what it would do, and asks. Deploy the fix first.
Each message gets a new turn, under an id made from its first, which keeps its answer.
So you can interrupt a redo and repeat it. One that is refused again leaves no turn.

` + redoCaveats + `

With --json it lists every turn. It exits 1 if any failed, or was gone by then.`,
		Example: "  keelhaul redo shipment --build 5e1f09ab --except resent-ids.txt",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			filter, err := flags.filter()
			if err != nil {
				return err
			} else if filter.Build == "" && filter.SinceMs == 0 {
				return usagef("say which refusals were wrong, with --build or --since; `keelhaul history` shows each turn's build")
			}
			plan, err := planRedo(cmd.Context(), conn, api.TurnSearch{Type: args[0], TurnFilter: filter}, except)
			if err != nil {
				return err
			}
			if !dryRun && plan.count(toRedo) > 0 {
				if err := plan.confirm(cmd.Context(), term, yes); err != nil {
					return err
				}
				err = plan.carryOut(cmd.Context(), conn)
			}
			return errors.Join(term.print(plan, plan.write), err)
		},
	}
	flags.addTo(cmd, false)
	cmd.Flags().StringVar(&except, "except", "", "a `file` of those to leave out, one a line: an id, or TYPE/KEY@POSITION")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "only show what it would do")
	cmd.Flags().BoolVar(&yes, "yes", false, "do not ask")
	return cmd
}

// What becomes of a refused turn.
const (
	toRedo       = "to redo"
	redone       = "redone"
	redoneBefore = "redone before"
	refusedAgain = "refused again"
	leftOut      = "left out"
	cannotRedo   = "cannot be redone"
	redoFailed   = "failed"
)

// refusedTurn is one item of a plan.
type refusedTurn struct {
	api.Redo
	ID      string `json:"id,omitempty"`
	From    string `json:"from,omitempty"`
	Message string `json:"message"`
	Build   string `json:"build,omitempty"`
	State   string `json:"state"`
	Reason  string `json:"reason,omitempty"` // of the refusal, or of the state
}

func (t refusedTurn) place() string { return fmt.Sprintf("%s@%d", t.Actor, t.Position) }

// redoPlan has each actor's turns side by side, in order.
type redoPlan struct {
	Turns []refusedTurn `json:"turns"`
}

func planRedo(ctx context.Context, conn *connection, search api.TurnSearch, exceptFile string) (*redoPlan, error) {
	except, err := readExceptions(exceptFile)
	if err != nil {
		return nil, err
	}
	plan, done := &redoPlan{Turns: []refusedTurn{}}, map[api.Redo]bool{}
	search.Outcome, search.Redos = api.Refused, true
	err = searchTurns(ctx, conn, search, func(t *api.FoundTurn) error {
		actor := ident.Actor{Type: t.Type, Key: t.Key}.String()
		if t.RedoOf != 0 {
			done[api.Redo{Actor: actor, Position: t.RedoOf}] = true
			return nil
		}
		item := refusedTurn{api.Redo{Actor: actor, Position: t.Position, Token: t.Token}, t.ID, t.From, t.Message, t.Build, toRedo, t.Reason}
		if t.NoRedo != "" {
			item.State, item.Reason = cannotRedo, t.NoRedo
		}
		plan.Turns = append(plan.Turns, item)
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(plan.Turns, func(a, b refusedTurn) int { return cmp.Compare(a.Actor, b.Actor) })
	unused := maps.Clone(except)
	for i := range plan.Turns {
		t := &plan.Turns[i]
		if done[api.Redo{Actor: t.Actor, Position: t.Position}] {
			t.State = redoneBefore
		} else if except[t.ID] || except[t.place()] {
			t.State = leftOut
		}
		delete(unused, t.ID)
		delete(unused, t.place())
	}
	if len(unused) > 0 { // as when it has the new ids, and not the refused ones
		return nil, fmt.Errorf("--except has %s that no chosen turn has, such as %q; nothing was redone",
			count(len(unused), "line"), slices.Min(slices.Collect(maps.Keys(unused))))
	}
	return plan, nil
}

func readExceptions(file string) (map[string]bool, error) {
	except := map[string]bool{}
	if file == "" {
		return except, nil
	}
	text, err := os.ReadFile(file)
	for line := range strings.Lines(string(api.TrimBOM(text))) {
		except[strings.TrimSpace(line)] = true
	}
	delete(except, "")
	return except, err
}

func (p *redoPlan) count(state string) (n int) {
	for _, t := range p.Turns {
		if t.State == state {
			n++
		}
	}
	return n
}

func (p *redoPlan) confirm(ctx context.Context, term *terminal, yes bool) error {
	if yes {
		return nil
	}
	if err := program.Print(term.log, false, p, p.write); err != nil {
		return err
	}
	fmt.Fprintf(term.log, "To redo %s, type yes: ", count(p.count(toRedo), "message"))
	if !strings.EqualFold(term.readLine(ctx), "yes") {
		return errors.New("not confirmed; nothing was redone")
	}
	return nil
}

// carryOut redoes each actor's turns in their order. It stops at the first that gets no answer in time.
func (p *redoPlan) carryOut(ctx context.Context, conn *connection) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(redoAtOnce)
	for rest := p.Turns; len(rest) > 0 && ctx.Err() == nil; {
		n := 1
		for n < len(rest) && rest[n].Actor == rest[0].Actor {
			n++
		}
		own := rest[:n]
		rest = rest[n:]
		group.Go(func() error { return redoInOrder(ctx, conn, own) })
	}
	err := group.Wait()
	if left := p.count(toRedo); left > 0 {
		return fmt.Errorf("%d may not be redone yet, so run this again: %w", left, cmp.Or(err, context.Canceled))
	} else if failed := p.count(redoFailed); failed > 0 {
		return fmt.Errorf("%s failed", count(failed, "redo"))
	}
	return nil
}

// redoInOrder gives up an actor's later turns after one whose handler has failed, so that a later run still has their order.
func redoInOrder(ctx context.Context, conn *connection, turns []refusedTurn) error {
	blocked := false
	for i := range turns {
		t := &turns[i]
		if t.State != toRedo {
			continue
		} else if blocked {
			t.State, t.Reason = redoFailed, "not tried, since an earlier one of its actor failed"
			continue
		}
		var answer api.Redone
		err := conn.insist(ctx, func(time.Time) error { return conn.call(ctx, http.MethodPost, "/v1/redo", t.Redo, &answer) })
		problem, _ := errors.AsType[*api.Error](err)
		switch {
		case err == nil && answer.Duplicate:
			t.State = redoneBefore
		case err == nil:
			t.State = redone
		case problem == nil:
			return err
		case problem.Code == api.CodeRefused:
			t.State, t.Reason = refusedAgain, problem.Detail
		case slices.Contains([]api.Code{api.CodeNotFound, api.CodeConflict, api.CodeIDReused}, problem.Code):
			t.State, t.Reason = redoFailed, problem.Detail
		case slices.Contains([]api.Code{api.CodeHandlerFailed, api.CodeUnknownMessage, api.CodeNotYet}, problem.Code):
			t.State, t.Reason, blocked = redoFailed, problem.Detail, true
		default:
			return err
		}
	}
	return nil
}

// write sums the turns up by what becomes of them.
func (p *redoPlan) write(w io.Writer) {
	const mostRows = 30
	if len(p.Turns) == 0 {
		fmt.Fprintln(w, "The history has no such refused turn.")
		return
	}
	type kind struct{ state, build, message, reason string }
	counts, examples := map[kind]int{}, map[kind]string{}
	var kinds []kind
	for _, t := range p.Turns {
		k := kind{t.State, t.Build, t.Message, t.Reason}
		if counts[k] == 0 && len(kinds) >= mostRows { // reasons may quote each message
			k.reason = "(others)"
		}
		if counts[k] == 0 {
			kinds, examples[k] = append(kinds, k), t.place()
		}
		counts[k]++
	}
	slices.SortStableFunc(kinds, func(a, b kind) int { return cmp.Or(cmp.Compare(b.state, a.state), counts[b]-counts[a]) })
	row(w, "TURNS", "STATE", "BUILD", "MESSAGE", "SUCH AS", "REASON")
	for _, k := range kinds {
		row(w, counts[k], k.state, k.build, k.message, printable(examples[k]), printable(fmt.Sprintf("%.160s", k.reason)))
	}
	if p.count(toRedo) > 0 {
		fmt.Fprintf(w, "\n%s\n", redoCaveats)
	}
}
