package directory

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A store that was set aside is let go on the word of its shards' voters, which say how far their logs have come.
// Raft sees to it that they then have all that the store had committed, unless a forced recovery or a vouch has
// come between. After either, only an operator can let it go. So too if it has no history id.
//
// Usually the node waits until every shard has all its replicas. But those may need the store's room.
// It then deletes a store whose files are damaged, as soon as two other disks have each of its shards.
// It deletes no other: one that was taken for an old or forked copy may be the original.

// supersedeEvery is how often a node that has set a store aside looks whether it is still needed.
const supersedeEvery = 5 * time.Second

// An oldStore is one that was set aside, and what it held.
type oldStore struct {
	disk.Condemned
	table    *placement.Table
	replicas []replication.Status
	damaged  func() bool // reads all its files, once
}

// supersedeSetAside runs for as long as some store may yet be superseded, or be deleted for its room.
func (d *Directory) supersedeSetAside() {
	stores, err := d.Disk.SetAside()
	if err != nil || len(stores) == 0 {
		return
	}
	readAll := sync.OnceValue(func() []*oldStore {
		return slices.DeleteFunc(mapped(stores, readOldStore), func(s *oldStore) bool { return s == nil })
	})
	for settled := make(map[*oldStore]bool); pause(d.ctx, supersedeEvery, nil, nil); {
		t := d.Table()
		if t == nil || !d.Disk.Trusted() || !d.members.InMajority() {
			continue
		}
		none := func(ident.Node) bool { return false } // a disk that is nearly full has the data, and needs the room
		counts := countShards(t, d.members.View(), true, none)
		whole := counts.Unavailable+counts.UnderReplicated == 0
		if !whole && (counts.Unavailable > 0 || !d.store.LowDisk()) {
			continue
		}
		left, err := d.Disk.SetAside()
		if err == nil && len(left) == 0 {
			return
		}
		unsettled := false
		for _, store := range readAll() {
			isThere := slices.ContainsFunc(left, func(c disk.Condemned) bool { return c.Path == store.Path })
			if isThere && (!whole || !settled[store]) { // the room of one that is superseded may be needed later
				done, failure := d.letGo(t, store, whole)
				settled[store], unsettled, err = settled[store] || done, unsettled || !done, errors.Join(err, failure)
			}
		}
		if whole && !unsettled {
			err = errors.Join(err, d.Disk.PruneSetAside())
		}
		if err != nil {
			d.Env.Log.Warn("could not clear away the disks that were set aside", "error", err)
			return
		}
	}
}

// letGo supersedes a store if the cluster is whole, or else deletes it, if it may. It reports false if it should be tried again.
func (d *Directory) letGo(t *placement.Table, store *oldStore, whole bool) (settled bool, _ error) {
	switch {
	case whole && store.Superseded || !descendsFrom(t, store):
		return true, nil
	case !whole && (store.Stale() || !store.damaged()):
		return false, nil
	}
	copies, vouched := d.askVoters(t, store)
	switch {
	case vouched:
		return true, nil
	case whole && copies >= 1:
		return true, d.Disk.Supersede(store.Condemned)
	case copies >= 2:
		d.Env.Log.Warn("deleting a damaged disk that was set aside, since a rebuild needs its room and other disks have all that it had", "path", store.Path)
		return true, d.Disk.Discard(store.Condemned)
	}
	return false, nil
}

// readOldStore returns nil if there is no telling what the store held.
func readOldStore(store disk.Condemned) *oldStore {
	remains, err := store.Open()
	if err != nil {
		return nil
	}
	defer remains.Close()
	table, _ := copied.read(remains.Rows())
	replicas, err := replication.ListReplicas(remains.Rows())
	if table == nil || err != nil {
		return nil
	}
	return &oldStore{store, table, replicas, sync.OnceValue(store.Damaged)}
}

// descendsFrom reports whether there has been no forced recovery since the store was in use. The store
// may not have been there for that recovery, or may hold more than was salvaged.
//
// The store's table does not show that by itself: an old copy goes over to the new history before it is found out.
// Its replicas' epochs show a recovery, and their terms a vouch: see [Directory.askVoters].
func descendsFrom(t *placement.Table, store *oldStore) bool {
	missedOne := func(r replication.Status) bool {
		return t.Shard(r.Shard) == nil || slices.ContainsFunc(t.Shards, func(s placement.Shard) bool { return s.Range.Overlaps(r.Range) && s.Epoch != r.Epoch })
	}
	return !store.GivenUp() && store.table.History == t.History && t.History != 0 && store.table.Version >= t.LeaptTo &&
		!slices.ContainsFunc(store.replicas, missedOne)
}

// askVoters returns how many voters, at the least, have committed all that one of the store's replicas can have.
// It also reports whether a vouch lies between such a replica's log and theirs.
func (d *Directory) askVoters(t *placement.Table, store *oldStore) (copies int, vouched bool) {
	var voters []ident.Node
	for _, r := range store.replicas {
		voters = append(voters, t.Shard(r.Shard).Replicas...)
	}
	slices.Sort(voters)
	voters = slices.Compact(voters)
	held := make(map[ident.Shard][]placement.Holding)
	for i, o := range d.callAll(d.ctx, voters, &pb.Request{Kind: &pb.Request_Survey{Survey: true}, OnlyRunning: true}) {
		for _, h := range mapped(o.answer.GetHoldings(), decodeHolding) { // none, if it did not answer
			if !h.SetAside && !h.Remnant && h.Epoch == t.Locate(h.Range.Start).Epoch && slices.Contains(h.Voters, voters[i]) {
				held[h.Shard] = append(held[h.Shard], h)
			}
		}
	}
	copies = placement.MaxSeats
	for _, r := range store.replicas {
		beyond := 0
		for _, h := range held[r.Shard] {
			vouched = vouched || r.EndsBeforeVouch(h.LastTerm)
			// The end of the store's log may never have been committed, and an idle shard may not get as far.
			if h.Commit >= r.LastIndex || h.LastTerm > r.LastTerm && h.Commit == h.LastIndex {
				beyond++
			}
		}
		copies = min(copies, beyond)
	}
	return copies, vouched
}
