package host

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Take the chain Z, A, B, each after the one before, in which A repeats an old id. The actor
// has A's receipt from the start, so that says nothing of Z. Three things keep B behind Z:
//
//   - B may name Z as well.
//   - If A and B are in one batch, the gateway names Z for it. See [api.Send.AfterRequests].
//   - Otherwise A, if it gets here before B, leaves a link to Z, which B then follows.
//
// The third is all that a host can do by itself. A B that comes first is no different
// from a message that follows the old A, and must be applied.

// link says what a repeat was to come after, that had not had its turn. It lasts as long as the
// repeat would have waited if it had been new: its sender may give those messages up.
type link struct {
	missing []string
	until   time.Time
	client  *client
	held    admission.Claim
	expiry  *time.Timer
}

// linkOverhead is roughly a link, its timer and its place in a map.
const linkOverhead = 512

var errPredecessorRepeated = api.Errorf(api.CodePredecessorRepeated, "what this message comes after is a repeat, and its own predecessors must be named")

// errTooManyLinked passes, as those messages are applied and the links end.
var errTooManyLinked = api.Errorf(api.CodeOverloaded, "by way of repeats, this message comes after more than %d that the actor has not had; send those, and retry", api.MaxAfter)

// firstMissing returns an id that a new message must still wait for, or "". It says whether that is from a link.
func (a *activation) firstMissing(j *job) (id string, linked bool, err error) {
	for ; len(j.after) > 0; j.after = j.after[1:] {
		p := j.after[0]
		switch receipt, err := a.predecessor(p.ID); {
		case receipt == nil:
			return p.ID, false, err
		case p.Request == 0:
			if j.linked = a.followLinks(j.linked, p.ID, j.id); len(j.linked) > api.MaxAfter {
				return "", false, errTooManyLinked
			}
		case p.Request != receipt.Request:
			return "", false, errPredecessorRepeated
		}
	}
	for ; len(j.linked) > 0; j.linked = j.linked[1:] {
		if receipt, err := a.journal.Receipt(j.linked[0]); receipt == nil {
			return j.linked[0], true, err
		}
	}
	return "", false, nil
}

// passRepeat takes a repeat that would not have had to wait if it had been new, and frees its successor in the batch
// if that is the next job. That then need not go back to the gateway, while the rest of its chain is set aside.
func (a *activation) passRepeat(j *job) {
	if len(j.linked) > 0 || slices.ContainsFunc(j.after, a.mayHoldBack) {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	this := api.Predecessor{ID: j.id, Request: j.send.Request}
	if next := a.mailbox.first; next != nil && this.Request != 0 && len(next.after) > 0 && next.after[0] == this {
		next.after = next.after[1:]
	}
}

// mayHoldBack is false if a predecessor has had its turn, and so have all that it stands for.
func (a *activation) mayHoldBack(p api.Predecessor) bool {
	receipt, _ := a.predecessor(p.ID) // after an error the successor takes the long way
	switch {
	case receipt == nil:
		return true
	case p.Request == 0:
		return len(a.followLinks(nil, p.ID, "")) > 0
	}
	return receipt.Request != p.Request
}

// predecessor is [journal.Actor.Receipt] for an id that is likely to be the last turn's, as in a busy actor's chain.
func (a *activation) predecessor(id string) (*pb.Receipt, error) {
	a.mu.Lock()
	receipt := a.unsaved.lastReceipt(id)
	a.mu.Unlock()
	if receipt != nil {
		return receipt, nil
	}
	return a.journal.Receipt(id)
}

// followLinks adds what the repeats of id were to come after, except for self. It stops at one more than a job may hold.
func (a *activation) followLinks(ids []string, id, self string) []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, l := range a.order.links[id] {
		for _, missing := range l.missing {
			if missing != self && len(ids) <= api.MaxAfter && !slices.Contains(ids, missing) {
				ids = append(ids, missing)
			}
		}
	}
	return ids
}

// leaveLink is for a repeat, which gets its answer whatever it comes after.
func (a *activation) leaveLink(j *job) error {
	var named, linked, missing []string
	for _, p := range j.after {
		if named, linked = append(named, p.ID), a.followLinks(linked, p.ID, j.id); len(linked) > api.MaxAfter {
			return errTooManyLinked
		}
	}
	bytes := linkOverhead
	for _, id := range append(named, linked...) {
		if receipt, err := a.journal.Receipt(id); err != nil {
			return err
		} else if receipt == nil {
			missing, bytes = append(missing, id), bytes+idCost(id)
		}
	}
	if missing == nil {
		return nil
	}

	sh, id := a.shard, j.id
	a.mu.Lock()
	defer a.mu.Unlock()
	links := a.order.links[id]
	same := slices.IndexFunc(links, func(l *link) bool { return slices.Equal(l.missing, missing) })
	if same >= 0 && !links[same].until.Before(j.batch.Deadline) {
		return nil
	} else if err := a.roomToWait(j); err != nil {
		return err
	} else if same >= 0 {
		a.order.dropLink(id, links[same])
	} else if len(links) >= api.MaxAfter {
		return sh.shed()
	}
	l := &link{missing: missing, until: j.batch.Deadline, client: j.batch.client, held: sh.Memory.Claim(&j.batch.client.working)}
	l.held.Set(bytes)
	l.client.postponed.Add(int64(bytes))
	l.expiry = time.AfterFunc(time.Until(l.until), func() { a.change(func() { a.order.dropLink(id, l) }) })
	a.order.addLink(id, l)
	return nil
}
