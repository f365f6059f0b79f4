package journal

import (
	"bytes"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// DeletingItems is a job that deletes the items that have a value, but for those whose names keep picks.
func DeletingItems(value string, keep func(name string) (kept, waits bool)) *SweepJob {
	return &SweepJob{
		id: 0xff, kinds: []kind{kindItem},
		picks: func(r sweptRow) bool { return bytes.HasPrefix(r.value, []byte(value)) },
		revise: func(a *Actor, rows []sweptRow, v *Visit) (Aside, error) {
			var doomed []sweptRow
			for _, r := range rows {
				if kept, waits := keep(string(r.name)); kept {
					v.Leave(string(r.name), "it is kept", waits)
				} else {
					doomed = append(doomed, r)
				}
			}
			if len(doomed) == 0 {
				return nil, nil
			}
			return deleteRows(a, doomed, v)
		},
	}
}

// Reopen does what a turn does that writes a row which the job must see.
func (w *Sweep) Reopen(slice ident.Slice) {
	w.s.enqueue(func(b *batch) int { return w.progress.reopen(b, slice) })
}

// UndoErasure does to an erasure what a host before cluster version 14 could.
func UndoErasure(d *Draft) error {
	d.redactUpTo(0)
	return nil
}
