package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/files"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// What a data folder holds. Facts that must be readable when the store is not
// are kept in the names of files, where damage to contents cannot reach them.
const (
	lockName       = "lock"
	storePrefix    = "store-v"    // and a format: the store, or a file that says which formats it has had since
	clusterPrefix  = "cluster-"   // and its id: in a store that has enrolled, and for good beside it
	condemnedName  = "CONDEMNED"  // inside a store that must not be used again; says why
	supersededName = "SUPERSEDED" // inside a condemned store that the cluster no longer needs
	aloneName      = "alone"      // present while this node is the whole cluster
	baselineName   = "version-12" // present once the node is known not to be in a cluster of an earlier version
	ballastName    = "ballast"    // see ballast.go
	scratchName    = "scratch"
	asideName      = "set-aside" // condemned stores, numbered
)

const (
	// format rises when one program could misread another's store, or take it for a corrupt one.
	format = 5
	// convertedFormat has the same bytes. Naming it shuts out the releases that open format 5
	// while their cluster is below version 12, whose entries they could misread.
	convertedFormat = 6
	// quotingFormat has records that quote entries. A folder names it once its cluster has reached [quotingVersion].
	quotingFormat = 7
	// This program also reads those from oldestFormat, whose name the store keeps, to lastReleasedFormat.
	// Any between that and its own are of builds that were never released.
	oldestFormat, lastReleasedFormat = 2, 3
	// keptAside is how many of the last condemned stores stay even when they are superseded.
	keptAside = 2

	restoreAdvice = "this node is the whole cluster, so no peer can rebuild it: " +
		"`keelhaul disk inspect` shows what is left, and how to get it back; failing that, restore the folder from a backup"
)

// folder is a locked data folder.
type folder struct {
	env                 env.Env
	dir, store, scratch string
	lock                io.Closer
	newest              int // the latest format that the folder names; zero if it is new
	alone               atomic.Bool
	cluster             atomic.Uint64

	mu          sync.Mutex // makes close wait for condemn
	condemnFail error
}

func storePath(files vfs.FS, dir string) string {
	return files.PathJoin(dir, formatName(oldestFormat))
}

// openFolder locks the folder, and clears away what the last run left behind.
func openFolder(e env.Env, dir string) (*folder, error) {
	f, err := lockFolder(e, dir)
	if err != nil {
		return nil, err
	}
	if f.newest == 0 {
		err = f.nameNew()
	} else if f.newest < format { // if a kill came before the name's sync, makeDir has made up for that
		err = errors.New("an earlier release of Keelhaul wrote it, and it has not been upgraded")
	}
	if err == nil {
		if err = f.prepare(); outOfRoom(err) && f.dropBallast() {
			err = f.prepare()
		}
	}
	if err != nil {
		f.lock.Close()
		return nil, fmt.Errorf("data folder %s: %w", dir, err)
	}
	return f, nil
}

func lockFolder(e env.Env, dir string) (*folder, error) {
	f := &folder{
		env:     e,
		dir:     dir,
		store:   storePath(e.FS, dir),
		scratch: e.FS.PathJoin(dir, scratchName),
	}
	err := f.makeDir(dir)
	if err == nil {
		f.lock, err = e.FS.Lock(e.FS.PathJoin(dir, lockName))
	}
	if errors.Is(err, syscall.EAGAIN) {
		return nil, fmt.Errorf("data folder %s is in use by another process; stop that one, or give each node its own --data", dir)
	} else if errors.Is(err, files.ErrLockedHere) {
		return nil, fmt.Errorf("data folder %s is in use by another node of this process, perhaps by another path; give each node its own", dir)
	} else if err != nil {
		return nil, fmt.Errorf("data folder %s cannot be used: %w", dir, err)
	}
	if err := f.readNames(); err != nil {
		f.lock.Close()
		return nil, fmt.Errorf("data folder %s: %w", dir, err)
	}
	return f, nil
}

// readNames checks the format, and loads the facts that the folder keeps in names.
func (f *folder) readNames() error {
	names, err := f.env.FS.List(f.dir)
	if err != nil {
		return err
	}
	if f.newest, err = newestFormat(names); err != nil {
		return err
	}
	for _, name := range names {
		id, ok := strings.CutPrefix(name, clusterPrefix)
		if c, err := strconv.ParseUint(id, 16, 64); ok && err == nil {
			f.cluster.Store(c)
		}
	}
	f.alone.Store(slices.Contains(names, aloneName))
	return nil
}

// newestFormat fails if a folder's names have a format that this program does not read.
func newestFormat(names []string) (newest int, _ error) {
	for _, name := range names {
		version, ok := strings.CutPrefix(name, storePrefix)
		if v, err := strconv.Atoi(version); ok && err == nil {
			if err := checkFormat(v); err != nil {
				return 0, err
			}
			newest = max(newest, v)
		}
	}
	return newest, nil
}

// nameFormat comes before anything is written in the present format. Every program refuses a folder that
// names one which it does not know. The name lies beside the store, so that it covers those set aside too.
func (f *folder) nameFormat(v int) error {
	return f.createFile(f.dir, formatName(v), "The store is in the format that this file's name gives. Earlier programs would misread it.\n")
}

func (f *folder) nameBaseline() error {
	return f.createFile(f.dir, baselineName, "This folder needs no upgrade from before cluster version 12.\n")
}

