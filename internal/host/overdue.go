package host

import (
	"hash/maphash"
	"slices"
)

// A mailbox may hold more work than a client's attempt has time for. Each retry would then join it at the end,
// and expire on its way like the one before. So an id that has once waited through the whole mailbox keeps
// its place at the front, for as long as the actor stays busy.

// maxOverdue is how many such ids an actor remembers. The oldest make room, since their clients may have left.
const maxOverdue = 256

var overdueSeed = maphash.MakeSeed()

// noteOverdue is for a client's job whose time had run out when its turn came.
func (a *activation) noteOverdue(j *job) {
	hash := maphash.String(overdueSeed, j.id)
	a.mu.Lock()
	defer a.mu.Unlock()
	if slices.Contains(a.overdue, hash) {
		return
	} else if len(a.overdue) == maxOverdue {
		a.overdue = slices.Delete(a.overdue, 0, 1)
	}
	a.overdue = append(a.overdue, hash)
}

// claimFront reports whether a job may go first, which uses its place up. One that comes after
// others may not: it could pass a repeat that has yet to leave its [link]. The caller holds the lock.
func (a *activation) claimFront(j *job) bool {
	if len(a.overdue) == 0 || j.kind != sendJob || len(j.after) > 0 {
		return false
	}
	i := slices.Index(a.overdue, maphash.String(overdueSeed, j.id))
	if i >= 0 {
		a.overdue = slices.Delete(a.overdue, i, i+1)
	}
	return i >= 0
}
