package disk

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// Claim is a starting node's word that it means to go on from a sync number of its
// disk, on the boot of a machine that has that page. A peer grants each number to one
// page only, so a copy of the disk cannot go on from where the original already has.
type Claim struct{ Syncs, Page uint64 }

// after is the record that follows from this one and another claim. A number that two
// pages have claimed is neither's: the second may have been cleared without a grant.
func (c Claim) after(next Claim) Claim {
	switch {
	case next.Syncs > c.Syncs:
		return next
	case next.Syncs == c.Syncs && next.Page != c.Page:
		return Claim{Syncs: c.Syncs}
	}
	return c
}

// claims holds the latest claim of each peer.
type claims struct {
	wake chan struct{}

	mu      sync.Mutex
	latest  map[ident.Node]Claim
	unsaved map[ident.Node]func() // what to call once the latest is saved
}

func newClaims() claims {
	return claims{wake: make(chan struct{}, 1), latest: map[ident.Node]Claim{}, unsaved: map[ident.Node]func(){}}
}

func (cs *claims) load(db Reader) error {
	return eachPeer(db, claimPrefix, func(peer ident.Node, row []byte) error {
		syncs, page, err := decodePair(row)
		cs.latest[peer] = Claim{syncs, page}
		return err
	})
}

// Rule records a peer's claim, and says whether it is granted. A ruling must outlive
// this node, so there is none until the record is saved. Rule does not wait for that:
// it reports that it has not ruled, and calls retry when it can.
func (d *Disk) Rule(peer ident.Node, c Claim, retry func()) (granted, ruled bool) {
	cs := &d.claims
	cs.mu.Lock()
	defer cs.mu.Unlock()
	record := cs.latest[peer]
	cs.latest[peer] = record.after(c)
	if cs.latest[peer] != record || cs.unsaved[peer] != nil {
		cs.unsaved[peer] = retry
		wake.Up(cs.wake)
		return false, false
	}
	return record == c, true
}

// SyncSoon has the disk make a sync, even if nothing else would.
func (d *Disk) SyncSoon() { wake.Up(d.claims.wake) }

// saveClaims saves claims as they come. On a trusted disk its syncs take a number, so
// that a copy of this disk from before a grant is itself found out.
func (d *Disk) saveClaims() {
	cs := &d.claims
	for {
		select {
		case <-d.stop:
			return
		case <-cs.wake:
		}
		b, saving := d.DB.NewBatch(), cs.due()
		for peer, c := range saving {
			key := binary.BigEndian.AppendUint64(slices.Clone(claimPrefix), uint64(peer))
			b.Set(key, encodePair(c.Syncs, c.Page))
		}
		counts := len(saving) > 0 && d.Origin().Verdict == PageAgrees
		if counts {
			d.lineage.rulings++
			b.Set(rulingsKey, binary.BigEndian.AppendUint64(nil, d.lineage.rulings))
		}
		if errors.Join(d.sync(b, d.Trusted() && d.Cluster() != 0), b.Close()) != nil {
			return // the disk has failed
		}
		if counts {
			d.lineage.page.rulings.Store(d.lineage.rulings)
		}
		for _, retry := range cs.saved(saving) {
			retry()
		}
	}
}

// due returns the claims that are not saved.
func (cs *claims) due() map[ident.Node]Claim {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	due := map[ident.Node]Claim{}
	for peer := range cs.unsaved {
		due[peer] = cs.latest[peer]
	}
	return due
}

// saved notes that these are on the disk, and returns the retries of those that are still the latest.
func (cs *claims) saved(these map[ident.Node]Claim) (retries []func()) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for peer, c := range these {
		if cs.latest[peer] == c {
			retries = append(retries, cs.unsaved[peer])
			delete(cs.unsaved, peer)
		}
	}
	return retries
}
