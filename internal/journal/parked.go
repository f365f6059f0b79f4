package journal

import (
	"context"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A parked message is mail, a timer or a call that is not consumed, and tried only now and then.
// Its own row says so: the count of mail from its sender, or the timer. Every
// turn reads that row anyway, so actors with nothing parked pay nothing. A second
// row has a copy of the message, for operators and retries. The two are written
// together, and go together when the message has its turn or the timer is cancelled.

// ParkedID names a parked message within its actor. The source is a sender and
// the mail's number, or a timer and the position that set it.
func ParkedID(from, timer string, number uint64) string {
	return fmt.Sprintf("%016x", digest(appendText(appendText(nil, from), timer), be64(number)))
}

// Park sets a message aside, or brings the record of one up to date.
func Park(p *pb.Stuck) Aside {
	return func(d *Draft) error {
		from := p.Record.From
		d.put(kindParked, ParkedID(from, string(p.Timer), p.Number), p)
		if from != "" {
			var count pb.Count
			_, err := d.actor.lookup(kindReceived, from, &count)
			count.Parked = true
			d.put(kindReceived, from, &count)
			return err
		}
		timer, err := d.actor.Timer(string(p.Timer))
		if timer != nil {
			timer.Parked = true
			d.put(kindTimer, string(p.Timer), timer)
			k, order := AgendaOf(timer).place(timer.DueMs)
			d.write(k, order, p.Timer, nil, true)
		}
		return err
	}
}

// Parked is the parked message with that id, or nil.
func (a *Actor) Parked(id string) (*pb.Stuck, error) {
	p := new(pb.Stuck)
	if found, err := a.lookup(kindParked, id, p); !found || err != nil {
		return nil, err
	}
	return p, nil
}

// StillDue reports whether mail or a timer, named as for [ParkedID], has yet to be
// consumed, cancelled or parked by what is committed.
func (s *Session) StillDue(a ident.Actor, from, timer string, number uint64) (bool, error) {
	if from == "" {
		t, err := s.Timer(a, timer)
		return t != nil && t.SetAt == number && !t.Parked, err
	}
	var count pb.Count
	_, err := get(s.DB, ownerOf(a).key(kindReceived, nil, []byte(from)), &count)
	return number > count.Last && !count.Parked, s.checked(err)
}

// ReadParked is [Actor.Parked] for a reader: it sees only what is committed.
func (s *Session) ReadParked(ctx context.Context, a ident.Actor, id string) (*pb.Stuck, error) {
	p, found := new(pb.Stuck), false
	err := s.read(ctx, func() (err error) {
		found, err = get(s.DB, ownerOf(a).key(kindParked, nil, []byte(id)), p)
		return err
	})
	if !found || err != nil {
		return nil, err
	}
	return p, nil
}
