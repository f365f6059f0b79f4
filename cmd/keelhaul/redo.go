package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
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
A dead letter needs none, unless a connector of 0.1.0 or earlier took it under a new id, with a mended body or after the upgrade.
Turns that have outlived the retention are gone, and are not counted here.`

// redoAtOnce is how many actors have a redo under way.
const redoAtOnce = 64

func redoCommand(conn *connection, term *terminal) *cobra.Command {
	var (
		flags       turnFlags
		except      string
		anyway      string
		yes, dryRun bool
	)
	cmd := &cobra.Command{
		Use:   "redo TYPE",
		Short: "Apply refused messages and refused mail again, each once",
		Long: `Redo finds the type's refused turns, shows what it would do, and asks. Deploy the fix first.
Each message gets a new turn, under an id made from its first, which keeps its answer.
So you can interrupt a redo and repeat it. One that is refused again leaves no turn.
One that would erase or end an actor that has had later turns fails, until it is listed in --anyway.
If it would do so by a timer or by mail, then that is parked: see "keelhaul parked".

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
			plan, err := planRedo(cmd.Context(), conn, api.TurnSearch{Type: args[0], TurnFilter: filter}, except, anyway)
			if err != nil {
				return err
			}
			if !dryRun && plan.count(toRedo) > 0 {
				if err := plan.needGuard(cmd.Context(), conn); err != nil {
					return err
				} else if err := plan.confirm(cmd.Context(), term, yes); err != nil {
					return err
				}
			}
			if !dryRun {
				err = plan.carryOut(cmd.Context(), conn)
			}
			return errors.Join(term.print(plan, plan.write), err)
		},
	}
	flags.addTo(cmd, false)
	cmd.Flags().StringVar(&except, "except", "", "a `file` of those to leave out, one a line: an id, or TYPE/KEY@POSITION")
	cmd.Flags().StringVar(&anyway, "anyway", "", "a like `file` of those that may erase, end or bring back their actors, or look like repeats")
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

	refusal    string     // its reason
	likenesses []likeness // if it is unlinked
}

func (t refusedTurn) place() string { return fmt.Sprintf("%s@%d", t.Actor, t.Position) }

// redoPlan has each actor's turns side by side, in order.
type redoPlan struct {
	Turns []refusedTurn `json:"turns"`
}

