package disk

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// checkFormat fails unless this program reads a folder that names that format.
func checkFormat(v int) error {
	switch {
	case v == format, v == convertedFormat, v == quotingFormat, oldestFormat <= v && v <= lastReleasedFormat:
		return nil
	case v < oldestFormat:
		return fmt.Errorf("it is in format %d, whose data this program takes only from a backup: run the version that wrote it, "+
			"take a backup with its `keelhaul backup`, and then run this release's `keelhaul restore` on nodes with empty folders (docs/upgrading.md)", v)
	}
	return fmt.Errorf("it is in format %d, which this program does not read; run the version that wrote it", v)
}

// Earlier is a locked data folder that an earlier release has written. That release
// still opens it, until [Earlier.Convert]. Only Convert and [Earlier.Keep] write.
type Earlier struct{ folder *folder }

// OpenEarlier returns nil if dir is no such folder.
func OpenEarlier(e env.Env, dir string) (*Earlier, error) {
	names, _ := e.FS.List(dir) // if that fails, Open says why
	kept := slices.Contains(names, formatName(format)) && slices.Contains(names, baselineName)
	later := slices.Contains(names, formatName(convertedFormat)) || slices.Contains(names, formatName(quotingFormat))
	if kept || later || !slices.ContainsFunc(names, isFormatName) {
		return nil, nil
	}
	f, err := lockFolder(e, dir)
	if err != nil {
		return nil, err
	}
	return &Earlier{f}, nil
}

func formatName(v int) string { return storePrefix + strconv.Itoa(v) }

func isFormatName(name string) bool { return strings.HasPrefix(name, storePrefix) }

// Cluster is the one that the folder belongs to, or zero.
func (e *Earlier) Cluster() ident.Cluster { return ident.Cluster(e.folder.cluster.Load()) }

// Alone reports whether its node was the whole cluster.
func (e *Earlier) Alone() bool { return e.folder.alone.Load() }

// SameFormat reports whether [Open] would take it as it is. Then only its cluster's version tells whether it must be converted.
func (e *Earlier) SameFormat() bool { return e.folder.newest == format }

// Keep notes that the folder needs no conversion, so that the next start need not read it twice.
// The note only saves time, so a disk that has no room for it is not an error here.
func (e *Earlier) Keep() {
	if err := e.folder.nameBaseline(); err != nil {
		e.folder.env.Log.Warn("cannot note that the data folder needs no upgrade", "err", err)
	}
}

// Read shows the store in use and then those that were set aside, latest first, until visit has found
// what it wants. It passes over a store that is too damaged. It fails if one belongs to a node of another name.
func (e *Earlier) Read(name string, visit func(*Remains) (found bool, _ error)) error {
	f := e.folder
	stores, err := ListCondemned(f.env.FS, f.dir)
	if err != nil {
		return err
	}
	for _, store := range slices.Backward(append(stores, Condemned{Path: f.store})) {
		found := false
		remains, err := openRemains(f.env.FS, store.Path)
		if err == nil {
			if err = remains.belongsTo(name); err == nil || store.Path != f.store {
				found, err = visit(remains)
			}
			remains.Close()
		}
		if _, refused := err.(refusal); refused || err != nil && !IsDamage(err) {
			return fmt.Errorf("data folder %s: %w", f.dir, err)
		} else if found {
			break
		}
	}
	return nil
}

// Convert names a new format in the folder, and from then on earlier releases refuse it.
// Nothing else changes, since this program reads their stores as they are. So a crash leaves it done or not done.
func (e *Earlier) Convert() error {
	e.folder.env.Log.Info("upgrading the data folder; earlier releases of Keelhaul will refuse it", "format", convertedFormat)
	if err := e.folder.nameFormat(convertedFormat); err != nil {
		return fmt.Errorf("data folder %s: %w", e.folder.dir, err)
	}
	return nil
}

// Close releases the folder.
func (e *Earlier) Close() error { return e.folder.close() }
