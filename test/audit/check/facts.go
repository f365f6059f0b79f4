package check

import (
	"cmp"
	"slices"
	"sort"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// facts is a record, indexed.
type facts struct {
	// of has the events that the promises cover. They are those that were recorded,
	// less what a restore or a recovery was allowed to lose.
	of       map[record.Kind][]*record.Event
	recorded []*record.Event
	setup    record.Setup
	recovery *record.Event   // if there was one
	listed   map[string]bool // the actors that it was for

	journals map[string][]*step
	attempts map[message][]*record.Event
	turnOf   map[message]*step
	debits   map[string]*record.Event // by key: the request that the provider decided, or else its last
	sights   map[string][]sight
}

// message names a client's message.
type message struct{ actor, id string }

// sight says that by some time a client had been shown an actor's turns up to a position.
type sight struct {
	at       record.Time
	position int64
}

func byKind(events []*record.Event) map[record.Kind][]*record.Event {
	of := map[record.Kind][]*record.Event{}
	for _, e := range events {
		of[e.Kind] = append(of[e.Kind], e)
	}
	return of
}

func study(events []*record.Event) *facts {
	f := &facts{
		of:       byKind(lessRecovered(lessRestored(events))),
		recorded: events,
		journals: map[string][]*step{},
		attempts: map[message][]*record.Event{},
		turnOf:   map[message]*step{},
		debits:   map[string]*record.Event{},
		sights:   map[string][]sight{},
	}
	f.recovery, f.listed = recovered(events)
	for _, e := range f.of[record.Begin] {
		f.setup = *e.Setup
	}
	for _, e := range f.of[record.Send] {
		m := message{e.Actor, e.ID}
		f.attempts[m] = append(f.attempts[m], e)
	}
	for _, e := range f.of[record.Debit] {
		if known := f.debits[e.ID]; known == nil || known.Status == record.NoAnswer {
			f.debits[e.ID] = e
		}
	}
	for _, e := range f.of[record.Journal] {
		f.journals[e.Actor] = f.replay(e.Actor, e.Turns)
		for _, s := range f.journals[e.Actor] {
			if s.ID != "" {
				f.turnOf[message{e.Actor, s.ID}] = s
			}
		}
	}
	for _, e := range f.requests() {
		if e.Settled() {
			f.sights[e.Actor] = append(f.sights[e.Actor], sight{e.End, shown(e)})
		}
	}
	for _, sights := range f.sights {
		slices.SortFunc(sights, func(a, b sight) int { return cmp.Compare(a.at, b.at) })
		for i := 1; i < len(sights); i++ {
			sights[i].position = max(sights[i].position, sights[i-1].position)
		}
	}
	return f
}

// requests are all that clients asked of single actors.
func (f *facts) requests() []*record.Event {
	return slices.Concat(f.of[record.Send], f.of[record.Read], f.of[record.Page], f.of[record.Shelf])
}

// shown is the last position that an answer shows.
func shown(e *record.Event) int64 {
	if e.Kind == record.Page {
		return e.Position - 1 + int64(len(e.Turns))
	}
	return e.Position
}

// known is the highest position of an actor that any client had been shown before a time.
func (f *facts) known(actor string, at record.Time) int64 {
	sights := f.sights[actor]
	if i := sort.Search(len(sights), func(i int) bool { return sights[i].at >= at }); i > 0 {
		return sights[i-1].position
	}
	return 0
}

// steps yields every turn, each actor's in order.
func (f *facts) steps(yield func(*step) bool) {
	for _, e := range f.of[record.Journal] {
		for _, s := range f.journals[e.Actor] {
			if !yield(s) {
				return
			}
		}
	}
}

// firstSent is when a client's message first left.
func (f *facts) firstSent(m message) record.Time {
	return slices.MinFunc(f.attempts[m], func(a, b *record.Event) int { return cmp.Compare(a.Start, b.Start) }).Start
}

// unanswered is a send whose answer no longer binds the cluster.
func unanswered(e *record.Event) *record.Event {
	send := *e
	send.Answer, send.End = record.Answer{}, e.Start
	return &send
}
