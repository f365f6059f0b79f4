package env

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// RunDir is a folder on a file system in memory, where each data folder has one file,
// its page. A page outlives a process but not a reboot, and no restore of a disk touches it.
type RunDir string

// DefaultRunDir is one that every Linux has, and that every user may write to.
const DefaultRunDir RunDir = "/dev/shm"

// linkSuffix makes the name of a page into that of a link to its data folder.
const linkSuffix = ".data"

// GenerationSuffix makes the name of a page into that of the file which keeps its [Env.Generation].
const GenerationSuffix = ".generation"

// StderrSuffix makes it into that of the file which keeps the report of a crash, should the disk fail to.
const StderrSuffix = ".stderr"

func (r RunDir) page(data string) string {
	sum := sha256.Sum256([]byte(absolute(data)))
	return filepath.Join(r.private(), fmt.Sprintf("%x", sum[:12]))
}

func (r RunDir) private() string {
	return filepath.Join(string(r), fmt.Sprint("keelhaul-", os.Geteuid()))
}

// Reserve returns the path of a data folder's page, for [Env.Map]. Until release is
// called no other process can reserve it, as one in another container might try to.
//
// A page is evidence, so Reserve refuses a folder that is on a disk, where a power
// loss or a restore could leave an old version, or that another user could write to.
func (r RunDir) Reserve(data string) (page string, release func(), err error) {
	if err := r.makePrivate(); err != nil {
		return "", nil, err
	}
	page = r.page(data)
	held, err := lock(page)
	for tries := 1; err != nil && tries < 20; tries++ { // another node's sweep holds it for a moment
		time.Sleep(5 * time.Millisecond)
		held, err = lock(page)
	}
	if err != nil {
		return "", nil, err
	}
	_ = os.Symlink(absolute(data), page+linkSuffix) // it may exist, and serves only the sweep
	r.sweep()
	return page, func() { held.Close() }, nil
}

func (r RunDir) makePrivate() error {
	shared, err := os.Stat(string(r))
	switch {
	case err != nil:
		return err
	case !inMemory(string(r)):
		return fmt.Errorf("%s is not on a tmpfs", r)
	case shared.Mode()&0o002 != 0 && shared.Mode()&fs.ModeSticky == 0:
		return fmt.Errorf("any user may replace what is in %s", r)
	}
	if err := os.Mkdir(r.private(), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	own, err := os.Lstat(r.private())
	if err != nil {
		return err
	}
	if !own.IsDir() || own.Mode()&0o022 != 0 || int(own.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return fmt.Errorf("%s is not a folder that only this user can write to", r.private())
	}
	return nil
}

// sweep removes the pages that no process holds and whose data folders are gone.
// To remove a page is always safe: it is what a reboot does.
func (r RunDir) sweep() {
	entries, _ := os.ReadDir(r.private())
	for _, entry := range entries {
		link := filepath.Join(r.private(), entry.Name())
		page, isLink := strings.CutSuffix(link, linkSuffix)
		if !isLink {
			continue
		}
		if _, err := os.Stat(link); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if held, err := lock(page); err == nil {
			_ = errors.Join(remove(page), held.Close())
		}
	}
}

// Remove deletes the page of a node that is not running, as a reboot would.
func (r RunDir) Remove(data string) error { return remove(r.page(data)) }

// RemoveStderr deletes only the file of [StderrSuffix].
func (r RunDir) RemoveStderr(data string) error { return os.RemoveAll(r.page(data) + StderrSuffix) }

func remove(page string) error {
	return errors.Join(os.RemoveAll(page+linkSuffix), os.RemoveAll(page), os.RemoveAll(page+GenerationSuffix), os.RemoveAll(page+StderrSuffix))
}

// lock creates a file if need be, and locks it until it is closed or the process ends.
func lock(path string) (*os.File, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	if syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil {
		// Whoever held the lock before may have removed the file.
		locked, _ := f.Stat()
		if named, _ := os.Stat(path); os.SameFile(locked, named) {
			return f, nil
		}
	}
	f.Close()
	return nil, fmt.Errorf("%s is in use by another process", path)
}

func absolute(path string) string {
	if abs, err := filepath.Abs(path); err == nil {
		return abs
	}
	return path
}
