package witness

import (
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/cluster/witness/witnesspb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// On three nodes, half of the roster is both peers. With A down, B could not restart
// beside C, although the two are a majority: A may be the only one to know that B's
// disk is old. So on three nodes one peer is enough, with more evidence of B's own.
//
// What must never happen is that two lives go on from one sync number of a disk, for
// the second has forgotten the votes of the first. A life is cleared in one of two ways:
//
//  1. Both peers have a record of it, as in any cluster.
//  2. Its page agrees with the disk (see disk.page), and one peer grants its claim.
//
// A second life on the same boot of the same machine has the same page. If the first
// made any sync, the page is ahead of the disk, which rules out 2.
//
// A second life on another boot or machine has another page, and is refused by any peer
// that the first had asked (see disk.Claim). Only the page that the disk names can use 2, so
// one of the two lives used 1. There an answer counts only once the peer has saved the claim.
//
// A second life that comes by 1 has no proof, and so its replicas ask their own peers.

func isThree(t *placement.Table) bool { return len(t.Members) == 3 }

// clearedByOne reports whether the word of this peer, which has a record, is enough.
func (e *evidence) clearedByOne(t *placement.Table, id ident.Node) bool {
	granted := e.peers[id].said.Ruling == witnesspb.Ruling_RULING_GRANTED
	return isThree(t) && t.Seated(id) && granted && e.origin.Verdict == disk.PageAgrees
}

// oneMayDo tells an operator if one peer's word could end the wait.
func (e *evidence) oneMayDo(t *placement.Table) string {
	if isThree(t) && e.origin.Verdict == disk.PageAgrees {
		return "the word of either may do; "
	}
	return ""
}
