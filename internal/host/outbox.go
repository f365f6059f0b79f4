package host

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// outbox is what the relay knows of one shard's mail. The relay's lock guards it.
//
// Every route that has undelivered mail is active, or else its slice is marked in its topic:
// in a backlog, or as deferred.
type outbox struct {
	session *journal.Session
	rounds  journal.Rounds // nil if its log has none
	trims   chan struct{}  // told when delivered is no longer empty

	checking sync.Mutex // guards ended, after which no check begins
	ended    bool
	checks   sync.WaitGroup

	open      bool               // the shard has no scan to wait for
	forgotten *journal.Forgotten // is set then, and needs no lock afterwards
	surveyed  bool               // the mail that earlier hosts left is marked too
	closed    bool
	routes    map[journal.Route]*route
	topics    map[journal.Topic]*topic
	delivered []journal.Delivered        // and not yet trimmed
	trimmings int                        // how often routes have been forgotten for that
	asleep    map[context.Context]*sleep // until that ends; see Receipt.Futile
}

func newOutbox(session *journal.Session) *outbox {
	rounds, _ := session.Log.(journal.Rounds)
	return &outbox{
		session: session, rounds: rounds, trims: make(chan struct{}, 1),
		routes: map[journal.Route]*route{}, topics: map[journal.Topic]*topic{}, asleep: map[context.Context]*sleep{},
	}
}

func (o *outbox) topic(name journal.Topic) *topic {
	t := o.topics[name]
	if t == nil {
		t = &topic{outbox: o, name: name, backlogs: map[holder]*backlog{}}
		o.topics[name] = t
	}
	return t
}

// checkAndSend delivers a route's mail once it has been checked against any that is forgotten. It never blocks.
func (o *outbox) checkAndSend(deliver func([]*Delivery), r journal.Route, d Delivery) {
	done := d.Done
	d.Done = func(receipt Receipt) {
		go func() {
			if o.forgotten.NoteDecided(r, d.Mail[:min(receipt.Saved, len(d.Mail))]) != nil {
				receipt = Receipt{}
			}
			done(receipt)
		}()
	}
	o.check(done, func() (err error) {
		if d.Mail, err = o.forgotten.Check(r, d.Mail); err == nil {
			deliver([]*Delivery{&d})
		}
		return err
	})
}

// check runs what reads the list and then begins a delivery, which fails if that does.
func (o *outbox) check(done func(Receipt), f func() error) {
	o.checking.Lock()
	defer o.checking.Unlock()
	if o.ended {
		go done(Receipt{})
		return
	}
	o.checks.Go(func() {
		if f() != nil {
			done(Receipt{})
		}
	})
}

// awaitChecks is for a session that has ended, whose disk may be closed next.
func (o *outbox) awaitChecks() {
	o.checking.Lock()
	o.ended = true
	o.checking.Unlock()
	o.checks.Wait()
}

// inquire is checkAndSend for an inquiry, which has looked at the mail from one number up to another.
func (o *outbox) inquire(deliver func([]*Delivery), r journal.Route, d *Delivery, first, end uint64) {
	inquiry := d.Inquiry
	if inquiry.Cleared = o.forgotten.Empty(); inquiry.Cleared {
		deliver([]*Delivery{d})
		return
	}
	o.check(d.Done, func() (err error) {
		if inquiry.Cleared, err = o.forgotten.Clears(r, inquiry.Oldest, first, end); err == nil {
			deliver([]*Delivery{d})
		}
		return err
	})
}

// sleep is the routes that wait for one shard to be back.
type sleep struct{ routes []*route }

// route is the mail from one sender to one receiver. It stays in memory while it is active,
// and then until its mail is trimmed, so that no scan of the disk delivers that again.
type route struct {
	journal.Route
	topic *topic
	// kind is that of its oldest mail, as far as is known, and chooses its mail sender and its credit.
	// A read puts it right.
	kind journal.Topic

	active     bool   // it is ready, under way, or waiting to be tried again
	backlogged bool   // it has come from a backlog, or become one
	idle       bool   // it counts towards credit.idle
	next       uint64 // mail before this number is delivered
	more       bool   // while it is active: the disk may have mail that no delivery under way has
	untrimmed  int    // runs
	failures   int
	holdUp     holdUp
}

// routeOverhead is what a route takes besides its names: itself, its place in a map, and a timer or a trim.
const routeOverhead = 384

func (rt *route) size() int { return routeOverhead + len(rt.From.Key) + len(rt.To.Key) }

func (rt *route) delivery(kind journal.Topic) Delivery {
	o := rt.topic.outbox
	return Delivery{
		Route:       journal.Route{From: rt.From, To: rt.To, Topic: kind},
		BackupEpoch: o.session.BackupEpoch(), Epoch: o.session.Epoch(), Series: o.forgotten.Series(rt.Route),
	}
}

// topic is one shard's mail of one [journal.Topic].
type topic struct {
	outbox   *outbox
	name     journal.Topic
	backlogs map[holder]*backlog
	// deferred has the routes that failed when there was no memory for them to wait in. It
	// becomes a backlog when the timer fires, or when a shard that mail waits for is back.
	deferred sliceSet
	timer    *time.Timer

	backlogged int       // active routes that are
	behind     time.Time // since when it has had those, or backlogs; zero if it has none
}

// marked reports whether a slice may have mail whose route is not active.
func (t *topic) marked(slice ident.Slice) bool {
	for _, b := range t.backlogs {
		if b.todo.has(slice) || b.scanning && b.slice == slice {
			return true
		}
	}
	return t.deferred.has(slice) || !t.outbox.surveyed
}

// noteProgress keeps behind up to date.
func (t *topic) noteProgress() {
	if len(t.backlogs)+t.backlogged == 0 {
		t.behind = time.Time{}
	} else if t.behind.IsZero() {
		t.behind = time.Now()
	}
}

// MailBacklogs lists the kinds of mail that are waiting on the disk, the longest first.
func (h *Host) MailBacklogs() []api.MailBacklog {
	backlogs := slices.DeleteFunc(h.kindsOfMail(), func(b api.MailBacklog) bool { return b.ForMs == 0 })
	slices.SortFunc(backlogs, func(a, b api.MailBacklog) int { return cmp.Compare(b.ForMs, a.ForMs) })
	return backlogs
}

// kindsOfMail lists all that the program can be sent, each with the age of its backlog or zero.
func (h *Host) kindsOfMail() (kinds []api.MailBacklog) {
	ages := h.relay.backlogAges(*h.shards.Load())
	for _, typ := range h.Types {
		for _, message := range append(slices.Collect(maps.Keys(typ.Handlers)), "") {
			for _, chained := range []bool{false, true} {
				age := ages[journal.TopicOf(typ.Name, message, chained)]
				kinds = append(kinds, api.MailBacklog{Type: typ.Name, Message: message, Chained: chained, ForMs: age.Milliseconds()})
			}
		}
	}
	return kinds
}

func (r *relay) backlogAges(shards []*shard) map[journal.Topic]time.Duration {
	ages := map[journal.Topic]time.Duration{}
	for _, sh := range shards {
		r.whileOpen(sh.outbox, func() {
			for name, t := range sh.outbox.topics {
				if !t.behind.IsZero() {
					ages[name] = max(ages[name], time.Since(t.behind))
				}
			}
		})
	}
	return ages
}
