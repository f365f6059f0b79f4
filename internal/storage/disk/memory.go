package disk

// restingCache is enough for the indexes that a trickle of reads needs.
const restingCache = 4 << 20

// ShrinkCache empties the memtable and the cache of blocks, and keeps the cache small until restore is called.
func (d *Disk) ShrinkCache() (restore func()) {
	if d.DB.recent.Sizes().Active > restingCache/2 {
		d.flusher.begin()
	}
	blocks, pages := d.cache.Reserve(max(0, int(d.cache.MaxSize())-restingCache)), d.DB.tree.runs.ShrinkCache(restingCache/4)
	return func() {
		blocks()
		pages()
	}
}
