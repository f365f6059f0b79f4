package journal

import (
	"bytes"
	"context"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// List is one of the two lists of messages that an operator should know of.
type List byte

// The lists.
const (
	ParkedList  = List(kindParked)
	RefusedList = List(kindRefused)
)

// Listed is an item of a [List], without its body.
type Listed struct {
	Actor ident.Actor
	*pb.Stuck
}

// ReadList is [Browser.Scan] for a reader, who must not be shown an old list.
func (s *Browser) ReadList(ctx context.Context, l List, from Cursor, limit int) (page []Listed, next Cursor, err error) {
	if err := s.read(ctx, func() error { return nil }); err != nil {
		return nil, nil, err
	}
	return s.Scan(l, from, limit)
}

// Scan reads a page of the shard's part of a list, and says where the next begins.
func (s *Browser) Scan(l List, from Cursor, limit int) (page []Listed, next Cursor, err error) {
	next = CursorAt(s.desc.Range.End)
	actorAt := sliceKeyLen
	if l == RefusedList {
		actorAt += 4 // the era
	}
	read := func(it *disk.Iterator, pending *erasures) error {
		for ok := it.SeekGE(append([]byte{byte(l)}, from...)); ok; ok = it.Next() {
			if len(page) == limit {
				next = bytes.Clone(it.Key()[1:])
				break
			}
			actor, _, whole := cutActor(it.Key()[min(actorAt, len(it.Key())):])
			item := Listed{actor, new(pb.Stuck)}
			if err := current(it, item.Stuck); err != nil {
				return err
			} else if !whole || item.Record == nil {
				return malformed(it.Key())
			} else if pending != nil {
				if erased, err := pending.cover(actor, item.Number); err != nil {
					return err
				} else if erased {
					continue
				}
			}
			item.Record.Body, item.Record.Result, item.Crash = nil, nil, ""
			page = append(page, item)
		}
		return nil
	}
	if rows := span(kind(l), s.desc.Range); l == RefusedList {
		err = s.walkErased(rows, read)
	} else {
		err = walk(s.DB, rows, func(it *disk.Iterator) error { return read(it, nil) })
	}
	return page, next, s.checked(err)
}

// noteRefusal lists a refusal that its sender may never hear of, for as long as history has it.
func (d *Draft) noteRefusal(t *Turn) {
	r := t.Record
	brief := &pb.Stuck{Number: uint64(t.Position), Record: &pb.Record{
		Node: r.Node, TimeMs: r.TimeMs, Message: r.Message, Reason: r.Reason,
		From: r.From, Timer: r.Timer, Service: r.Service, Exchange: r.Exchange,
	}}
	d.write(kindRefused, be32(d.actor.s.nextEra()), be64(uint64(t.Position)), codec.Encode(brief), false)
}
