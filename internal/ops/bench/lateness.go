package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/client"
)

const (
	sampledAccounts = 32     // with all their shipments
	sampledTurns    = 20_000 // of any one actor
)

// fee is a shipment's nth, as a charge names it.
type fee struct {
	Shipment string
	Number   int64
}

// sampleLateness reads the histories of some accounts and their shipments, after
// the load so as not to disturb it. It returns the time from a fee's turn to its
// charge's, and from a deadline to its timer's turn. Both are by the hosts' own
// clocks, in whole milliseconds, and end before that last turn is saved.
func (r *run) sampleLateness(ctx context.Context) (feeToCharge, timers *Histogram) {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	var mu sync.Mutex
	levied := map[fee]int64{}
	feeToCharge, timers = newHistogram(), newHistogram()
	measured := func(ms int64) bool { return r.meter.measures(time.UnixMilli(ms)) }

	accounts := r.first.random.Perm(len(r.ledger.accounts))
	accounts = accounts[:min(len(accounts), sampledAccounts)]
	var shipments []int
	for i := range r.ledger.shipments {
		if s := &r.ledger.shipments[i]; s.fees+s.deadlines > 0 && slices.Contains(accounts, r.ledger.accountOf(i)) {
			shipments = append(shipments, i)
		}
	}

	inParallel(len(shipments), func(i int) {
		next := fee{r.shipmentKey(shipments[i]), 1}
		turns := r.history(ctx, shipmentType, next.Shipment)
		mu.Lock()
		defer mu.Unlock()
		for _, turn := range turns {
			var deadline struct {
				DueMs int64 `json:"due_ms"`
			}
			if turn.Message == customsFee {
				levied[next] = turn.TimeMs
				next.Number++
			} else if turn.Timer != "" && json.Unmarshal(turn.Body, &deadline) == nil {
				if turn.TimeMs < deadline.DueMs {
					r.ledger.fail("timer %s of shipment %s fired %d ms early", turn.Timer, next.Shipment, deadline.DueMs-turn.TimeMs)
				} else if measured(deadline.DueMs) {
					timers.record(time.Duration(turn.TimeMs-deadline.DueMs) * time.Millisecond)
				}
			}
		}
	})
	inParallel(len(accounts), func(i int) {
		turns := r.history(ctx, accountType, r.accountKey(accounts[i]))
		mu.Lock()
		defer mu.Unlock()
		for _, turn := range turns {
			var charge fee
			if json.Unmarshal(turn.Body, &charge) == nil && measured(levied[charge]) {
				feeToCharge.record(time.Duration(turn.TimeMs-levied[charge]) * time.Millisecond)
			}
		}
	})
	return feeToCharge, timers
}

// timeCharges finds the charge of every acknowledged fee in its account's history.
func (r *run) timeCharges(ctx context.Context) {
	dues := make([]map[fee]time.Time, len(r.ledger.accounts))
	for i := range dues {
		dues[i] = map[fee]time.Time{}
	}
	for shipment, levies := range r.ledger.levies {
		slices.SortFunc(levies, func(a, b levy) int { return cmp.Compare(a.event, b.event) })
		for i, levy := range levies {
			dues[r.ledger.accountOf(shipment)][fee{r.shipmentKey(shipment), int64(i + 1)}] = levy.due
		}
	}
	inParallel(len(dues), func(i int) {
		if len(dues[i]) == 0 {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, r.Patience)
		defer cancel()
		for turn, err := range r.cluster.History(ctx, accountType, r.accountKey(i), 1) {
			var charge fee
			if err != nil || json.Unmarshal(turn.Body, &charge) != nil {
				break
			}
			if due, ok := dues[i][charge]; ok {
				r.meter.charge(due, time.UnixMilli(turn.TimeMs))
				delete(dues[i], charge)
			}
		}
		if len(dues[i]) > 0 {
			r.ledger.fail("the history of account %s shows no charge for %d acknowledged fees", r.accountKey(i), len(dues[i]))
		}
	})
}

// history returns an actor's first turns, or none if the first has expired.
func (r *run) history(ctx context.Context, actorType, key string) (turns []client.Turn) {
	for turn, err := range r.cluster.History(ctx, actorType, key, 1) {
		if err != nil {
			r.ledger.fail("the history of %s %s could not be read: %v", actorType, key, err)
			return nil
		}
		if int(turn.Position) != len(turns)+1 {
			if len(turns) > 0 {
				r.ledger.fail("the history of %s %s goes from position %d to %d", actorType, key, len(turns), turn.Position)
			}
			return nil
		}
		if turns = append(turns, turn); len(turns) == sampledTurns {
			break
		}
	}
	return turns
}
