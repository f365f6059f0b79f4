package app

import (
	"slices"
	"time"
)

// Timer sets the timer of that name, or cancels it if Message is empty.
type Timer struct {
	Name    string
	DueMs   int64
	Message string
	Body    []byte
	Call    *Call // if set, the timer is a sequel's, and fires once this has a result; or it stands for a cancellation, and has no Message

	// Every is zero unless the timer repeats. Rounding is then how much later DueMs is
	// than the exact due time. The next is counted from the exact one, so that no
	// error adds up.
	Every, Rounding time.Duration
}

// endOfTime bounds due times, so that no arithmetic on them can overflow.
var endOfTime = time.Date(9999, 12, 31, 0, 0, 0, 0, time.UTC)

// At returns the timer with a due time. That is rounded up to a millisecond,
// because a timer may be late but never early.
func (t Timer) At(due time.Time) Timer {
	switch {
	case due.Unix() < 0:
		due = time.UnixMilli(0)
	case due.Unix() >= endOfTime.Unix(): // not After, to which the largest Unix times are long past
		due = endOfTime
	}
	t.DueMs = due.Add(time.Millisecond - 1).UnixMilli()
	if t.Every > 0 {
		t.Rounding = time.UnixMilli(t.DueMs).Sub(due)
	}
	return t
}

// Repeat sets a repeating timer again after it has fired, unless the turn has
// set or cancelled it. The new due time is a whole number of intervals after the old
// one: the first such that is still to come.
func (o *Output) Repeat(fired Timer, nowMs int64) {
	if fired.Every <= 0 || o.Ends || slices.ContainsFunc(o.Timers, func(t Timer) bool { return t.Name == fired.Name }) {
		return
	}
	beat := fired.Beat(nowMs)
	o.Timers = append(o.Timers, fired.At(beat.Due.Add(time.Duration(beat.Count-1)*fired.Every).Add(fired.Every)))
}

// Beat is what a timer's turn stands for: Count due times, of which Due is the first.
type Beat struct {
	Due   time.Time
	Count int
}

// Beat counts the due times that have come by the time of the timer's turn. [Output.Repeat] goes on from the last, so each is counted once.
func (t Timer) Beat(nowMs int64) Beat {
	beat := Beat{Due: time.UnixMilli(t.DueMs).Add(-t.Rounding), Count: 1}
	if t.Every > 0 {
		beat.Count += int(max(time.UnixMilli(nowMs).Sub(beat.Due), 0) / t.Every)
	}
	return beat
}
