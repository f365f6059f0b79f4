package journal

import (
	"errors"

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
// A forced recovery can set either end back. A sender that was recovered starts
// a new block of epochNumbers numbers, or its new mail would be taken for repeats. A
// receiver that was recovered accepts a gap before a sender's oldest mail, since what it has
// forgotten was trimmed from the outbox long ago. It does so more than once, since
// a delivery from before the recovery may come late, and end inside the gap.
const epochNumbers = 1 << 40

// MaxMails is the longest run of mail, which is delivered and trimmed as a whole.
const MaxMails = limits.RunOfMail

// Route is a sender and a receiver, and where in the outbox their mail is.
type Route struct {
	From, To ident.Actor
	Topic    Topic
}

// Sent is a piece of mail that a turn has sent.
type Sent struct {
	Route
	*pb.Mail
}

// send numbers the turn's messages and puts them in the outbox.
func (d *Draft) send(t *Turn) error {
	counts := map[ident.Actor]*pb.Count{}
	from, _ := ident.ParseActor(d.actor.address)
	causes := mailCauses(t)
	scopes, err := d.outgoingOf(t).mail()
	if err != nil {
		return err
	}
	for i, m := range t.Output.Sends {
		to := m.To.String()
		count := counts[m.To]
		if count == nil {
			count = new(pb.Count)
			if _, err := d.actor.lookup(kindSent, to, count); err != nil {
				return err
			} else if err := d.chooseTopic(count, to, TopicOf(m.To.Type, m.Message, t.Record.Id == "")); err != nil {
				return err
			}
			counts[m.To] = count
		}
		route := Route{From: from, To: m.To, Topic: Topic(count.Topic)}
		count.Last = max(count.Last, uint64(d.actor.s.desc.Epoch)*epochNumbers) + 1
		mail := &pb.Mail{Number: count.Last, Message: m.Message, Body: m.Body, Trace: t.Record.Trace, Exchange: m.Exchange, Ending: uint32(m.Ending), Cause: causes[i], Scope: scopes[i]}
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
		if a.s.unsavedWrite(a.key(kindSent, nil, []byte(to))) != nil {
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

// receive counts a piece of mail as consumed.
func (d *Draft) receive(p Piece, parked bool) error {
	from, number := p.From, p.Number
	var old pb.Count
	if _, err := d.actor.lookup(kindReceived, from, &old); err != nil {
		return err
	}
	content, err := d.leaveStubs(p)
	if err = errors.Join(err, d.tallyReceived(p)); err != nil {
		return err
	}
	recent, before := remembered(&old, number)
	count := &pb.Count{Last: number, Epoch: d.actor.s.desc.Epoch, Recent: lastDigests(recent, content), BeforeRecovery: before}
	count.Rewound = old.Rewound && number/epochNumbers == old.Last/epochNumbers
	if parked {
		// Hosts of earlier releases allow one gap after a recovery. This may have been parked before it, and must not use that up.
		count.Epoch = 0
		err = d.putParked(ParkedID(from, "", number), nil)
	}
	d.put(kindReceived, from, count)
	return err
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
	var count pb.Count
	if _, err := a.lookup(kindReceived, from, &count); err != nil {
		return Early, err
	}
	recovered := number%epochNumbers == 1 && number > 1 || a.s.desc.Epoch > 0 || count.Rewound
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
