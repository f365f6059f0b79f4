package journal

import (
	"github.com/keelhaul/keelhaul/internal/base/app"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A call without a name gets its key from the work that led to it. Services remember these keys, so
// nothing about them may change: test/callkeys has those that an earlier release gave.

// The marks begin the names of two sorts of [kindSent] rows. They are not UTF-8, as a receiver's address is.
const (
	kinMark  = "\xfe" // and a call's Kin, or what stands for that in a scope: how many calls have had it
	callMark = "\xff" // and a call's Own: what that count was once it was made
)

// callKey is what a service is given for a call of that cause. Equal calls from one scope, or else from sibling
// turns, are numbered as they are made, so it does not matter which turn makes which. A sibling's call that
// is made again, as when a forced recovery repeats mail with no scope, keeps its number. counts has what this draft has counted.
func (d *Draft) callKey(t *Turn, call *app.Timer, cause app.Cause, counts map[string]uint64) (string, error) {
	if t.Scope != nil && d.actor.s.KeysByScope {
		equal := app.Cause(t.Scope.Id).Then(0, labelsOf(call)...)
		n, err := d.countCall(equal, counts)
		return equal.Nth(n - 1).Key(), err
	} else if !t.Cause.HasSiblings() {
		return cause.Own().Key(), nil // the turn's equal calls are numbered already
	}
	own := callMark + string(cause.Own())
	var count pb.Count
	again, err := d.actor.lookup(kindSent, own, &count)
	if !again && err == nil {
		count.Last, err = d.countCall(cause.Kin(), counts)
		d.put(kindSent, own, &count)
	}
	return cause.Kin().Nth(count.Last - 1).Key(), err
}

// countCall counts one more of some equal calls, and returns how many there now are.
func (d *Draft) countCall(equal app.Cause, counts map[string]uint64) (_ uint64, err error) {
	name := kinMark + string(equal)
	count := pb.Count{Last: counts[name]}
	if count.Last == 0 {
		_, err = d.actor.lookup(kindSent, name, &count)
	}
	count.Last++
	counts[name] = count.Last
	d.put(kindSent, name, &count)
	return count.Last, err
}
