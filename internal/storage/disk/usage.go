package disk

// Usage is how many bytes the store takes, and how many it could before it touched the disk's reserve.
// Both are zero if that cannot be told now.
func (d *Disk) Usage() (used, room uint64) {
	if d.Stalled() {
		return 0, 0
	}
	usage, err := d.env.FS.GetDiskUsage(d.folder.dir)
	d.metrics.mu.Lock()
	defer d.metrics.mu.Unlock()
	if err != nil || d.metrics.db == nil {
		return 0, 0
	}
	used = d.metrics.usedBytes()
	return used, used + usage.AvailBytes - min(usage.AvailBytes, ampleFrom(usage, d.buffer))
}

// usedBytes needs the lock, and an open store.
func (m *metrics) usedBytes() uint64 {
	sorted := m.disk.DB.tree.runs.View()
	defer sorted.Release()
	return m.db.Metrics().DiskSpaceUsage() + uint64(m.disk.DB.log.Size()+sorted.Size())
}
