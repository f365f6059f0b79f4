package pressure

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

const bank actor.Service[request, receipt] = "bank"

// request says what the bank is to do with it.
type request struct {
	Ticket  string // no other has it
	Takes   time.Duration
	Fate    fate
	OpensMs int64 // it is unreachable until then
	Bytes   int   // of junk in the receipt
}

type receipt struct {
	Ticket string
	Junk   []byte
}

type fate int

const (
	answered    fate = iota
	answerLost       // the bank acts, and the attempt fails
	unreachable      // the attempt fails, and is known not to have acted
	fates
)

// attempt is one that has entered the provider.
type attempt struct {
	node            string
	at              time.Time
	acted, answered bool
}

// services has the bank's books.
type services struct {
	mu       sync.Mutex
	attempts map[string][]attempt // by ticket
	tickets  sync.Map             // by key, of those that it has acted on
	keys     sync.Map             // by ticket
}

// Provider is the bank, as a node calls it. Once dead reports true, that node's calls reach nobody.
func (l *Load) Provider(node string, dead func() bool) actor.Provider {
	return bank.Provide(func(ctx context.Context, key string, q request) (receipt, error) {
		if dead() || ctx.Err() != nil {
			return receipt{}, actor.ErrNotSent
		}
		a := attempt{node: node, at: time.Now(), acted: q.Fate != unreachable && time.Now().UnixMilli() >= q.OpensMs}
		defer func() { l.note(q.Ticket, a) }()
		if !a.acted {
			return receipt{}, actor.ErrNotSent
		}
		first, _ := l.tickets.LoadOrStore(key, q.Ticket)
		firstKey, _ := l.keys.LoadOrStore(q.Ticket, key)
		l.check(callKeys, first == q.Ticket && firstKey == key, "%s came under the key %s. That was first used for %s, and the request first came under %s", q.Ticket, key, first, firstKey)
		if a.answered = wake.After(ctx, q.Takes) && ctx.Err() == nil && q.Fate == answered; !a.answered {
			return receipt{}, errors.New("the answer was lost")
		}
		return receipt{first.(string), junk(l.rand.Uint64(), q.Bytes)}, nil
	}, actor.Limits{})
}

func (s *services) note(ticket string, a attempt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.attempts == nil {
		s.attempts = map[string][]attempt{}
	}
	s.attempts[ticket] = append(s.attempts[ticket], a)
}

func (s *services) attemptsAt(ticket string) []attempt {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.attempts[ticket])
}

// ending is what a sequel was given.
type ending struct {
	Ticket, Reply, Error string
	Position             uint64
	GaveUp, MayHaveActed bool
	Unasked              bool // its actor was not waiting for it
}

func endingOf[S any](t *actor.Turn[S], open map[string]bool, ticket string, r receipt, err error) ending {
	e := ending{Ticket: ticket, Reply: r.Ticket, Position: t.Position(), Unasked: !open[ticket]}
	if u, ok := errors.AsType[*actor.Unanswered](err); ok {
		e.Error, e.GaveUp, e.MayHaveActed = err.Error(), errors.Is(err, actor.ErrGaveUp), u.MayHaveActed
	}
	delete(open, ticket)
	return e
}

// mostAttempts is the limit of any call that has one.
const mostAttempts = 2

func (l *Load) judgeEnding(e ending) {
	attempts := l.attemptsAt(e.Ticket)
	acted := slices.ContainsFunc(attempts, func(a attempt) bool { return a.acted })
	sound := acted && e.Reply == e.Ticket
	if e.Error != "" {
		sound = (e.MayHaveActed || !acted) && (!e.GaveUp || len(attempts) >= mostAttempts)
	}
	l.check(endings, sound && !e.Unasked, "a sequel got %+v, after the attempts %+v", e, attempts)
}

func with[V any](m map[string]V, key string, value V) map[string]V {
	if m == nil {
		m = map[string]V{}
	}
	m[key] = value
	return m
}
