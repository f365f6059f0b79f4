package wal

import (
	"errors"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/base/files"
)

// A log that is closed has torn nothing, so a replay must reach its end. That end is kept in the
// name of an empty file, where damage to the segments cannot take it along. It stays true when
// the log is opened again, since positions only rise.
const closedFormat = "closed-at-%d-%d"

func closedName(end Position) string { return fmt.Sprintf(closedFormat, end.Segment, end.Offset) }

// closedAt lists where the log ended when it was closed. A crash can leave more than one.
func (f Folder) closedAt() (ends []Position, err error) {
	names, err := f.FS.List(f.Dir)
	for _, name := range names {
		var end Position
		if _, err := fmt.Sscanf(name, closedFormat, &end.Segment, &end.Offset); err == nil && name == closedName(end) {
			ends = append(ends, end)
		}
	}
	return ends, err
}

// recordClose notes that all before end is fsynced.
func (f Folder) recordClose(end Position) error {
	earlier, err := f.closedAt()
	if err != nil {
		return err
	}
	file, err := f.FS.Create(f.FS.PathJoin(f.Dir, closedName(end)), files.Log)
	if err != nil {
		return err
	}
	for _, old := range earlier {
		if old != end {
			_ = f.FS.Remove(f.FS.PathJoin(f.Dir, closedName(old))) // it is only litter
		}
	}
	return errors.Join(file.Close(), f.syncDir())
}

// RecordEveryEnd has the end of each frame recorded as a close would, before anybody hears that it is
// durable. Damage to the last frames then cannot pass for a crash. It takes a second fsync.
func (l *Log) RecordEveryEnd(on bool) { l.everyEnd.Store(on) }

func (l *Log) recordEnd(end Position) error {
	f, last := l.ring.Folder, l.recorded
	if l.recorded = end; last.Segment == 0 {
		return f.recordClose(end)
	}
	if err := f.FS.Rename(f.FS.PathJoin(f.Dir, closedName(last)), f.FS.PathJoin(f.Dir, closedName(end))); err != nil {
		return err
	}
	return f.syncDir()
}

func (f Folder) syncDir() error {
	dir, err := f.FS.OpenDir(f.Dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
