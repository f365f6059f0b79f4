package disk

import (
	"encoding/binary"
	"errors"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A cluster's first table names its founders before they have enrolled. If most of them came back as strangers,
// nobody could admit them. So a founder saves its identity beforehand, and a later life may enrol in its stead.
//
// That life may be on an old copy, of a disk that went on to vote. So it never acts as the founder: it leaves a store such as
// a crash just after the enrolment would have, and the witnesses judge that at the next [Open]. Until then the sync
// number stands still, as that of any disk which is not trusted.

// ErrResumed says that the disk now has the identity of an earlier life, and must be opened again.
var ErrResumed = errors.New("this node restarted during `keelhaul init`, and has taken up the seat that it was given then")

// reserved is what a disk knows of the identities that it has offered to an init.
type reserved struct {
	earlier uint64 // by an earlier life; fixed by Open
	own     bool   // this life's is saved
}

// Reserve saves the identity of a disk that has not enrolled, for [Disk.Reserved]. Calls must not overlap.
func (d *Disk) Reserve() error {
	if d.reserved.own {
		return nil
	}
	b := d.DB.NewBatch()
	defer b.Close()
	b.Set(reservedKey, binary.BigEndian.AppendUint64(nil, uint64(d.node)))
	err := d.Sync(b)
	d.reserved.own = err == nil
	return err
}

// Reserved is the identity that an earlier life has reserved and not enrolled, or zero.
func (d *Disk) Reserved() ident.Node { return ident.Node(d.reserved.earlier) }

// Resume is [Disk.Enrol] for that identity. It fails the disk, with [ErrResumed] if all went well.
func (d *Disk) Resume(b *Batch, c ident.Cluster) error {
	if err := d.putIdentity(b, d.Reserved(), c); err != nil {
		return err
	}
	d.Fail(d.sync(b, false))
	d.Fail(ErrResumed)
	return d.Err()
}

// mayResume reports whether the sync number is still the earlier life's.
func (d *Disk) mayResume() bool { return d.reserved.earlier != 0 && !d.member.Load() }
