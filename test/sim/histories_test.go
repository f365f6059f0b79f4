package sim

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A chronicle is what the clients and the operator of a run with forced recoveries have been told.
// Package checker takes it that no turn is lost, so these runs have a judge of their own.
type chronicle struct {
	mu       sync.Mutex
	payments []payment
	founded  map[string]founding // by the history's id
}

// A payment was sent once, and acknowledged by a node that was of one history throughout.
type payment struct {
	actor       ident.Actor
	id, history string
	token       ident.Token
	sent, acked time.Time
}

// A founding is a recovery that was carried out.
type founding struct {
	parent      string
	plan        api.Recovery
	asked, done time.Time
}

func (f founding) restarts(a ident.Actor) bool {
	return slices.ContainsFunc(f.plan.Shards, func(s api.ShardRecovery) bool { return s.Start <= a.Slice() && a.Slice() < s.End })
}

// judge is given the history that was chosen last, and how often each id is in it.
func (c *chronicle) judge(chosen string, applied map[string]int) error {
	var wrong []error
	for _, p := range c.payments {
		switch must, may := c.fate(p, chosen); {
		case applied[p.id] > 1:
			wrong = append(wrong, fmt.Errorf("%s was applied %d times", p.id, applied[p.id]))
		case must && applied[p.id] == 0:
			wrong = append(wrong, fmt.Errorf("%s, of history %s, is lost, and no plan named its shard", p.id, p.history))
		case !may && applied[p.id] > 0:
			wrong = append(wrong, fmt.Errorf("%s, of the rival %s, is in history %s", p.id, p.history, chosen))
		}
		wrong = append(wrong, c.checkToken(p))
	}
	return errors.Join(wrong...)
}

// fate says whether the chosen history must have a payment, and whether it may.
func (c *chronicle) fate(p payment, chosen string) (must, may bool) {
	must = true
	for history := chosen; history != p.history; {
		f, recovered := c.founded[history]
		if !recovered {
			return false, false
		}
		// What the parent took after the plan, on the side that was given up, is not the plan's to name.
		must = must && !f.restarts(p.actor) && (f.parent != p.history || p.acked.Before(f.asked))
		history = f.parent
	}
	return must, true
}

// checkToken holds a recovered history to all tokens that any history had given its actor before that recovery.
func (c *chronicle) checkToken(p payment) error {
	f, recovered := c.founded[p.history]
	for _, earlier := range c.payments {
		if recovered && p.sent.After(f.done) && earlier.actor == p.actor && earlier.acked.Before(f.asked) && earlier.token >= p.token {
			return fmt.Errorf("%s has the token %d, and %s had %d before the recovery", p.id, p.token, earlier.id, earlier.token)
		}
	}
	return nil
}

func TestTheChronicleFindsWhatIsWrong(t *testing.T) {
	at := func(seconds int64) time.Time { return time.Unix(seconds, 0) }
	everything := api.Recovery{Shards: []api.ShardRecovery{{End: ident.Slices}}}
	for name, c := range map[string]struct {
		history string
		second  int64
		token   ident.Token
		plan    api.Recovery
		applied int
		wrong   bool
	}{
		"kept":                      {"root", 5, 1, api.Recovery{}, 1, false},
		"lost, and not named":       {"root", 5, 1, api.Recovery{}, 0, true},
		"lost, and named":           {"root", 5, 1, everything, 0, false},
		"taken on a side given up":  {"root", 15, 1, api.Recovery{}, 0, false},
		"lost after the recovery":   {"chosen", 15, 9, everything, 0, true},
		"applied twice":             {"chosen", 15, 9, everything, 2, true},
		"of a rival, and left out":  {"rival", 15, 9, everything, 0, false},
		"of a rival, and mixed in":  {"rival", 15, 9, everything, 1, true},
		"with a token that is used": {"chosen", 15, 3, everything, 1, true},
	} {
		told := chronicle{
			founded: map[string]founding{"chosen": {"root", c.plan, at(10), at(11)}, "rival": {"root", c.plan, at(10), at(11)}},
			payments: []payment{
				{id: "first", history: "root", token: 3, sent: at(1), acked: at(1)},
				{id: "p", history: c.history, token: c.token, sent: at(c.second), acked: at(c.second)},
			},
		}
		if err := told.judge("chosen", map[string]int{"first": 1, "p": c.applied}); (err != nil) != c.wrong {
			t.Errorf("a payment that is %s: %v", name, err)
		}
	}
}
