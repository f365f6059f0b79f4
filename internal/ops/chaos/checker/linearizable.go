package checker

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/anishathalye/porcupine"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// window is how many operations Porcupine gets at once. Its memory grows with
// the square of a history's length, and a busy actor has millions.
const window = 512

// checkLinearizable asks whether each actor behaved as one copy, on which every
// request took effect at one instant between its call and its return.
//
// Porcupine searches each window of operations for such instants. A violation
// that spans windows is a read, or a turn, placed behind something that had
// been answered before it was asked for; a linear sweep finds those.
func checkLinearizable(x *index, v *Verdict) {
	for _, a := range x.actors {
		v.Checked += len(a.reads)
		checkDenials(a, v)
		ops := a.operations()
		before := v.Violations
		for op, newer := range a.overtaken(ops) {
			v.violate(a.name, "%s showed position %d for a request of %v, though %s had shown %d at %v",
				op.Node, op.Position, op.Call, newer.Node, newer.Position, newer.Return)
		}
		if v.Violations > before {
			continue // the sweep's evidence is the easier to read
		}
		var from ident.Position
		for chunk := range slices.Chunk(ops, window) {
			to := chunk[len(chunk)-1].Position
			if !a.linearizable(from, chunk) {
				v.violate(a.name, "no order of the requests that touch positions %d to %d explains their answers", from, to)
			}
			from = to
		}
	}
}

// operation is a read, or all the attempts that may have caused one turn.
type operation struct {
	Exchange
	read *Read // nil for a turn
}

// operations lists the actor's operations by position, a turn before its reads.
func (a *actor) operations() []operation {
	var ops []operation
	for _, m := range a.messages {
		for _, t := range m.turns {
			op := operation{Exchange: Exchange{Node: t.Node, Position: t.Position, Call: never, Return: never}}
			for _, s := range m.attempts {
				if s.mayHaveCaused(t) {
					op.Call = min(op.Call, s.Call)
				}
				if s.mayHaveCaused(t) && s.Served() {
					op.Return = min(op.Return, s.Return)
				}
			}
			ops = append(ops, op)
		}
	}
	for _, r := range a.reads {
		ops = append(ops, operation{r.Exchange, r})
	}
	slices.SortStableFunc(ops, func(p, q operation) int { return cmp.Compare(p.Position, q.Position) })
	return ops
}

// overtaken yields each operation that comes too early in the journal, with an
// answer that proves it: one that showed a later moment before the operation began.
func (a *actor) overtaken(ops []operation) iter.Seq2[operation, *Exchange] {
	return func(yield func(operation, *Exchange) bool) {
		for _, op := range ops {
			n := sort.Search(len(a.served), func(i int) bool { return a.served[i].Return >= op.Call })
			if n == 0 || op.Call == never { // a turn that nobody caused is another check's finding
				continue
			}
			shown := a.furthest[n-1]
			early := shown.Position > op.Position || shown.Position == op.Position && op.read == nil
			if early && !yield(op, shown) {
				return
			}
		}
	}
}

// progress is the model's state.
type progress struct {
	at   ident.Position // stands for the Parcelwise state that the journal has there
	done int            // operations
}

// linearizable runs Porcupine on one window.
//
// Positions never fall, so an order that leaves an operation behind is doomed. The
// model says so at once. Porcupine would find out only at that operation's return, and
// would first try every subset of the reads that were waiting beside it.
func (a *actor) linearizable(from ident.Position, ops []operation) bool {
	history := make([]porcupine.Operation, len(ops))
	for i, op := range ops {
		history[i] = porcupine.Operation{Input: &ops[i], Call: int64(op.Call), Return: int64(op.Return)}
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return progress{at: from} },
		Step: func(state, input, _ any) (bool, any) {
			at, done, op := state.(progress).at, state.(progress).done, input.(*operation)
			if ops[done].Position < op.Position {
				return false, state
			}
			// No client asks for a timer's or a charge's turn, so those may happen at any time.
			for at < op.Position && a.turn(at+1) != nil && a.turn(at+1).ID == "" {
				at++
			}
			if op.read == nil {
				return op.Position == at+1, progress{op.Position, done + 1}
			}
			return op.Position == at && a.bearsOutRead(op.read), progress{at, done + 1}
		},
	}, history)
}
