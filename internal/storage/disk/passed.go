package disk

import (
	"encoding/binary"
	"errors"
	"sync/atomic"
)

// passed is a time of day that has certainly come, in Unix seconds. See package membership.
type passed struct{ latest, drained atomic.Int64 }

// Passed is what [Disk.SetPassed] was last told, in this life or an earlier one, or zero.
func (d *Disk) Passed() int64 { return d.passed.latest.Load() }

// SetPassed does not block. The time is saved with the next sync, and causes none.
func (d *Disk) SetPassed(unix int64) { d.passed.latest.Store(unix) }

func (p *passed) drain(b *Batch) {
	if unix := p.latest.Load(); p.drained.Swap(unix) != unix {
		b.Set(passedKey, binary.BigEndian.AppendUint64(nil, uint64(unix)))
	}
}

func (p *passed) decode(row []byte) error {
	if len(row) != 8 {
		return errors.New("it is no time")
	}
	p.latest.Store(int64(binary.BigEndian.Uint64(row)))
	p.drained.Store(p.latest.Load())
	return nil
}