// nameNew names the format last, so that a crash leaves the folder new, or with both names.
func (f *folder) nameNew() error {
	if err := f.nameBaseline(); err != nil {
		return err
	}
	return f.nameFormat(format)
}

func (f *folder) prepare() error {
	if condemned, err := f.condemned(); err != nil {
		return err
	} else if condemned {
		if f.alone.Load() {
			return fmt.Errorf("%w, as an earlier run found; %s", ErrCorrupt, restoreAdvice)
		}
		if err := f.setAside(); err != nil {
			return fmt.Errorf("setting a condemned store aside: %w", err)
		}
	}
	if err := f.env.FS.RemoveAll(f.scratch); err != nil {
		return err
	}
	return f.makeDir(f.scratch)
}

// setAside moves the store out of the way in one rename, so a crash leaves it
// either condemned or gone.
func (f *folder) setAside() error {
	files := f.env.FS
	aside := files.PathJoin(f.dir, asideName)
	if err := f.makeDir(aside); err != nil {
		return err
	}
	stores, err := listCondemned(files, f.dir)
	if err != nil {
		return err
	}
	next := 1
	for _, c := range stores {
		next = max(next, c.number+1)
	}
	to := files.PathJoin(aside, strconv.Itoa(next))
	if err := files.Rename(f.store, to); err != nil {
		return err
	}
	f.env.Log.Warn("set the old data aside; this node starts empty, and waits for its cluster to rebuild it",
		"kept_in", to, "reason_in", files.PathJoin(to, condemnedName))
	return errors.Join(f.syncDir(aside), f.syncDir(f.dir))
}

// discard deletes a store, if it is there. It is first moved to where the next start
// would clear it away, so that a crash leaves no part of it in its place.
func (f *folder) discard(store string) error {
	files := f.env.FS
	if found, err := look(files, store); !found {
		return err
	}
	to := files.PathJoin(f.scratch, "discarded")
	if err := errors.Join(f.makeDir(f.scratch), files.RemoveAll(to)); err != nil {
		return err
	}
	if err := files.Rename(store, to); err != nil {
		return err
	}
	if err := f.syncDir(files.PathDir(store)); err != nil {
		return err
	}
	return files.RemoveAll(to)
}

// recordCluster notes, unless that is done, that the store has enrolled in c.
func (f *folder) recordCluster(c ident.Cluster) error {
	if have := ident.Cluster(f.cluster.Load()); have != 0 && have != c {
		return fmt.Errorf("it belongs to cluster %v, but holds a store of cluster %v; put each store back in the folder that it came from", have, c)
	}
	name := clusterPrefix + c.String()
	for _, dir := range []string{f.dir, f.store} {
		if exists(f.env.FS, f.env.FS.PathJoin(dir, name)) {
			continue
		}
		if err := f.createFile(dir, name, "This folder belongs to the cluster that this file's name gives.\n"); err != nil {
			return err
		}
	}
	f.cluster.Store(uint64(c))
	return nil
}

// checkNeverEnrolled fails if the store must hold an identity, whatever its rows say.
func (f *folder) checkNeverEnrolled() error {
	name := clusterPrefix + ident.Cluster(f.cluster.Load()).String()
	enrolled, err := look(f.env.FS, f.env.FS.PathJoin(f.store, name))
	if enrolled || f.alone.Load() {
		return errNoIdentity
	}
	return err
}

func (f *folder) condemned() (bool, error) {
	return look(f.env.FS, f.env.FS.PathJoin(f.store, condemnedName))
}

// condemn marks the store so that no node opens it again, unless an operator takes it back.
func (f *folder) condemn(why error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.createFile(f.store, condemnedName, why.Error()+"\n"); err != nil {
		f.condemnFail = fmt.Errorf("could not mark %s as condemned, so move it away by hand: %w", f.store, err)
	}
}

func (f *folder) setAlone(alone bool) error {
	if f.alone.Swap(alone) == alone {
		return nil
	}
	if alone {
		return f.createFile(f.dir, aloneName, "This node is the whole cluster: there is no other copy of its data.\n")
	}
	return errors.Join(f.env.FS.Remove(f.env.FS.PathJoin(f.dir, aloneName)), f.syncDir(f.dir))
}

func (f *folder) close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return errors.Join(f.condemnFail, f.lock.Close())
}

// look reports whether a file is there. It fails if there is no telling.
func look(files vfs.FS, path string) (bool, error) {
	_, err := files.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// exists reports whether a file is known to be there. It is for where a wrong no does no harm.
func exists(files vfs.FS, path string) bool {
	found, _ := look(files, path)
	return found
}

func (f *folder) createFile(dir, name, text string) error {
	file, err := f.env.FS.Create(f.env.FS.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte(text))
	return errors.Join(err, file.Sync(), file.Close(), f.syncDir(dir))
}

// makeDir creates dir and its missing parents so that they survive a power cut.
func (f *folder) makeDir(dir string) error {
	parent := f.env.FS.PathDir(dir)
	if parent == dir {
		return nil
	}
	if err := f.makeDir(parent); err != nil {
		return err
	}
	if exists(f.env.FS, dir) {
		// Whoever made it may not have synced it: mkdir(1), or a run that was
		// killed just then. The parent may be one that we are not allowed to open.
		_ = f.syncDir(parent)
		return nil
	}
	if err := f.env.FS.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return f.syncDir(parent)
}

func (f *folder) syncDir(dir string) error {
	d, err := f.env.FS.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}
