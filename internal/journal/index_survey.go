package journal

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

const (
	// A page of a survey ends after so many rows or bytes.
	surveyRows, surveyBytes = 1024, 256 << 10
	// A survey compares changed actors again once it has fewChanged of them, so a new host has about that many left.
	// Beyond mostChanged it remembers only their slices.
	fewChanged, mostChanged = 512, 8192
	// mostRounds is how often a survey goes back for such slices before its replica may host all the same.
	mostRounds = 3
	// namedSuspects is how many of a slice's actors a survey names. With more, all of them are suspects.
	namedSuspects = 8
)

// survey compares one type's entries in one replica with what this program makes of the states. It only reads.
//
// It holds no snapshot, which would stall the disk's writes. An actor that another executable changes
// meanwhile is compared again. This executable's own turns leave right entries right, and wrong ones wrong or mended.
type survey struct {
	*IndexChecker
	typ     string
	indexes []uint64
	stop    context.CancelFunc
	wake    chan struct{}
	done    chan struct{}

	// These are the goroutine's, until done is closed.
	schemas  map[string][]byte // by ref
	suspects map[uint64]suspects
	err      error

	mu      sync.Mutex
	begun   bool        // the disk has every entry that the survey was not told of
	last    bool        // it is told of no more, and ends once it has nothing left
	rest    []disk.Span // of heads, in this round
	rounds  int         // that have ended
	latest  []string    // changed by the last entry, which the disk may not have yet
	changed map[string]bool
	stale   map[ident.Slice]bool // for the next round
}

// suspects are the actors whose entries in an index differ, or cannot be made. A nil list stands for all of a slice.
type suspects map[ident.Slice][]string

func (s suspects) add(o owner) {
	named, has := s[o.slice]
	if len(named) == namedSuspects {
		s[o.slice] = nil
	} else if !has || named != nil && !slices.Contains(named, o.address) {
		s[o.slice] = append(named, o.address)
	}
}

func (s suspects) has(o owner) bool {
	named, has := s[o.slice]
	return has && (named == nil || slices.Contains(named, o.address))
}

// newSurvey is of some slices, in ascending order. It reads nothing until it is told to begin.
func (c *IndexChecker) newSurvey(typ string, of []ident.Slice) *survey {
	v := &survey{
		IndexChecker: c, typ: typ, wake: make(chan struct{}, 1), done: make(chan struct{}),
		schemas: map[string][]byte{}, suspects: map[uint64]suspects{},
		rest: headSpans(of), changed: map[string]bool{}, stale: map[ident.Slice]bool{},
	}
	for _, x := range c.Indexes {
		if x.Type == typ {
			v.indexes, v.suspects[x.ID] = append(v.indexes, x.ID), suspects{}
		}
	}
	ctx, stop := context.WithCancel(c.ctx)
	v.stop = stop
	c.running.Go(func() {
		defer close(v.done)
		v.err = v.run(ctx)
	})
	return v
}

func headSpans(of []ident.Slice) (spans []disk.Span) {
	for i, slice := range of {
		if next := sliceSpan(kindHead, slice); i > 0 && of[i-1] == slice-1 {
			spans[len(spans)-1].End = next.End
		} else {
			spans = append(spans, next)
		}
	}
	return spans
}

// begin says that the disk has every entry that the survey has not been told of, and whether it will be told of more.
func (v *survey) begin(last bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.begun, v.last = true, last
	if last {
		v.settleLatest()
	}
	wake.Up(v.wake)
}

// applying takes the actors that an entry changes, before the disk has it. It has all earlier ones.
func (v *survey) applying(addresses []string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.settleLatest()
	for _, address := range addresses {
		if v.covers(address) {
			v.latest = append(v.latest, address)
		}
	}
	if !v.begun || len(v.changed) >= fewChanged {
		v.begun = true
		wake.Up(v.wake)
	}
}

func (v *survey) covers(address string) bool { return hasType([]string{v.typ}, address) }

func (v *survey) settleLatest() {
	for _, address := range v.latest {
		if len(v.changed) < mostChanged {
			v.changed[address] = true
		} else if actor, ok := ident.ParseActor(address); ok {
			v.stale[actor.Slice()] = true
		}
	}
	v.latest = v.latest[:0]
}

// level reports whether so little is left that the replica may be handed its shard.
func (v *survey) level() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.rounds >= mostRounds || v.ended()
}

func (v *survey) ended() bool {
	select {
	case <-v.done:
		return true
	default:
		return false
	}
}

// slicesLeft is for showing progress.
func (v *survey) slicesLeft() (n int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, s := range v.rest {
		n += int(sliceOf(s.End) - sliceOf(s.Start))
	}
	return n
}

// surveyStep is a survey's next work. It has both sorts, so that neither waits for the other.
type surveyStep struct {
	changed []string
	heads   *disk.Span
	last    bool // if there is no work, there will be none
}

func (v *survey) next() (step surveyStep) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.begun {
		return step
	}
	roundEnds := len(v.rest) == 0
	if roundEnds {
		v.rest, v.rounds = headSpans(slices.Sorted(maps.Keys(v.stale))), v.rounds+1
		clear(v.stale)
	}
	if len(v.rest) > 0 {
		step.heads = new(v.rest[0])
	} else if len(v.changed) == 0 {
		v.rounds = mostRounds
	}
	if v.last || len(v.changed) >= fewChanged || roundEnds && v.rounds < mostRounds {
		step.changed = slices.Sorted(maps.Keys(v.changed))
		clear(v.changed)
	}
	step.last = v.last
	return step
}

