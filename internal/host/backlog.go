package host

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/journal"
)

const (
	// scanPage is the fewest routes that a backlog reads at a time.
	scanPage = 16
	// backlogOverhead is the memory of a backlog besides its names and its set of slices.
	backlogOverhead = 512
)

// backlog is mail that stays on the disk until one holder has credit. It knows only which
// slices have some, and finds it by scanning those. It keeps its place while it waits, and
// goes round the slices in order, so every route has its turn in each lap.
//
// It waits only for its own holder and those that contain it. A route that lacks other
// credit, such as a slow receiver's, is left to the backlog of that holder, and passed over.
type backlog struct {
	topic  *topic
	level  level
	holder holder
	path   path // of the route that last had to wait
	sender journal.Route

	todo     sliceSet
	scanning bool
	slice    ident.Slice     // that it is in, or was in last
	rest     journal.Stretch // of that
}

func (b *backlog) size() int {
	slices := b.topic.outbox.session.Range()
	return backlogOverhead + 2*(len(b.sender.From.Key)+len(b.sender.To.Key)) + int(slices.End-slices.Start)/8
}

// waitsFor reports whether a lack of credit on that level stops the backlog.
func (b *backlog) waitsFor(full level) bool {
	return full == b.level || full < b.level && full <= byNode
}

// mark leaves a route's mail to the backlog of its holder on a level.
func (r *relay) mark(t *topic, key journal.Route, to ident.Node, l level) {
	if b := r.backlogOf(t, key, to, l); b != nil {
		b.todo.add(key.From.Slice())
	} else {
		r.putOff(t, key, true)
	}
}

// backlogOf returns nil if there is no memory for another. A topic's own needs none.
func (r *relay) backlogOf(t *topic, key journal.Route, to ident.Node, l level) *backlog {
	p := pathOf(key, key.Topic, to, true)
	b := t.backlogs[p[l]]
	if b != nil {
		b.path = p // the route's host may have changed
		return b
	} else if l != byTopic && !r.credit.mayAddBacklog(t.name) {
		return nil
	}
	b = &backlog{topic: t, level: l, holder: p[l], path: p, sender: key}
	s := r.senderOf(t.name)
	t.backlogs[b.holder], s.backlogs = b, append(s.backlogs, b)
	t.noteProgress()
	r.chargeBacklog(b, 1)
	wake.Up(s.wake)
	return b
}

// markSlice leaves all of a topic's mail in a slice to its backlog.
func (r *relay) markSlice(t *topic, slice ident.Slice) {
	r.backlogOf(t, journal.Route{Topic: t.name}, 0, byTopic).todo.add(slice)
}

func (r *relay) chargeBacklog(b *backlog, sign int) {
	if b.level != byTopic {
		r.credit.holdBacklog(b.topic.name, sign*b.size())
		r.credit.countBacklog(b.holder, sign)
	}
}

func (r *relay) dropBacklog(b *backlog) {
	delete(b.topic.backlogs, b.holder)
	s := r.senderOf(b.topic.name)
	at := slices.Index(s.backlogs, b)
	if s.backlogs = slices.Delete(s.backlogs, at, at+1); at < s.nextTurn {
		s.nextTurn--
	}
	b.topic.noteProgress()
	r.chargeBacklog(b, -1)
}

// nextBacklog takes the backlogs that have credit in turn.
func (s *mailSender) nextBacklog() *backlog {
	for i := range s.backlogs {
		at := (s.nextTurn + i) % len(s.backlogs)
		b := s.backlogs[at]
		if _, full := s.credit.room(&b.path); !b.waitsFor(full) {
			s.nextTurn = at + 1
			return b
		}
	}
	return nil
}

// scan gives a backlog its turn, which is one page of routes. It is called with the lock, and lets go of it to read.
func (s *mailSender) scan(b *backlog) {
	t, o := b.topic, b.topic.outbox
	if !b.scanning {
		if b.slice, b.scanning = b.todo.takeAfter(b.slice); !b.scanning {
			s.dropBacklog(b)
			return
		}
		if b.rest = journal.SliceOutbox(t.name, b.slice); b.level == bySender {
			b.rest = journal.SenderOutbox(b.sender)
		}
	}
	var page []journal.Waiting
	room, _ := s.credit.room(&b.path)
	limit, trimmings := min(max(room/jobOverhead, scanPage), batchMail), o.trimmings
	if !s.read(o, func() (err error) {
		page, err = o.session.Routes(b.rest, limit)
		return err
	}) {
		return
	}
	// A sender that fills a page gets a backlog of its own, or those after it would wait for all of its mail.
	if len(page) == limit && b.level <= byNode && page[0].From == page[limit-1].From {
		if own := s.backlogOf(t, page[0].Route, s.hostOf(page[0].To.Slice()), bySender); own != nil {
			own.todo.add(b.slice)
			b.rest = b.rest.PastSender(page[0].Route)
			return
		}
	}
	for _, w := range page {
		if o.trimmings != trimmings { // It may have been delivered since, by a route that is forgotten.
			w.Only = nil
		}
		if o.closed || !s.take(b, w) {
			b.rest = b.rest.From(w.Route)
			return
		}
	}
	if b.scanning = len(page) == limit; b.scanning {
		b.rest = b.rest.Past(page[limit-1].Route)
	}
}

// take sees to a route that a backlog has come upon. It reports false if the backlog must wait there for credit.
//
// Mail that is posted during the read may find no route, and mark the slice again. So a scan goes by the numbers on the disk, and not by what its route remembers.
func (s *mailSender) take(b *backlog, w journal.Waiting) bool {
	t := b.topic
	switch rt := t.outbox.routes[w.Route]; {
	case rt != nil && rt.active:
		rt.more = rt.more || w.Several || w.First > rt.next
		return true
	case rt != nil && !w.Several && w.First < rt.next: // it has yet to be trimmed
		return true
	case b.level == byReceiver && w.To.Hash() != b.holder.who: // it is in some other backlog
		return true
	}
	to := s.hostOf(w.To.Slice())
	p := pathOf(w.Route, t.name, to, true)
	switch room, full := s.credit.room(&p); {
	case room > 0:
		rt := s.activate(t, w.Route, t.name)
		if s.setBacklogged(rt, true); w.Only != nil && w.KindOf(w.Only) == t.name {
			rt.more = false
			s.prepare(rt, &p, w.Only)
		} else {
			s.pull(rt, &p, room)
		}
	case b.waitsFor(full) && p[b.level] == b.holder:
		b.path = p
		return false
	case full == byTopic:
		return false
	default:
		s.mark(t, w.Route, to, full)
	}
	return true
}
