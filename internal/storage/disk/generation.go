package disk

import (
	"fmt"
	"sync/atomic"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

// A machine that runs on from a snapshot of its memory has a page that agrees with its disk, though
// both may have gone back. Some hypervisors tell the guest, by a change of [env.Env.Generation].
// They do not say whether the machine had run on after the snapshot, so the change convicts
// no disk. It only counts as a reboot.

// noteGeneration makes the page stand for another boot if the machine was restored since it was last opened.
// The generation of that time is in a file beside the page, whose format earlier programs share.
func (l *lineage) noteGeneration(e env.Env, page string) {
	if e.Generation != nil {
		l.generation = e.Generation()
	}
	if l.generation == 0 || l.unmap == nil {
		return
	}
	memory, unmap, err := e.Map(page+env.GenerationSuffix, 8)
	if err != nil {
		e.Log.Warn("this node cannot keep the machine's count of snapshots in --run-dir, so this start counts as a reboot", "err", err)
		l.page.id.Store(e.Rand.Uint64() | 1)
		return
	}
	defer unmap()
	last := (*atomic.Uint64)(unsafe.Pointer(unsafe.SliceData(memory)))
	if was := last.Load(); was != 0 && was != l.generation {
		e.Log.Warn("this machine was restored from a snapshot of its memory, which counts as a reboot")
		l.page.id.Store(e.Rand.Uint64() | 1)
	}
	last.Store(l.generation) // only now, so that a crash forgets no change
}

// Restored reports whether the machine has been restored from a snapshot since the disk was opened,
// and if so fails the disk with [ErrReverted]. It must be asked after a vote or an acknowledgement
// is decided, and before it leaves. One that a snapshot catches later than that is only a late message.
func (d *Disk) Restored() bool {
	if d.lineage.generation == 0 {
		return false
	}
	if now := d.env.Generation(); now == 0 || now == d.lineage.generation {
		return false
	}
	if d.Err() == nil {
		d.Fail(fmt.Errorf("%w, or saved and resumed: its hypervisor says that it runs from a snapshot", ErrReverted))
	}
	return true
}
