package sim

import (
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelhaul/keelhaul/test/memdisk"
	"github.com/keelhaul/keelhaul/test/smalldisk"
)

// disk is a machine's storage. It outlives the processes that mount it.
type disk struct {
	rand     *rand.Rand
	syncTime time.Duration // at most
	syncing  chan struct{} // offered a value as each sync begins

	mu          sync.Mutex
	files       *vfs.MemFS
	backups     []*vfs.MemFS
	mount       *mount // the only one that may open files or write
	failSyncs   bool
	full        bool
	stalledTill time.Time
	slowBy      time.Duration // each sync takes that much longer
}

// mount is one process's view of a disk.
type mount struct {
	vfs.FS
	disk *disk
}

func newDisk(r *rand.Rand, syncTime time.Duration) *disk {
	return &disk{rand: r, syncTime: syncTime, syncing: make(chan struct{}), files: vfs.NewCrashableMem()}
}

func (d *disk) edit(change func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change()
}

// newMount gives the disk a size, unless that is zero.
func (d *disk) newMount(size int64) vfs.FS {
	m := &mount{disk: d}
	d.edit(func() {
		files := memdisk.Mount(d.files)
		if size > 0 {
			files = smalldisk.New(dataFolder, size).Wrap(files).Sole()
		}
		m.FS, d.mount = errorfs.Wrap(files, errorfs.InjectorFunc(m.before)), m
	})
	return m
}

// unmount keeps a killed process, which takes a while to notice, from writing and
// from opening files. Its successor reuses the names of the tables that it failed
// to write, and Pebble panics if it finds another table under such a name.
func (d *disk) unmount() { d.edit(func() { d.mount = nil }) }

// losePower forgets what was not synced, but for that percentage of its blocks.
func (d *disk) losePower(kept int) {
	d.edit(func() {
		d.files = memdisk.CrashClone(d.files, vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: d.rand})
	})
}

func (d *disk) slowDown(by time.Duration) { d.edit(func() { d.slowBy = by }) }

func (d *disk) slowness() (by time.Duration) {
	d.edit(func() { by = d.slowBy })
	return by
}

func (d *disk) wipe() { d.edit(func() { d.files = vfs.NewCrashableMem() }) }

func (d *disk) backUp() {
	d.edit(func() { d.backups = append(d.backups, memdisk.CrashClone(d.files, vfs.CrashCloneCfg{})) })
}

// restore goes back to any earlier copy.
func (d *disk) restore() {
	d.edit(func() { d.files = memdisk.CrashClone(d.backups[d.rand.IntN(len(d.backups))], vfs.CrashCloneCfg{}) })
}

// restoreLatest goes back to the copy that peers are least likely to know better than.
func (d *disk) restoreLatest() {
	d.edit(func() { d.files = memdisk.CrashClone(d.backups[len(d.backups)-1], vfs.CrashCloneCfg{}) })
}

// readAll visits each file of the data folder, as all are at one moment.
func (d *disk) readAll(visit func(path string, contents []byte)) error {
	var files *vfs.MemFS
	d.edit(func() { files = memdisk.CrashClone(d.files, vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: d.rand}) })
	return readBelow(files, dataFolder, visit)
}

func readBelow(files vfs.FS, path string, visit func(path string, contents []byte)) error {
	if info, err := files.Stat(path); err != nil {
		return err
	} else if info.IsDir() {
		names, err := files.List(path)
		for _, name := range names {
			err = errors.Join(err, readBelow(files, files.PathJoin(path, name), visit))
		}
		return err
	}
	f, err := files.Open(path)
	if err != nil {
		return err
	}
	contents, err := io.ReadAll(f)
	visit(path, contents)
	return errors.Join(err, f.Close())
}

// before runs ahead of each operation, and may delay or fail it.
func (m *mount) before(op errorfs.Op) error {
	if op.Kind.ReadOrWrite() == errorfs.OpIsRead && op.Kind != errorfs.OpOpen {
		return nil
	}
	d := m.disk
	isSync := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
	if isSync {
		select {
		case d.syncing <- struct{}{}:
		default:
		}
	}
	if isSync && seeded {
		var wait time.Duration
		d.edit(func() {
			wait = max(time.Until(d.stalledTill), 0) + d.slowBy + between(d.rand, d.syncTime/10, d.syncTime)
		})
		time.Sleep(wait)
	}

	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case d.mount != m, d.failSyncs && isSync:
		return syscall.EIO
	case d.full && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpCreate):
		return syscall.ENOSPC
	}
	return nil
}

// Lock takes no lock, because a kernel would have released a killed process's.
func (m *mount) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
