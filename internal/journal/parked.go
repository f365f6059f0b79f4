package journal

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A parked message is mail, a timer or a call that is not consumed, and tried only now and then.
// Its own row says so: the count of mail from its sender, or the timer. Every
// turn reads that row anyway, so actors with nothing parked pay nothing. A second
// row has a copy of the message, for operators and retries. The two are written
// together, and go together when the message has its turn or the timer is cancelled.

// ParkedID names a parked message within its actor. The source is a sender and
// the mail's number, or a timer and the position that set it.
func ParkedID(from, timer string, number uint64) string {
	d := digest(appendText(appendText(nil, from), timer), be64(number))
	return fmt.Sprintf("%016x%016x", d[0], d[1])
}

// IDOf is the [ParkedID] of a parked message.
func IDOf(p *pb.Stuck) string { return ParkedID(p.Record.GetFrom(), string(p.Timer), p.Number) }

// oldIDLen is how much of its id named a parked message's row, up to cluster version 2.
const oldIDLen = 16

// findParked finds the row of a parked message under either name. It returns nil if there is none.
func findParked(id string, read func(name string, into *pb.Stuck) (found bool, err error)) (_ *pb.Stuck, name string, _ error) {
	for _, name := range []string{id, id[:min(len(id), oldIDLen)]} {
		p := new(pb.Stuck)
		if found, err := read(name, p); err != nil {
			return nil, "", err
		} else if found && (name == id || IDOf(p) == id) {
			return p, name, nil
		}
	}
	return nil, "", nil
}

func (a *Actor) readParked(name string, into *pb.Stuck) (bool, error) {
	return a.lookup(kindParked, name, into)
}

// putParked replaces a parked message's row under the name that it has, or with nil deletes it.
func (d *Draft) putParked(id string, p codec.Sized) error {
	_, name, err := findParked(id, d.actor.readParked)
	d.put(kindParked, cmp.Or(name, id), p)
	return err
}

// Park sets a message aside, or brings the record of one up to date.
func Park(p *pb.Stuck) Aside {
	return func(d *Draft) error {
		from := p.Record.From
		if err := d.putParked(IDOf(p), p); err != nil {
			return err
		}
		if from != "" {
			return d.holdBehind(from, p)
		}
		return d.parkTimer(p)
	}
}

// Parked is the parked message with that id, or nil.
func (a *Actor) Parked(id string) (*pb.Stuck, error) {
	p, _, err := findParked(id, a.readParked)
	return p, err
}

// ParkedOf reads a page of an actor's committed parked messages, without their data, and with only the first byte of a crash's report. It begins at the row
// with that name, and returns the name at which the next page does, or "" if there is none.
func (s *Reader) ParkedOf(a ident.Actor, from string, limit int) (page []*pb.Stuck, next string, err error) {
	own := ownerOf(a).all(kindParked)
	readPage := func(it *disk.Iterator) error {
		for ok := it.SeekGE(slices.Concat(own.Start, []byte(from))); ok; ok = it.Next() {
			if len(page) == limit {
				next = string(it.Key()[len(own.Start):])
				break
			}
			p := new(pb.Stuck)
			if err := current(it, p); err != nil {
				return err
			} else if p.Record == nil {
				return malformed(it.Key())
			}
			if p.Record.Body, p.Crash = nil, strings.Clone(p.Crash[:min(len(p.Crash), 1)]); p.Record.Result != nil {
				p.Record.Result.Data = nil
			}
			page = append(page, p)
		}
		return nil
	}
	err = s.bounded(func() error { return walk(s.DB, own, readPage) })
	return page, next, s.checked(err)
}

// StillDue reports whether mail or a timer, named as for [ParkedID], has yet to be
// consumed, cancelled or parked by what is committed.
func (s *Reader) StillDue(a ident.Actor, from, timer string, number uint64) (bool, error) {
	if from == "" {
		t, err := s.Timer(a, timer)
		return t != nil && t.SetAt == number && !t.Parked, err
	}
	var count pb.Count
	_, err := get(s.DB, ownerOf(a).key(kindReceived, nil, []byte(from)), &count)
	return number > count.Last && !count.Parked, s.checked(err)
}

// ReadParked is [Actor.Parked] for a reader: it sees only what is committed.
func (s *Browser) ReadParked(ctx context.Context, a ident.Actor, id string) (*pb.Stuck, error) {
	var p *pb.Stuck
	err := s.read(ctx, func() (err error) {
		p, _, err = findParked(id, func(name string, into *pb.Stuck) (bool, error) {
			return get(s.DB, ownerOf(a).key(kindParked, nil, []byte(name)), into)
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	return p, nil
}
