package disk

import (
	"encoding/binary"
	"errors"
	"sync/atomic"
)

// A disk that is trusted on its peers' marks alone may still lack writes that no mark covered.
// It then begins a new boot: the high bits of its sync number go up by one. That has two uses.
//
//   - A replica saves the boot in which it last made sure that it had forgotten nothing. So one
//     write puts all of a disk's replicas in doubt, and no restart takes them out of it.
//   - Every number of the new boot is above all that the old one could have reached. So if this
//     disk is a copy, and the original runs on somewhere, any peer that hears of both can tell.
const bootShift = 40

// BootStart is the first sync number of the boot that a number belongs to.
func BootStart(syncs uint64) uint64 { return syncs >> bootShift << bootShift }

type boots struct {
	current atomic.Uint64 // saved with the next numbered sync
	settled atomic.Uint64 // the last for which [Disk.Settle] was called

	runs    atomic.Pointer[Runs]   // as the disk was opened, and any that has been begun and ended since
	unsaved atomic.Pointer[uint64] // where a new boot's numbers begin
	first   atomic.Uint64          // where the latest boot's began; zero if that was not recorded
}

func (bs *boots) load(d *Disk) error {
	var settled uint64
	err := d.getNumber(settledKey, &settled)
	bs.current.Store(d.Syncs() >> bootShift)
	bs.settled.Store(settled)
	return errors.Join(err, bs.loadRuns(d))
}

// TrustUnproven is [Disk.Trust] for a disk that nothing shows to be old, and nothing to be current.
func (d *Disk) TrustUnproven() { d.beginBoot(1, d.env.Rand.Uint64N(runSpread)) }

// vouchedBoots is more boots than a machine goes through between a copy of its disk and that copy's return.
const vouchedBoots = 1 << 10

const (
	secondsPerBoot = 256
	// lastBootByClock comes in 2097, and leaves a million boots to a disk whose clock said so.
	lastBootByClock = 15 << (64 - bootShift - 4)

	// A vouched boot's numbers begin at a place that moves on by more than a disk can sync, and wraps after 99 days.
	numbersPerMilli = 64
	vouchedSpread   = 1 << (bootShift - 1)
)

// TrustVouched is [Disk.TrustUnproven] on an operator's word, which may give up whole boots. It skips their
// numbers. Otherwise a peer that had been away would convict the disk by them, with all that it has taken since.
// The disk may be trusted already, and in use: peers that were put back with it have nothing against it.
//
// It also follows the clock, so that a second return to the same copy skips the boots of the first. Should the two begin the
// same boot, the later has the higher numbers in it. A wrong clock costs only that.
func (d *Disk) TrustVouched() {
	step, now := uint64(vouchedBoots), d.env.Now()
	if byClock := uint64(now.Unix()) / secondsPerBoot; d.Boot()+step < byClock && byClock < lastBootByClock {
		step = byClock - d.Boot()
	}
	place := runSpread + uint64(now.UnixMilli())*numbersPerMilli%vouchedSpread
	d.beginBoot(step, place)
}

func (d *Disk) beginBoot(step, place uint64) {
	boot := d.boots.current.Add(step)
	d.boots.unsaved.Store(new(boot<<bootShift + place))
	d.Trust()
}

// Boot rises with each start at which the disk could not prove that it had all its writes, and with a vouch.
func (d *Disk) Boot() uint64 { return d.boots.current.Load() }

// BootSaved reports whether [Disk.Syncs] belongs to this boot yet.
func (d *Disk) BootSaved() bool { return d.Syncs()>>bootShift >= d.Boot() }

// Settled reports whether a replica that the disk lacks is surely one that it never had.
func (d *Disk) Settled() bool { return d.boots.settled.Load() == d.Boot() }

// Settle declares that, until the next boot. It does not wait for a sync.
func (d *Disk) Settle() {
	b, boot := d.DB.NewBatch(), d.Boot()
	b.Set(settledKey, binary.BigEndian.AppendUint64(nil, boot))
	d.Fail(errors.Join(b.Commit(), b.Close()))
	d.boots.settled.Store(boot)
}