func (v *survey) run(ctx context.Context) error {
	for ctx.Err() == nil {
		step := v.next()
		if step.heads != nil || len(step.changed) > 0 {
			if err := v.take(ctx, step); err != nil {
				return err
			}
		} else if step.last {
			return nil
		} else {
			select {
			case <-v.wake:
			case <-ctx.Done():
			}
		}
	}
	return ErrEnded
}

func (v *survey) take(ctx context.Context, step surveyStep) error {
	if step.heads != nil || !step.last { // queries wait for the few that a new host has left
		select {
		case v.places[v.typ] <- struct{}{}:
			defer func() { <-v.places[v.typ] }()
		case <-ctx.Done():
			return ErrEnded
		}
	}
	pace := admission.Slicer{Queue: v.Queue}
	for _, address := range step.changed {
		pace.Step()
		actor, _ := ident.ParseActor(address)
		rows, err := v.read(ownerOf(actor))
		if err == nil {
			err = v.compare(ctx, rows)
		}
		if err != nil {
			return err
		}
	}
	if step.heads == nil {
		return nil
	}
	page, next, err := v.readPage(*step.heads)
	for i := 0; i < len(page) && err == nil; i++ {
		pace.Step()
		err = v.compare(ctx, page[i])
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.rest[0].Start = next
	if next == nil {
		v.rest = v.rest[1:]
	}
	return err
}

// indexedRows are an actor's head and its list of entries, as they are stored.
type indexedRows struct {
	owner
	head, list []byte
}

func (v *survey) read(o owner) (rows indexedRows, err error) {
	rows.owner = o
	if rows.head, err = copyOf(v.DB, o.key(kindHead, nil, nil)); err == nil {
		rows.list, err = copyOf(v.DB, o.key(kindIndex, nil, nil))
	}
	return rows, err
}

// readPage also returns where the span goes on, if it does.
func (v *survey) readPage(heads disk.Span) (page []indexedRows, next []byte, err error) {
	size := 0
	err = walk(v.DB, heads, func(it *disk.Iterator) error {
		for ok, n := it.First(), 0; ok; ok, n = it.NextPrefix(), n+1 {
			if n == surveyRows || size >= surveyBytes {
				next = bytes.Clone(it.Key())
				break
			}
			address, _, whole := cutText(it.Key()[sliceKeyLen:])
			if !whole {
				return malformed(it.Key())
			} else if !v.covers(address) {
				continue
			}
			head, err := it.Value()
			if err != nil {
				return err
			}
			page, size = append(page, indexedRows{owner: owner{address, sliceOf(it.Key())}, head: bytes.Clone(head)}), size+len(head)
		}
		return nil
	})
	if err != nil || len(page) == 0 {
		return nil, next, err
	}
	lists := span(kindIndex, ident.Range{Start: page[0].slice, End: page[len(page)-1].slice + 1})
	return page, next, walk(v.DB, lists, func(it *disk.Iterator) error {
		var key []byte
		for i := range page {
			key = page[i].appendKey(key[:0], kindIndex, nil, nil)
			if it.SeekGE(key) && bytes.Equal(it.Key(), key) {
				list, err := it.Value()
				if err != nil {
					return err
				}
				page[i].list = bytes.Clone(list)
			}
		}
		return nil
	})
}

// compare notes the actor as a suspect of each index in which it differs.
func (v *survey) compare(ctx context.Context, rows indexedRows) error {
	const tries = 4
	for try := 1; ; try++ {
		differing, err := v.differences(ctx, rows)
		if len(differing) == 0 || err != nil {
			return err
		}
		// A turn may have come between the two reads. A suspect costs queries a wait, so look again.
		again, err := v.read(rows.owner)
		if err != nil {
			return err
		} else if try == tries || bytes.Equal(again.head, rows.head) && bytes.Equal(again.list, rows.list) {
			for _, index := range differing {
				v.suspects[index].add(rows.owner)
			}
			return nil
		}
		rows = again
	}
}

// differences lists the indexes in which the actor has another entry than it should, or whose function fails.
func (v *survey) differences(ctx context.Context, rows indexedRows) (differing []uint64, err error) {
	var (
		head pb.Head
		list pb.Indexed
	)
	actor, ok := ident.ParseActor(rows.address)
	if !ok || head.UnmarshalVT(rows.head) != nil || list.UnmarshalVT(rows.list) != nil {
		return nil, malformed(rows.key(kindHead, nil, nil))
	}
	state := app.State{Version: head.StateVersion}
	if state.Data, err = v.joined(rows.slice, head.State); err != nil {
		return nil, err
	}
	entries, failure := v.Index(ctx, actor, ident.Position(head.Position), state, 0)
	oneByOne := failure != nil && len(v.indexes) > 1 // one function's failure says nothing of the others
	for _, index := range v.indexes {
		if oneByOne {
			entries, failure = v.Index(ctx, actor, ident.Position(head.Position), state, index)
		}
		want := slices.IndexFunc(entries, func(e app.IndexEntry) bool { return e.Index == index })
		has := slices.IndexFunc(list.Entries, func(e *pb.Indexed_Entry) bool { return e.Index == index })
		if failure != nil || (want < 0) != (has < 0) || want >= 0 && !bytes.Equal(entries[want].Value, list.Entries[has].Value) {
			differing = append(differing, index)
		}
	}
	if ctx.Err() != nil {
		return nil, ErrEnded
	}
	return differing, nil
}

// joined gives a parted state its schema. Without that it stays parted, and no function takes it.
func (v *survey) joined(slice ident.Slice, data []byte) ([]byte, error) {
	ref := app.RefOf(data)
	if ref == nil {
		return data, nil
	}
	schema := v.schemas[string(ref)]
	if schema == nil {
		var err error
		if schema, err = readSchema(v.DB, slice, ref); schema == nil {
			return data, err
		}
		v.schemas[string(ref)] = schema
	}
	return app.Join(data, schema), nil
}
