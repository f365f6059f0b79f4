package vitals

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// withRates compares a node's handlers with how they were at the last look.
func withRates(now, last []api.Handler, window time.Duration) []api.Handler {
	before := map[string]api.HandlerCounts{}
	for _, h := range last {
		before[h.Name()] = h.Total
	}
	rate := func(n int64) float64 { return float64(n) / window.Seconds() }
	handlers := slices.Clone(now)
	for i := range handlers {
		h := &handlers[i]
		since := h.Total.Plus(before[h.Name()], -1)
		h.Turns, h.Refusals, h.Failures = rate(since.Turns()), rate(since.Refused), rate(since.Failed)
	}
	return handlers
}

func sumHandlers(answers map[string]*answer) (handlers []api.Handler) {
	sums := map[string]api.Handler{}
	for _, a := range answers {
		for _, h := range a.Handlers {
			sum := sums[h.Name()]
			sums[h.Name()] = api.Handler{
				Type: h.Type, Message: h.Message,
				Turns: sum.Turns + h.Turns, Refusals: sum.Refusals + h.Refusals, Failures: sum.Failures + h.Failures,
				Total: sum.Total.Plus(h.Total, 1), Deployed: sum.Deployed.Plus(h.Deployed, 1),
				Before:      sum.Before.Plus(h.Before, 1),
				RefusedMail: sum.RefusedMail + h.RefusedMail, LastRefusedMailMs: max(sum.LastRefusedMailMs, h.LastRefusedMailMs),
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(sums)) {
		h := sums[name]
		h.Turns, h.Refusals, h.Failures = round(h.Turns), round(h.Refusals), round(h.Failures)
		handlers = append(handlers, h)
	}
	return handlers
}

// failingMost is a sentence that names that handler, or empty.
func failingMost(handlers []api.Handler) string {
	if len(handlers) == 0 {
		return ""
	}
	worst := slices.MaxFunc(handlers, func(a, b api.Handler) int { return cmp.Compare(a.Failures, b.Failures) })
	if worst.Failures == 0 {
		return ""
	}
	return fmt.Sprintf("That of %s fails most; see `keelhaul top`. ", worst.Name())
}

// refusals finds refused mail, and the handlers that refuse more since a deploy.
func refusals(v *api.Vitals) (found []api.Finding) {
	for _, h := range v.Handlers {
		if h.RefusedMail > 0 {
			ago := (time.Duration(max(v.TimeMs-h.LastRefusedMailMs, 0)) * time.Millisecond).Round(time.Second)
			found = append(found, api.Finding{
				Check: "mail_refused", Severity: api.Warning,
				Problem: fmt.Sprintf("%s has refused %s from other actors, the last %v ago. Their senders are not told.",
					h.Name(), count(int(h.RefusedMail), "message"), ago),
				Advice: "`keelhaul parked list --refused` has the reasons. This finding ends an hour after the last refusal.",
			})
		}
		if refusesMore(h.Deployed, h.Before) {
			found = append(found, api.Finding{
				Check: "refusals_jumped", Severity: api.Warning,
				Problem: fmt.Sprintf("Since the last deploy, %s has refused %.1f%% of its messages, %d in all. Before, it was %.1f%%.",
					h.Name(), 100*refusedShare(h.Deployed), h.Deployed.Refused, 100*refusedShare(h.Before)),
				Advice: "A refusal is final, so if the release is wrong, go back or mend it now. " +
					"`keelhaul parked list --refused` has the reasons. This finding ends a day after the deploy.",
			})
		}
	}
	return found
}

func refusedShare(c api.HandlerCounts) float64 { return float64(c.Refused) / float64(c.Turns()) }

// refusesMore wants twice the share and a point more. A short past gets the benefit of the doubt: three refusals more.
func refusesMore(now, before api.HandlerCounts) bool {
	const fewest = 10
	before.Refused += 3
	return now.Refused >= fewest && refusedShare(now) > 2*refusedShare(before)+0.01
}
