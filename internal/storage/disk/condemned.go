package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

// Condemned is a store that was found corrupt or stale. Its rows never change again.
//
// The finding may be a mistake, and one that every replica makes at once. So until the
// store is Superseded it may be the last copy of its shards, and nothing deletes it.
type Condemned struct {
	Path, Reason string
	// Superseded says that the cluster has since been seen whole, with all that this store could add.
	Superseded bool
	// Excused says that an operator has deleted its reason, to let its history count.
	Excused bool

	files  vfs.FS
	number int // in the set-aside folder; zero if no start has moved it there yet
}

// ListCondemned lists the condemned stores of a data folder, oldest first. The node may be running.
// It fails if the folder is in a format that this program does not read.
func ListCondemned(files vfs.FS, dir string) ([]Condemned, error) {
	names, err := files.List(dir)
	if err != nil {
		return nil, err
	}
	if _, err := newestFormat(names); err != nil {
		return nil, fmt.Errorf("data folder %s: %w", dir, err)
	}
	return listCondemned(files, dir)
}

// listCondemned is for a folder whose format has been checked.
func listCondemned(files vfs.FS, dir string) ([]Condemned, error) {
	aside := files.PathJoin(dir, asideName)
	names, err := files.List(aside)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var stores []Condemned
	for _, name := range names {
		if n, err := strconv.Atoi(name); err == nil && n > 0 {
			stores = append(stores, describeCondemned(files, files.PathJoin(aside, name), n))
		}
	}
	slices.SortFunc(stores, func(a, b Condemned) int { return cmp.Compare(a.number, b.number) })
	store := storePath(files, dir)
	condemned, err := look(files, files.PathJoin(store, condemnedName))
	if condemned {
		stores = append(stores, describeCondemned(files, store, 0))
	}
	return stores, err
}

func describeCondemned(files vfs.FS, path string, number int) Condemned {
	c := Condemned{Path: path, Superseded: exists(files, files.PathJoin(path, supersededName)), files: files, number: number}
	if f, err := files.Open(files.PathJoin(path, condemnedName)); err == nil {
		defer f.Close()
		reason, _ := io.ReadAll(f) // a reason that is lost counts as the worse one, in Stale
		c.Reason = strings.TrimSpace(string(reason))
	} else {
		c.Excused = errors.Is(err, fs.ErrNotExist)
	}
	return c
}

// Stale reports whether the store may have been condemned as an old copy, rather than as corrupt.
func (c Condemned) Stale() bool { return !strings.Contains(c.Reason, ErrCorrupt.Error()) }

// Doubted reports whether the store is [Condemned.Stale], and no operator has said that its history may count.
// An old copy may have run elsewhere since it was made, and nothing on it tells.
func (c Condemned) Doubted() bool { return c.Stale() && !c.Excused }

// Forked reports whether the store was condemned with [ErrForked].
func (c Condemned) Forked() bool { return strings.Contains(c.Reason, ErrForked.Error()) }

// GivenUp reports whether the store was condemned with [ErrGivenUp].
func (c Condemned) GivenUp() bool { return strings.Contains(c.Reason, ErrGivenUp.Error()) }

// Damaged reads all of the store's files, and reports whether some bytes in them are bad.
func (c Condemned) Damaged() bool {
	remains, err := c.Open()
	if err != nil {
		return false
	}
	defer remains.Close()
	return IsDamage(remains.Verify())
}

// SetAside lists the stores that this node has set aside, oldest first.
func (d *Disk) SetAside() ([]Condemned, error) {
	stores, err := listCondemned(d.env.FS, d.folder.dir)
	return slices.DeleteFunc(stores, func(c Condemned) bool { return c.number == 0 }), err
}

// Supersede records that the cluster no longer needs a store that was set aside.
func (d *Disk) Supersede(c Condemned) error {
	return d.folder.createFile(c.Path, supersededName, "Its shards were seen whole on other disks. It may be deleted.\n")
}

// Discard deletes a store that was set aside.
func (d *Disk) Discard(c Condemned) error { return d.folder.discard(c.Path) }

