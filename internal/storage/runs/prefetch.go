package runs

// Prefetch asks the kernel for what a [View.Get] of the key will read, and does not wait for the device.
// Call it for many keys without rows, and then for them all with rows. The device then has all their reads at once.
// It is only a hint, and leaves errors for the read to find.
func (v *View) Prefetch(key []byte, rows bool) {
	st, hash := v.kinds[kindOf(key)], keyHash{key: key}
	for n := len(st) - 1; n >= 0; n-- {
		r := st[n]
		i := r.find(key)
		if i == len(r.pieces) || !r.pieces[i].contains(key) {
			continue
		}
		f := r.pieces[i].file
		root, err := f.root()
		if err != nil {
			return
		}
		section := root.find(key)
		below, at := &root.below[section], root.entries[section]
		if !rows && below.filter.Load() == nil {
			f.prefetch(extent{at.filter().offset, at.filter().size + at.size}) // its index lies behind it
			continue
		}
		if filter, err := f.filter(root, section); err != nil {
			return
		} else if !mayHave(filter.data, hash.under(f.seed)) {
			continue
		}
		if !rows {
			if below.page.Load() == nil {
				f.prefetch(at.extent)
			}
		} else if index, err := f.cached(&below.page, at.extent, indexPage); err == nil {
			f.prefetch(index.entries[index.find(key)].extent)
		}
		return
	}
}

func (f *file) prefetch(at extent) {
	ds := &f.store.descriptors
	if d := ds.use(f, nil); d != nil {
		_ = d.Prefetch(at.offset, int64(at.size))
		ds.mu.Lock()
		defer ds.mu.Unlock()
		d.release()
	}
}
