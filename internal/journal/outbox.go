package journal

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Topic is a kind of mail; see [TopicOf]. A slice's outbox is sorted by topic first, so one
// topic's mail can be found without passing another's, however much of that there is.
//
// Order must hold between all mail of one route. So a route changes its topic only
// while it has no mail, and its mail is always in one place.
type Topic uint32

const topicLen = 4

// TopicOf is the topic of a message to a type of actor. Mail is chained if the turn that sent
// it was itself for mail or a timer. Only such mail can multiply by itself, so it is kept apart
// from what clients cause. Topics that collide only share their turns.
func TopicOf(receiverType, message string, chained bool) Topic {
	topic := Topic(crc32.ChecksumIEEE([]byte(receiverType+"/"+message)))<<2 | 2 // never zero
	if chained {
		topic |= 1
	}
	return topic
}

// Chained is as in [TopicOf].
func (t Topic) Chained() bool { return t&1 != 0 }

func (t Topic) order() []byte { return be32(uint32(t)) }

// Stretch is a part of the outboxes, within one slice and one topic.
type Stretch struct {
	topic Topic
	span  replication.Span
}

// SliceOutbox is all of a topic's mail from a slice.
func SliceOutbox(topic Topic, slice ident.Slice) Stretch {
	return Stretch{topic, prefixed(append(appendSlice(nil, kindOutbox, slice), topic.order()...))}
}

// SenderOutbox is all the mail that has a route's topic and sender.
func SenderOutbox(r Route) Stretch {
	return Stretch{r.Topic, prefixed(ownerOf(r.From).key(kindOutbox, r.Topic.order(), nil))}
}

// From is the rest of a stretch, beginning with a route.
func (s Stretch) From(r Route) Stretch {
	s.span.Start = outboxSpan(r, 0).Start
	return s
}

// Past is the rest of a stretch, after a route.
func (s Stretch) Past(r Route) Stretch {
	s.span.Start = outboxSpan(r, 0).End
	return s
}

// PastSender is the rest of a stretch, after all the routes of a route's sender.
func (s Stretch) PastSender(r Route) Stretch {
	s.span.Start = SenderOutbox(r).span.End
	return s
}

