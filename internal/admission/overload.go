package admission
import "github.com/keelhaul/keelhaul/internal/off"


import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// cause is what a node is short of.
type cause uint8

const (
	processors cause = iota
	memory
	disks
	compaction
	causes
)

func (c cause) String() string {
	return [causes]string{"processors", "memory", "disks", "compaction"}[c]
}

// causeOf has the refusals that show a shortage. That of processors shows in how long tasks wait.
var causeOf = map[*api.Error]cause{ErrMemory: memory, ErrDisks: disks}

const (
	// A node counts as overloaded for overloadLasts after it has refused work, or has kept
	// some waiting for longWait, at which senders hold back.
	overloadLasts = 3 * time.Second
	longWait      = 50 * time.Millisecond

	callersShown = 3
)

// noteShortage records that work has suffered for want of something.
func (q *Queue) noteShortage(c cause, now time.Time) {
	if c == processors && q.debt() > 0 {
		c = compaction
	}
	q.shortAt[c].Store(now.UnixNano())
}

// noteWait records how long a task has been in the queue.
func (q *Queue) noteWait(class Class, waited time.Duration, now time.Time) {
	if class != Background && waited >= longWait {
		q.noteShortage(processors, now)
	}
}

// outOfTime is the refusal for a task that can wait no longer. One that came with next to no
// time left says nothing about the node, which must not be taken for overloaded because of it.
func (q *Queue) outOfTime() *api.Error {
	if q.isShort(processors) || q.isShort(compaction) {
		return ErrProcessors
	}
	return ErrExpired
}

func (q *Queue) isShort(c cause) bool {
	return time.Since(time.Unix(0, q.shortAt[c].Load())) < overloadLasts
}

// Strained reports whether the node is overloaded for want of something of its own. Slow commits are not that:
// they come of any replica in a quorum, and would be as slow under another host.
func (q *Queue) Strained() bool {
	return off.Strain && q.isShort(disks) || q.isShort(processors) || q.isShort(memory) || q.isShort(compaction)
}

// Overload says what the node is short of and what is waiting. It is nil if all is well.
func (q *Queue) Overload() *api.Overload {
	o := new(api.Overload)
	for c := range causes {
		if q.isShort(c) {
			o.ShortOf = append(o.ShortOf, c.String())
		}
	}
	if o.ShortOf == nil {
		return nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	s := &q.scheduler
	o.Requests, o.Promised, o.Background = s.waiting[Client], s.waiting[Promised], s.waiting[Background]
	tasks := map[string]int{}
	for key, f := range s.foreground[Client].flows {
		if !f.empty() && key.Caller.Token != "" {
			tasks[key.Caller.Token] += f.tasks
		}
	}
	o.Tokens = slices.SortedFunc(maps.Keys(tasks), func(a, b string) int { return cmp.Or(tasks[b]-tasks[a], cmp.Compare(a, b)) })
	o.Tokens = o.Tokens[:min(len(o.Tokens), callersShown)]
	return o
}