func planRedo(ctx context.Context, conn *connection, search api.TurnSearch, exceptFile, anywayFile string) (*redoPlan, error) {
	except, exceptErr := readTurnNames(exceptFile)
	anyway, anywayErr := readTurnNames(anywayFile)
	if err := errors.Join(exceptErr, anywayErr); err != nil {
		return nil, err
	}
	plan, done := &redoPlan{Turns: []refusedTurn{}}, map[api.Redo]bool{}
	search.Outcome, search.Redos = api.Refused, true
	err := searchTurns(ctx, conn, search, func(t *api.FoundTurn) error {
		actor := ident.Actor{Type: t.Type, Key: t.Key}.String()
		if t.RedoOf != 0 {
			done[api.Redo{Actor: actor, Position: t.RedoOf}] = true
			return nil
		}
		item := refusedTurn{
			Redo: api.Redo{Actor: actor, Position: t.Position, Token: t.Token},
			ID:   t.ID, From: t.From, Message: t.Message, Build: t.Build, State: toRedo, Reason: t.Reason, refusal: t.Reason,
		}
		if t.Unlinked {
			item.likenesses = likenessesOf(t)
		}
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
	exceptErr = plan.mark("--except", except, func(t *refusedTurn) { t.State = leftOut })
	anywayErr = plan.mark("--anyway", anyway, func(t *refusedTurn) { t.Anyway = true })
	for i := range plan.Turns {
		if t := &plan.Turns[i]; done[api.Redo{Actor: t.Actor, Position: t.Position}] {
			t.State = redoneBefore
		}
	}
	if err := errors.Join(exceptErr, anywayErr); err != nil {
		return nil, err
	}
	return plan, plan.holdRepeats(ctx, conn, search)
}

func readTurnNames(file string) (names []string, _ error) {
	if file == "" {
		return nil, nil
	}
	text, err := os.ReadFile(file)
	for line := range strings.Lines(string(api.TrimBOM(text))) {
		if name := strings.TrimSpace(line); name != "" {
			names = append(names, name)
		}
	}
	return names, err
}

// mark changes the turns that a flag's file names. Each line must name those of exactly one actor, since an id is one only for its actor.
func (p *redoPlan) mark(flag string, names []string, change func(*refusedTurn)) error {
	if len(names) == 0 {
		return nil
	}
	byName := map[string][]*refusedTurn{}
	for i := range p.Turns {
		t := &p.Turns[i]
		byName[t.ID] = append(byName[t.ID], t)
		byName[t.place()] = append(byName[t.place()], t)
	}
	for _, name := range names {
		turns := byName[name]
		if len(turns) == 0 { // as when it has the new ids, and not the refused ones
			return fmt.Errorf("%s has a line that no chosen turn has, %q; nothing was redone", flag, name)
		} else if first, last := turns[0], turns[len(turns)-1]; first.Actor != last.Actor {
			return fmt.Errorf("%s has the id %q, which several actors have refused, such as %q and %q; "+
				"name each turn that you mean in that form; nothing was redone", flag, name, first.place(), last.place())
		}
		for _, t := range turns {
			change(t)
		}
	}
	return nil
}

func (p *redoPlan) count(state string) (n int) {
	for _, t := range p.Turns {
		if t.State == state {
			n++
		}
	}
	return n
}

// needGuard does not leave its check to the node, which may be one that makes none.
func (p *redoPlan) needGuard(ctx context.Context, conn *connection) error {
	if !slices.ContainsFunc(p.Turns, func(t refusedTurn) bool { return t.State == toRedo && !t.Anyway }) {
		return nil
	}
	var cluster api.Cluster
	if err := conn.get(ctx, "/v1/cluster", &cluster); err != nil {
		return err
	} else if cluster.Version < api.GuardedRedoVersion {
		return fmt.Errorf("nothing was redone: %w", api.ErrUnguardedRedo)
	}
	return nil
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

// redoInOrder takes one actor's turns. Those that are too early are tried again, for as long as others are applied meanwhile.
// It gives the rest up after one whose handler has failed, so that a later run still has their order.
func redoInOrder(ctx context.Context, conn *connection, turns []refusedTurn) error {
	var pass []*refusedTurn
	for i := range turns {
		if turns[i].State == toRedo {
			pass = append(pass, &turns[i])
		}
	}
	for applied := true; applied; {
		var early []*refusedTurn
		applied = false
		for i, t := range pass {
			code, err := t.redo(ctx, conn)
			switch {
			case err != nil:
				return err
			case code == "":
				applied = true
			case code == api.CodeNotYet:
				early = append(early, t)
			case code == api.CodeHandlerFailed, code == api.CodeUnknownMessage:
				for _, later := range pass[i+1:] {
					later.State, later.Reason = redoFailed, "not tried, since an earlier one of its actor failed"
				}
				return nil
			}
		}
		pass = early
	}
	return nil
}

// finalForRedo are the failures that are the turn's own, and not the cluster's.
var finalForRedo = []api.Code{
	api.CodeNotFound, api.CodeConflict, api.CodeIDReused, api.CodeHandlerFailed, api.CodeUnknownMessage, api.CodeNotYet,
}

// redo sets the turn's state, and returns the code of the answer. That is empty if its message is applied.
func (t *refusedTurn) redo(ctx context.Context, conn *connection) (api.Code, error) {
	var answer api.Redone
	err := conn.insist(ctx, func(time.Time) error { return conn.call(ctx, http.MethodPost, "/v1/redo", t.Redo, &answer) })
	problem, _ := errors.AsType[*api.Error](err)
	switch {
	case err == nil && answer.Duplicate:
		t.State, t.Reason = redoneBefore, t.refusal
		return "", nil
	case err == nil:
		t.State, t.Reason = redone, t.refusal
		return "", nil
	case problem != nil && problem.Code == api.CodeRefused:
		t.State, t.Reason = refusedAgain, problem.Detail
	case problem != nil && slices.Contains(finalForRedo, problem.Code):
		t.State, t.Reason = redoFailed, problem.Detail
	default:
		return "", err
	}
	return problem.Code, nil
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