// prefixed spans the keys that begin with prefix.
func prefixed(prefix []byte) replication.Span {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff { // which no kind is
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return replication.Span{Start: prefix, End: end}
}

func outboxSpan(r Route, first uint64) replication.Span {
	o, order, to := ownerOf(r.From), r.Topic.order(), r.To.String()
	return replication.Span{
		Start: o.key(kindOutbox, order, mailName(to, first)),
		End:   o.key(kindOutbox, order, mailName(to, 1<<64-1)),
	}
}

// Outboxes reads the mail that waits in a shard, and trims what has been delivered.
type Outboxes struct{ access }

// Topics visits each topic of each slice that has mail. It seeks past the mail itself.
func (s *Outboxes) Topics(visit func(Topic, ident.Slice)) error {
	return s.checked(walk(s.DB, span(kindOutbox, s.desc.Range), func(it *disk.Iterator) error {
		return eachTopic(it, func(topic Topic, slice ident.Slice) error {
			visit(topic, slice)
			return nil
		})
	}))
}

// eachTopic lets visit move the iterator.
func eachTopic(it *disk.Iterator, visit func(Topic, ident.Slice) error) error {
	for ok := it.First(); ok; {
		if len(it.Key()) < sliceKeyLen+topicLen {
			return malformed(it.Key())
		}
		topic, slice := Topic(binary.BigEndian.Uint32(it.Key()[sliceKeyLen:])), sliceOf(it.Key())
		if err := visit(topic, slice); err != nil {
			return err
		}
		ok = it.SeekGE(SliceOutbox(topic, slice).span.End)
	}
	return nil
}

// Waiting is a route that has mail in the outbox.
type Waiting struct {
	Route
	First   uint64 // the number of its oldest piece
	Several bool
	Only    *pb.Mail // that piece, if it is small and there is no other
}

// smallMail costs less to read in passing than to come back for.
const smallMail = 1 << 10

// Routes lists the first routes that have mail in a stretch.
func (s *Outboxes) Routes(in Stretch, limit int) (routes []Waiting, err error) {
	if bytes.Compare(in.span.Start, in.span.End) >= 0 {
		return nil, s.checked(nil)
	}
	err = s.walk(in.span, func(it *disk.Iterator) error {
		var prefix []byte // of the route's keys
		for ok := it.First(); ok && len(routes) < limit; {
			from, name, okFrom := cutActor(it.Key()[min(sliceKeyLen+topicLen, len(it.Key())):])
			to, number, okTo := cutActor(name)
			if !okFrom || !okTo || len(number) != 8 {
				return malformed(it.Key())
			}
			w := Waiting{Route: Route{from, to, in.topic}, First: binary.BigEndian.Uint64(number)}
			value, err := it.Value()
			if err == nil && len(value) <= smallMail {
				w.Only, err = s.mailAt(it, from)
			}
			if err != nil {
				return err
			}
			prefix = append(prefix[:0], it.Key()[:len(it.Key())-8]...)
			if ok = it.Next(); ok && bytes.HasPrefix(it.Key(), prefix) {
				w.Several, w.Only, ok = true, nil, it.SeekGE(outboxSpan(w.Route, 0).End)
			}
			routes = append(routes, w)
		}
		return nil
	})
	return routes, s.checked(err)
}

// mailAt reads the iterator's row of a sender's outbox.
func (s *Outboxes) mailAt(it *disk.Iterator, from ident.Actor) (*pb.Mail, error) {
	m := new(pb.Mail)
	if err := current(it, m); err != nil {
		return nil, err
	} else if m.Number != binary.BigEndian.Uint64(it.Key()[len(it.Key())-8:]) {
		return nil, malformed(it.Key())
	}
	return m, s.join(from.Slice(), m)
}

// Outbox reads a route's next run of committed mail, from a number on, and reports whether
// there is more. The run ends once it has that many pieces, or bytes in their bodies.
func (s *Outboxes) Outbox(r Route, first uint64, pieces, bytes int) (run []*pb.Mail, more bool, err error) {
	pieces, bytes = min(pieces, MaxMails), min(bytes, limits.MailFull)
	err = s.walk(outboxSpan(r, first), func(it *disk.Iterator) error {
		for more = it.First(); more; more = it.Next() {
			number := binary.BigEndian.Uint64(it.Key()[len(it.Key())-8:])
			if len(run) > 0 && (len(run) >= pieces || bytes <= 0 || number != run[len(run)-1].Number+1) {
				break
			}
			m, err := s.mailAt(it, r.From)
			if err != nil {
				return err
			}
			run, bytes = append(run, m), bytes-len(m.Body)
		}
		return nil
	})
	return run, more, s.checked(err)
}

// Delivered is a run of mail that its receiver has saved.
type Delivered struct {
	Route
	First uint64
	Count int
}

// Trim deletes delivered mail, and returns when that is committed or the session has ended.
// If it is lost, the mail is only repeated.
func (s *Outboxes) Trim(runs []Delivered) {
	done := make(chan *pb.Meta, 1)
	for len(runs) > 0 {
		s.enqueue(func(b *batch) (size int) {
			for ; len(runs) > 0 && b.bytes+size < limits.EntryFull; runs = runs[1:] {
				r := runs[0]
				trim := &pb.Trim{From: r.From.String(), To: r.To.String(), Topic: uint32(r.Topic), First: r.First, Count: uint32(r.Count)}
				b.entry.Trims, size = append(b.entry.Trims, trim), size+sizeInEntry(trim.SizeVT())
			}
			if len(runs) == 0 {
				b.awaited = append(b.awaited, done)
			}
			return size
		})
		if len(runs) == 0 {
			s.await(context.Background(), done)
		}
	}
}
