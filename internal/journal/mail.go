package journal

import (
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Mail from one actor to another is numbered without gaps. Each end keeps the
// last number for good, and the receiver takes only the next. So the relay may
// repeat itself as often as it likes, for as long as it likes.
//
// A forced recovery can set either end back. A sender that was recovered delivers its mail in a new
// series: it adds a multiple of seriesNumbers to each number, which puts that above all that have come. A
// receiver that was recovered accepts a gap before a sender's oldest mail, since what it has
// forgotten was trimmed from the outbox long ago. It does so more than once, since
// a delivery from before the recovery may come late, and end inside the gap.
const seriesNumbers = 1 << 40

// missing is how many pieces lie between two, whatever their series.
func missing(last, next uint64) uint64 {
	return max(next%seriesNumbers, last%seriesNumbers+1) - (last%seriesNumbers + 1)
}

// MaxMails is the longest run of mail, which is delivered and trimmed as a whole.
const MaxMails = limits.RunOfMail

// Route is a sender and a receiver, and where in the outbox their mail is.
type Route struct {
	From, To ident.Actor
	Topic    Topic
}

func (s *Outboxes) routeOf(pair *pb.Pair) (Route, error) {
	from, _ := ident.ParseActor(pair.From)
	to, _ := ident.ParseActor(pair.To)
	var count pb.Count
	_, err := s.get(ownerOf(from).key(kindSent, nil, []byte(pair.To)), &count)
	return Route{From: from, To: to, Topic: Topic(count.Topic)}, s.checked(err)
}

// KindOf is the topic that a piece of the route's mail has by itself. A pair that never pauses keeps filing its mail under its first.
func (r Route) KindOf(m *pb.Mail) Topic { return cmp.Or(Topic(m.Kind), r.Topic) }

// Sent is a piece of mail that a turn has sent.
type Sent struct {
	Route
	*pb.Mail
}

// send numbers the turn's messages and puts them in the outbox.
func (d *Draft) send(t *Turn) error {
	if len(t.Output.Sends) == 0 {
		return nil
	}
	counts := map[ident.Actor]*pb.Count{}
	from, _ := ident.ParseActor(d.actor.address)
	causes := mailCauses(t)
	scopes := d.outgoingOf(t).mail()
	for i, m := range t.Output.Sends {
		to, kind := m.To.String(), TopicOf(m.To.Type, m.Message, t.Record.Id == "")
		count := counts[m.To]
		if count == nil {
			count = new(pb.Count)
			if _, err := d.actor.lookup(kindSent, to, count); err != nil {
				return err
			} else if err := d.chooseTopic(count, to, kind); err != nil {
				return err
			}
			counts[m.To] = count
		}
		route := Route{From: from, To: m.To, Topic: Topic(count.Topic)}
		count.Last++
		mail := &pb.Mail{Number: count.Last, Message: m.Message, Body: m.Body, Trace: t.Record.Trace, Exchange: m.Exchange, Ending: uint32(m.Ending), Cause: causes[i], Scope: scopes[i], Summed: t.Summed}
		if kind != route.Topic {
			mail.Kind = uint32(kind)
		}
		t.Mail = append(t.Mail, Sent{route, mail})
		d.write(kindOutbox, route.Topic.order(), mailName(to, mail.Number), codec.Encode(mail), false)
	}
	for _, m := range t.Output.Sends { // not the map, whose order would differ from run to run
		if count := counts[m.To]; count != nil {
			d.put(kindSent, m.To.String(), count)
			delete(counts, m.To)
		}
	}
	return nil
}

// chooseTopic gives a route the topic of a turn's first mail on it, unless earlier mail may still be undelivered.
// Mail is trimmed in order, so it is enough to look for the last. That is on the disk once its count is.
func (d *Draft) chooseTopic(count *pb.Count, to string, topic Topic) error {
	a, old := d.actor, Topic(count.Topic)
	if old != 0 && old != topic {
		if _, unsaved := a.unsaved.find(kindSent, to); unsaved {
			return nil
		} else if waits, err := a.s.get(a.key(kindOutbox, old.order(), mailName(to, count.Last)), new(pb.Mail)); waits || err != nil {
			return a.s.checked(err)
		}
	}
	count.Topic = uint32(topic)
	return nil
}

// mailCauses has an entry for each of the turn's messages. The bodies only set the order, since they may hold the time.
func mailCauses(t *Turn) []app.Cause {
	sends := t.Output.Sends
	return t.Cause.Effects(len(sends), func(i int) []string {
		if sends[i].Ending != 0 {
			return nil // an answer's turn has the cause of its sequel
		}
		return []string{"mail", sends[i].To.String(), sends[i].Message}
	}, func(i int) []byte { return sends[i].Body })
}

// Piece is mail as its receiver has it.
type Piece struct {
	Number uint64
	Cause  app.Cause // nil in an answer, and in mail that cluster version 2 saved
	*pb.Record
	Scope *pb.Scope // nil in mail that an earlier cluster version saved without one
	News  bool      // it was parked in doubt, and an operator has retried it
}

// receive counts a piece of mail as consumed, by the turn at a position, or with 0 by none.
//
// The records of one sender's pieces form a chain that begins in the count, so a scan reads no others.
// Answers are left out of it: no sequel is resumed twice, whatever its answerer has forgotten.
func (d *Draft) receive(p Piece, at ident.Position, parked bool) (err error) {
	from, number := p.From, p.Number
	old, err := d.actor.received(from)
	if err != nil {
		return err
	}
	count := &pb.Count{Last: number, Position: old.Position, Unrecorded: old.Unrecorded + number - old.Last, Lost: old.Lost, Passed: slices.Clip(old.Passed)}
	if number > old.Last+1 && d.actor.s.desc.Epoch > 0 {
		count.Passed = append(count.Passed, &pb.Numbers{After: old.Last, Last: number - 1})
	} else {
		count.Lost += missing(old.Last, number)
	}
	count.Gap, count.BehindGap = d.actor.gapBefore(p, old)
	if at != 0 && p.Result == nil {
		p.Record.Number, p.Root, p.Way = number, p.Scope.GetRoot(), wayOf(p.Scope, p.Cause)
		p.Previous, p.Between = old.Position, count.Unrecorded-1
		count.Position, count.Unrecorded = uint64(at), 0
	} else if parked && p.Result == nil { // an erasure drops it, and a scan must find that it has come and cannot be traced
		count.Position, count.Unrecorded = 0, 0
	}
	if parked {
		err = d.putParked(ParkedID(from, "", number), nil)
	}
	d.put(kindReceived, from, count)
	return err
}

// received is the count of a sender's mail, which must not be changed. It is read once for a piece and its turn.
func (a *Actor) received(from string) (*pb.Count, error) {
	if known := a.absent; known != nil && known.count != nil && known.sender == from {
		return known.count, nil
	}
	count := new(pb.Count)
	if _, err := a.lookup(kindReceived, from, count); err != nil {
		return nil, err
	}
	known := a.absences()
	known.sender, known.count = from, count
	return count, nil
}

// holdBehind has a sender's later mail wait behind a piece that is parked, or with nil ends that.
func (d *Draft) holdBehind(from string, p *pb.Stuck) error {
	var count pb.Count
	_, err := d.actor.lookup(kindReceived, from, &count)
	count.Parked, count.ParkedNumber, count.Doubt = p != nil, p.GetNumber(), p.GetDoubt()
	count.Epoch = d.actor.s.desc.Epoch // see verdicts.go
	d.put(kindReceived, from, &count)
	return err
}

// Readmit drops the parked copy of a piece, so that its sender delivers it anew.
func Readmit(from string, number uint64) Aside {
	return func(d *Draft) error {
		return cmp.Or(d.putParked(ParkedID(from, "", number), nil), d.holdBehind(from, nil))
	}
}

// answer adds the answer to a question to its turn's mail. A refusal has one too.
func (t *Turn) answer() {
	asker, _ := ident.ParseActor(t.Record.From)
	answer := app.Send{To: asker, Exchange: t.Record.Exchange, Ending: app.Replied, Body: t.Output.Reply}
	if t.Record.Outcome != pb.Outcome_APPLIED {
		answer.Ending, answer.Body = app.Refused, []byte(t.Record.Reason)
	}
	t.Output.Sends = append(t.Output.Sends, answer)
}

// Standing is how a piece of mail stands with its receiver.
type Standing int

// The standings.
const (
	Next   Standing = iota // it may be applied now
	Repeat                 // it has been
	Early                  // mail before it has not
	Held                   // it is parked, or mail before it is
)

// Expects judges a sender's mail by its number. oldest says that the sender has
// no earlier mail for this actor.
func (a *Actor) Expects(from string, number uint64, oldest bool) (Standing, error) {
	count, err := a.received(from)
	if err != nil {
		return Early, err
	}
	recovered := number/seriesNumbers > count.Last/seriesNumbers || a.s.desc.Epoch > 0
	switch {
	case number <= count.Last:
		return Repeat, nil
	case count.Parked:
		return Held, nil
	case number == count.Last+1 || oldest && recovered:
		return Next, nil
	}
	return Early, nil
}
