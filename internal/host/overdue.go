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

// overdueIDs has hashes of an actor's, the oldest first. Nil has none. The activation's lock guards it.
type overdueIDs []uint64

// with adds a client's job whose time had run out when its turn came.
func (o *overdueIDs) with(j *job) *overdueIDs {
	hash := maphash.String(overdueSeed, j.id)
	if o == nil {
		return &overdueIDs{hash}
	} else if slices.Contains(*o, hash) {
		return o
	} else if len(*o) == maxOverdue {
		*o = slices.Delete(*o, 0, 1)
	}
	*o = append(*o, hash)
	return o
}

// claimFront reports whether a job may go first, which uses its place up. One that comes after
// others may not: it could pass a repeat that has yet to leave its [link].
func (o *overdueIDs) claimFront(j *job) bool {
	if o == nil || j.kind != sendJob || len(j.after) > 0 {
		return false
	}
	i := slices.Index(*o, maphash.String(overdueSeed, j.id))
	if i >= 0 {
		*o = slices.Delete(*o, i, i+1)
	}
	return i >= 0
}
