package runs

import "math"

// Pin says that the view may be held for hours, until unpin is called. To rewrite one of its files then frees
// nothing, so such work must fit in [Room.Lasting]. Newer files are merged as ever, however short the disk is.
func (v *View) Pin() (unpin func()) {
	v.addPins(1)
	return func() { v.addPins(-1) }
}

func (v *View) addPins(n int64) {
	for p := range v.pieces() {
		p.file.pins.Add(n)
	}
}

func (f *file) pinned() bool { return f.pins.Load() > 0 }

// pinnedFrom is the most by which a merge of the runs, from a key on, can add to the disk for as long as the pins last.
func (st stack) pinnedFrom(key []byte) (bytes int64) {
	for _, p := range st.overlapping(Span{Start: key}) {
		if p.file.pinned() {
			bytes += p.bytes
		}
	}
	return bytes
}

func (m *merge) pinnedIn(v *View) int64 {
	return v.kinds[m.kind].numbered(m.oldest, m.newest).pinnedFrom(m.from)
}

// affordable is the newest runs of a kind, as many as the pins leave room to merge. A merge that
// took in older ones would wait for the pins' end, and keep the dead rows of the newer ones until then.
func (s *Store) affordable(v *View, kind int, room Room) stack {
	runs := v.kinds[kind]
	for _, m := range s.merges {
		if m.kind == kind && m.pinnedIn(v) > room.Lasting {
			runs = runs.numbered(m.newest+1, math.MaxInt64)
		}
	}
	for i := len(runs) - 1; i >= 0; i-- {
		if room.Lasting -= runs[i : i+1].pinnedFrom(nil); room.Lasting < 0 {
			return runs[i+1:]
		}
	}
	return runs
}
