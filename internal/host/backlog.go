package host

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
)

const (
	// scanPage is how many routes a backlog reads at a time, and may start before the next has its turn.
	scanPage = 16
	// backlogSize is the memory of a backlog, with its page and its set of slices.
	backlogSize = 8 << 10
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
	page     []journal.Route // what comes next
	rest     journal.Stretch // and after that
	last     bool            // there is nothing after the page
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
	p := pathOf(key, to, true)
	b := t.backlogs[p[l]]
	if b != nil {
		b.path = p // the route's host may have changed
		return b
	} else if l != byTopic && !r.credit.mayAddBacklog(t.name) {
		return nil
	}
	b = &backlog{topic: t, level: l, holder: p[l], path: p, sender: key}
	t.backlogs[b.holder], r.backlogs = b, append(r.backlogs, b)
	t.noteProgress()
	r.chargeBacklog(b, 1)
	r.signal()
	return b
}

// markSlice leaves all of a topic's mail in a slice to its backlog.
func (r *relay) markSlice(t *topic, slice ident.Slice) {
	r.backlogOf(t, journal.Route{Topic: t.name}, 0, byTopic).todo.add(slice)
}

func (r *relay) chargeBacklog(b *backlog, sign int) {
	if b.level != byTopic {
		r.credit.holdBacklog(b.topic.name, sign*backlogSize)
	}
}

func (r *relay) dropBacklog(b *backlog) {
	delete(b.topic.backlogs, b.holder)
	r.backlogs = slices.DeleteFunc(r.backlogs, func(other *backlog) bool { return other == b })
	b.topic.noteProgress()
	r.chargeBacklog(b, -1)
}

// nextBacklog takes the backlogs that have credit in turn.
func (r *relay) nextBacklog() *backlog {
	for i, b := range r.backlogs {
		if _, full := r.credit.room(&b.path); !b.waitsFor(full) {
			r.backlogs = append(slices.Delete(r.backlogs, i, i+1), b)
			return b
		}
	}
	return nil
}

// scan gives a backlog its turn. Like all that follows, it is called with the lock, and lets go of it to wait.
func (r *relay) scan(b *backlog) {
	t := b.topic
	if len(b.page) == 0 && !r.turnPage(b) {
		return
	}
	for ; len(b.page) > 0 && !t.outbox.closed; b.page = b.page[1:] {
		key := b.page[0]
		if rt := t.outbox.routes[key]; rt != nil && (rt.active || !rt.more) {
			continue
		} else if b.level == byReceiver && key.To.Hash() != b.holder.who { // it is in some other backlog
			continue
		}
		to := r.hostOf(key.To.Slice())
		p := pathOf(key, to, true)
		switch room, full := r.credit.room(&p); {
		case room > 0:
			rt := r.activate(t, key)
			r.setBacklogged(rt, true)
			r.pull(rt, &p, room)
		case b.waitsFor(full) && p[b.level] == b.holder:
			b.path = p
			return
		case full == byTopic:
			return
		default:
			r.mark(t, key, to, full)
		}
	}
	b.scanning = !b.last
}

// turnPage reads a backlog's next routes. It reports false if it has ended instead.
func (r *relay) turnPage(b *backlog) bool {
	t := b.topic
	if !b.scanning {
		if b.slice, b.scanning = b.todo.takeAfter(b.slice); !b.scanning {
			r.dropBacklog(b)
			return false
		}
		if b.rest = journal.SliceOutbox(t.name, b.slice); b.level == bySender {
			b.rest = journal.SenderOutbox(b.sender)
		}
	}
	var page []journal.Route
	if !r.read(t.outbox, func() (err error) {
		page, err = t.outbox.session.Routes(b.rest, scanPage)
		return err
	}) {
		return false
	}
	if b.page, b.last = page, len(page) < scanPage; b.last {
		return true
	}
	end := page[scanPage-1]
	b.rest = b.rest.Past(end)
	// A sender that fills a page gets a backlog of its own, or those after it would wait for all of its mail.
	if b.level <= byNode && page[0].From == end.From {
		if own := r.backlogOf(t, end, r.hostOf(end.To.Slice()), bySender); own != nil {
			own.todo.add(b.slice)
			b.page, b.rest = nil, b.rest.PastSender(end)
		}
	}
	return true
}
