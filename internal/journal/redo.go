package journal

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A redo applies the message of a refused turn, from the history, in a new turn. That has an id, as a client's
// message does. That id's receipt keeps it from being applied twice, and those of its [Event] from being applied beside a retry.

// keepForRedo adds to a turn's record what it takes to find the turns of a bad build, and to redo them.
func (d *Draft) keepForRedo(r *pb.Record) {
	s := d.actor.s
	if r.Outcome != pb.Outcome_REFUSED || !s.mayWrite(api.RetriesVersion) {
		r.IfState = nil
	}
	if !s.mayWrite(api.RedoVersion) {
		return
	}
	r.Build = uint32(s.Program >> 32)
	if r.Outcome == pb.Outcome_REFUSED && r.From != "" && r.Exchange == "" {
		r.StoredBody = r.Body
	}
}

// WhyNoRedo says why a turn cannot be redone, or is empty if it can.
func WhyNoRedo(r *pb.Record) string {
	switch {
	case r.Outcome != pb.Outcome_REFUSED:
		return "it was not refused"
	case r.Erased:
		return "its body has been erased, or has outlived its type's retention"
	case r.Id != "":
		return ""
	case r.From == "" || r.Exchange != "":
		return "it is of a timer, a question or an answer, whose moment has passed"
	case len(r.StoredBody) == 0:
		return "it is mail from before cluster version 13, of which only the JSON was kept"
	}
	return ""
}

// Unlinked is [api.FoundTurn.Unlinked]. Every refusal of a client's message says from cluster version 14 on whether it had a condition.
func Unlinked(r *pb.Record) bool {
	return r.Id != "" && r.IfState == nil && r.Retries == "" && r.RedoOf == 0 && !strings.HasPrefix(r.Id, api.RetryPrefix)
}

// RedoID is the id of a turn's redo. It depends on the message's source and not on the position, so
// it is the same if a restore loses the refusal and the message is refused again.
func RedoID(r *pb.Record) string {
	if r.Id == "" {
		return shortRedoID(fmt.Sprintf("redo-mail:%s#%d", r.From, r.Number))
	}
	return redoID(r.Id)
}

func redoID(refused string) string { return shortRedoID("redo:" + refused) }

func shortRedoID(id string) string {
	if api.ValidID(id) {
		return id
	}
	sum := digest([]byte(id), nil)
	return fmt.Sprintf("redo-long:%016x%016x", sum[0], sum[1])
}

// PastTurn reads a committed turn, as any erasure so far has left it, saved or not. It is nil if the history has none there.
func PastTurn(a *Actor, position ident.Position) (*pb.Record, error) {
	erased, err := a.erasedUpTo() // first, since its row goes once the turns are rewritten
	if err != nil {
		return nil, err
	}
	for _, k := range historyRing.live(a.s.proposedEras().current) {
		turn := new(pb.Record)
		found, err := a.s.get(a.key(k, nil, be64(uint64(position))), turn)
		if err := a.s.checked(err); err != nil {
			return nil, err
		} else if !found {
			continue
		}
		if uint64(position) <= erased {
			redactRecord(turn)
		}
		return turn, nil
	}
	return nil, nil
}

// Overtaken reports whether an actor may have had a turn between a refusal and its redo, which were perhaps another actor's.
// saved is its last committed position.
func Overtaken(a *Actor, saved ident.Position, late *pb.Redone, nowMs int64) (bool, error) {
	var failed error
	before := sort.Search(int(saved), func(i int) bool { // those that have expired come first
		turn, err := PastTurn(a, ident.Position(i+1))
		failed = cmp.Or(failed, err)
		return turn != nil && turn.TimeMs >= late.RedoneMs
	})
	for position := ident.Position(before); position > 0 && failed == nil; position-- {
		turn, err := PastTurn(a, position)
		switch {
		case err != nil:
			return false, err
		case turn == nil:
			_, least := a.s.retentions()
			return nowMs-late.RefusedMs >= least.Milliseconds(), nil
		case turn.TimeMs < late.RefusedMs:
			return false, nil
		case turn.TimeMs > late.RefusedMs || turn.Outcome != pb.Outcome_REFUSED: // and so not that very refusal
			return true, nil
		}
	}
	return false, failed
}