// PruneSetAside deletes the superseded stores, but for the last few, which are for people to look at.
func (d *Disk) PruneSetAside() error {
	stores, err := d.SetAside()
	for _, c := range stores[:max(0, len(stores)-keptAside)] {
		if c.Superseded {
			err = errors.Join(err, d.Discard(c))
		}
	}
	return err
}

// Offline is the data folder of a node that is not running, locked for an operator's command.
type Offline struct{ folder *folder }

// OpenOffline changes nothing in the folder.
func OpenOffline(e env.Env, dir string) (*Offline, error) {
	if !exists(e.FS, e.FS.PathJoin(dir, lockName)) {
		return nil, fmt.Errorf("%s is no node's data folder", dir)
	}
	f, err := lockFolder(e, dir)
	if err != nil {
		return nil, err
	}
	return &Offline{f}, nil
}

// Close releases the folder.
func (o *Offline) Close() error { return o.folder.close() }

// A TakeBack is a plan to put the last condemned store back in service, under its own identity.
type TakeBack struct {
	Condemned
	Identity
	folder *folder
}

// PlanTakeBack reads the whole of the last condemned store, and fails unless it can be taken back.
//
// Under its old identity a store votes as if it remembered all that it had promised. So it must
// have lost nothing, and must not have been shown to be an old copy, since the peer that showed
// it may be gone by now. Beyond that it is like any disk at a restart: untrusted until it is checked.
func (o *Offline) PlanTakeBack() (*TakeBack, error) {
	f := o.folder
	stores, err := listCondemned(f.env.FS, f.dir)
	if err != nil {
		return nil, err
	} else if len(stores) == 0 {
		return nil, fmt.Errorf("%s holds no condemned disk", f.dir)
	}
	c := stores[len(stores)-1]
	if c.Path != f.store {
		if err := f.checkVacant(); err != nil {
			return nil, err
		}
	}
	if c.Stale() {
		return nil, fmt.Errorf("%s was found to be an old copy, so it must not vote again; %s", c.Path, f.salvageAdvice())
	}
	remains, err := c.Open()
	if err != nil {
		return nil, fmt.Errorf("nothing can be read from %s: %w", c.Path, err)
	}
	defer remains.Close()
	if err := remains.Verify(); err != nil {
		return nil, fmt.Errorf("%s is damaged, so it must not vote again: %w; %s", c.Path, err, f.salvageAdvice())
	}
	return &TakeBack{c, remains.Identity, f}, nil
}

// Do carries the plan out. After a crash at any step, the store is still condemned.
func (t *TakeBack) Do() error {
	f, files := t.folder, t.folder.env.FS
	if t.Path != f.store {
		if err := f.discard(f.store); err != nil {
			return err
		}
		if err := files.Rename(t.Path, f.store); err != nil {
			return err
		}
		if err := errors.Join(f.syncDir(f.dir), f.syncDir(files.PathDir(t.Path))); err != nil {
			return err
		}
	}
	return errors.Join(files.Remove(files.PathJoin(f.store, condemnedName)), f.syncDir(f.store))
}

// SetAside does for a cluster of one what any other node does by itself as it starts.
func (o *Offline) SetAside() error {
	f := o.folder
	if condemned, err := f.condemned(); err != nil {
		return err
	} else if !condemned {
		return fmt.Errorf("the disk in use in %s is not condemned", f.dir)
	}
	if err := f.setAlone(false); err != nil {
		return err
	}
	return f.setAside()
}

// checkVacant fails unless the store in use, if there is one, has never enrolled and so holds nothing.
func (f *folder) checkVacant() error {
	if found, err := look(f.env.FS, f.store); !found {
		return err
	}
	successor, err := openRemains(f.env.FS, f.store)
	if err != nil {
		return fmt.Errorf("cannot tell whether the disk that took its place holds anything: %w", err)
	}
	defer successor.Close()
	if successor.Node != 0 {
		return fmt.Errorf("the node has since joined its cluster with another disk, so the old one must not vote again; %s", f.salvageAdvice())
	}
	return nil
}

func (f *folder) salvageAdvice() string {
	const advice = "start every node, and if the cluster does not come back by itself, `keelhaul recover` salvages what is sound"
	if f.alone.Load() {
		return "run `keelhaul disk set-aside`, " + advice
	}
	return advice
}
