package archive

import (
	"context"
	"errors"
	"time"
)

// A Tail finds the newest record again and again, mostly by one request for the next. It is for one goroutine.
type Tail struct {
	archive          *Archive
	last             *Record
	looked, listedAt time.Time
}

// A tail lists the records after a pause in which many may have been written, or even pruned. It also does so
// now and then, since the next record never comes if the place has been emptied.
const listAfterPause, listEvery = 5 * time.Second, 30 * time.Second

// Tail begins one.
func (a *Archive) Tail() *Tail { return &Tail{archive: a} }

// Newest is [Archive.Newest].
func (t *Tail) Newest(ctx context.Context) (*Record, error) {
	began := time.Now()
	if t.last == nil || began.Sub(t.looked) > listAfterPause || began.Sub(t.listedAt) > listEvery {
		r, err := t.archive.Newest(ctx)
		if err == nil {
			t.last, t.looked, t.listedAt = r, began, began
		}
		return r, err
	}
	for {
		next, err := t.archive.Record(ctx, t.last.Number+1)
		if _, none := errors.AsType[missing](err); none {
			t.looked = began
			return t.last, nil
		} else if err != nil {
			return nil, err
		} else if err := next.Follows(t.last); err != nil {
			return nil, err
		}
		t.last = next
		if time.Since(began) > time.Second { // on a slow link, records may come faster than they are read
			t.last = nil
			return t.Newest(ctx)
		}
	}
}