// MarksEvents reports whether a redo's record may name its event, and so leave stand-ins.
func MarksEvents(a *Actor) bool { return a.s.mayWrite(api.RetriesVersion) }

// Found is a turn that a search has chosen.
type Found struct {
	Actor ident.Actor
	Past
}

// searchSteps is how many rows and seeks one page of a search may take, which is some milliseconds' worth.
const searchSteps = 4096

// A turnSearch makes one page. It goes through the slices, and through each one's eras from the
// oldest. So its cursor is a slice, an era, and what follows the slice in a row's key.
type turnSearch struct {
	actorType string
	chooses   func(Past) bool

	found       []Found
	steps, size int
}

// SearchTurns reads a page of a type's committed turns, of which it keeps those that are chosen. It ends no later than the shard.
func (s *Browser) SearchTurns(ctx context.Context, actorType string, from Cursor, chooses func(Past) bool) (
	_ []Found, next Cursor, err error,
) {
	search, rest := &turnSearch{actorType: actorType, chooses: chooses}, ident.Range{Start: from.Slice(), End: s.desc.Range.End}
	err = s.read(ctx, func() error {
		return s.walkErased(historySpan(rest), func(it *disk.Iterator, erased *erasures) (err error) {
			next, err = search.page(it, erased, from, rest, s.proposedEras().current)
			return err
		})
	})
	return search.found, next, err
}

func (t *turnSearch) page(it *disk.Iterator, erased *erasures, from Cursor, rest ident.Range, newest uint32) (Cursor, error) {
	oldest := newest - min(erasBack, newest-1)
	// A seek passes every deleted row up to the next live one, which may be a whole expired era. So none is made twice.
	emptyUpTo := make([][]byte, newest-oldest+1)
	for slice := rest.Start; slice < rest.End; slice++ {
		for era := oldest; era <= newest; era++ {
			rows := sliceSpan(historyRing.at(era), slice)
			if bytes.Compare(rows.End, emptyUpTo[era-oldest]) <= 0 {
				continue
			}
			place := slices.Concat(CursorAt(slice), be32(era))
			start := append(slices.Clip(rows.Start), 1) // past the feed's rows, whose address is empty
			if within, ok := bytes.CutPrefix(from, place); ok && len(within) > 0 {
				start = slices.Concat(rows.Start, within)
			} else if bytes.Compare(place, from) < 0 {
				continue
			} else if t.full() {
				return place, nil
			}
			t.steps++
			ok := it.SeekGE(start)
			for ; ok && rows.Contains(it.Key()); ok = it.Next() {
				if t.full() {
					return slices.Concat(place, it.Key()[sliceKeyLen:]), nil
				} else if err := t.look(it, erased); err != nil {
					return nil, err
				}
			}
			if err := it.Error(); err != nil { // a seek would clear it
				return nil, err
			} else if ok {
				emptyUpTo[era-oldest] = bytes.Clone(it.Key())
			} else {
				emptyUpTo[era-oldest] = historySpan(rest).End
			}
		}
	}
	return CursorAt(rest.End), nil
}

func (t *turnSearch) full() bool {
	return t.steps >= searchSteps || t.size >= limits.TurnsFull || len(t.found) >= api.MaxHistory
}

func (t *turnSearch) look(it *disk.Iterator, erased *erasures) error {
	t.steps++
	actor, position, whole := cutActor(it.Key()[sliceKeyLen:])
	if !whole || len(position) != 8 {
		return malformed(it.Key())
	} else if actor.Type != t.actorType {
		return nil
	}
	turn := Past{ident.Position(binary.BigEndian.Uint64(position)), new(pb.Record)}
	if err := current(it, turn.Record); err != nil {
		return err
	}
	t.steps += len(turn.Body) >> 10
	if !t.chooses(turn) {
		return nil
	}
	gone, err := erased.cover(actor, uint64(turn.Position))
	if gone {
		redactRecord(turn.Record)
	}
	t.found, t.size = append(t.found, Found{actor, turn}), t.size+turn.shownSize()+limits.Escaped*len(actor.Key)
	return err
}
