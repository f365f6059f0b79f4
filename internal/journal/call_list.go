package journal

import (
	"bytes"
	"context"
	"encoding/binary"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// ListedCall is a pending call, under the name of its timer.
type ListedCall struct {
	Actor ident.Actor
	Name  string
	*pb.Timer
}

// A page of calls ends after so many rows of the agendas, or bytes of requests.
const callsPage, callsPageBytes = 256, 256 << 10

// Calls reads a page of the shard's pending calls, or of those that are failing, and says where the next begins.
// It goes by the agendas, in which a call only ever moves on. So none is missed, but one may be listed again.
func (s *Agendas) Calls(ctx context.Context, failing bool, from Cursor) (page []ListedCall, next Cursor, err error) {
	if err := s.read(ctx, func() error { return nil }); err != nil {
		return nil, nil, err
	}
	var rows []agendaRow
	next = CursorAt(s.desc.Range.End)
	err = s.walkCalls(failing, from, func(row agendaRow) bool {
		if len(rows) == callsPage {
			next = row.at
			return false
		}
		rows = append(rows, row)
		return true
	})
	if err != nil {
		return nil, nil, err
	}
	size := 0
	for _, row := range rows {
		if size >= callsPageBytes {
			return page, row.at, nil
		}
		call, err := s.Timer(row.Actor, row.Name)
		if err != nil {
			return nil, nil, err
		} else if IsCall(call) && (failing || firstAgenda(call) == row.agenda) {
			call.Body = nil
			page, size = append(page, ListedCall{row.Actor, row.Name, call}), size+len(call.Request)
		}
	}
	return page, next, nil
}

func firstAgenda(call *pb.Timer) (first Agenda) {
	if listings := ListingsOf(call); len(listings) > 0 {
		first = listings[0].Agenda
	}
	return first
}

// FailingCalls counts the shard's failing calls up to a limit, and returns the one of those that has failed for longest.
// Its Timer is nil if there is none, or it has just ended.
func (s *Agendas) FailingCalls(limit int) (count int, oldest ListedCall, err error) {
	var first Firing
	err = s.walkCalls(true, CursorAt(s.desc.Range.Start), func(row agendaRow) bool {
		if count++; count == 1 || row.DueMs < first.DueMs {
			first = row.Firing
		}
		return count < limit
	})
	if count == 0 || err != nil {
		return 0, oldest, err
	}
	call, err := s.Timer(first.Actor, first.Name)
	if !IsCall(call) {
		call = nil
	}
	return count, ListedCall{first.Actor, first.Name, call}, err
}

type agendaRow struct {
	Firing
	agenda Agenda
	at     Cursor
}

// walkCalls visits the rows of all agendas of calls, or of [Failing] alone, until visit returns false.
func (s *Agendas) walkCalls(failing bool, from Cursor, visit func(agendaRow) bool) error {
	return s.checked(walk(s.DB, span(kindCallDue, s.desc.Range), func(it *disk.Iterator) error {
		for ok := it.SeekGE(append([]byte{byte(kindCallDue)}, from...)); ok; {
			agenda, dueEnd, err := agendaOfKey(it.Key())
			if err != nil {
				return err
			}
			if failing && agenda != Failing {
				slice := sliceOf(it.Key())
				if bytes.Compare(it.Key(), Failing.from(slice, 0).Start) > 0 {
					slice++
				}
				ok = it.SeekGE(Failing.from(slice, 0).Start)
				continue
			}
			f, _, err := firingAt(it, dueEnd)
			if err != nil || !visit(agendaRow{f, agenda, bytes.Clone(it.Key()[1:])}) {
				return err
			}
			ok = it.Next()
		}
		return nil
	}))
}

// agendaOfKey reads the key of a [kindCallDue] row, up to the end of its due time.
func agendaOfKey(key []byte) (_ Agenda, dueEnd int, _ error) {
	name, rest, whole := cutText(key[sliceKeyLen:])
	if !whole || name == "" || len(rest) < 8 || binary.BigEndian.Uint64(rest) >= Never {
		return "", 0, malformed(key)
	}
	return Agenda(name), len(key) - len(rest) + 8, nil
}
