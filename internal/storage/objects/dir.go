package objects

import (
	"errors"
	"io/fs"
	"os"
	"path"

	"golang.org/x/sys/unix"
)

// dir is an open folder. It stays the same one whatever is mounted at its path meanwhile. Unlike an [os.Root]
// it follows links that lead out of it, by which an operator may keep a part of a store on another disk.
type dir struct{ *os.File }

func openDir(name string) (dir, error) {
	file, err := os.OpenFile(name, os.O_RDONLY|unix.O_DIRECTORY, 0)
	return dir{file}, err
}

// call repeats a system call that a signal has interrupted, as they do on network file systems.
func (d dir) call(op, name string, call func(fd int) error) error {
	for {
		if err := call(int(d.Fd())); err == nil {
			return nil
		} else if err != unix.EINTR {
			return &fs.PathError{Op: op, Path: path.Join(d.Name(), name), Err: err}
		}
	}
}

func (d dir) open(name string, flags int) (*os.File, error) {
	var opened int
	if err := d.call("open", name, func(fd int) (err error) {
		opened, err = unix.Openat(fd, name, flags|unix.O_CLOEXEC, 0o600)
		return err
	}); err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(opened), path.Join(d.Name(), name)), nil
}

func (d dir) sub(name string) (dir, error) {
	file, err := d.open(name, os.O_RDONLY|unix.O_DIRECTORY)
	return dir{file}, err
}

// makeSub opens a folder, and makes those on the way that are missing.
func (d dir) makeSub(name string) (dir, error) {
	found, err := d.sub(name)
	if !errors.Is(err, fs.ErrNotExist) || name == path.Dir(name) {
		return found, err
	}
	parent, err := d.makeSub(path.Dir(name))
	if err != nil {
		return dir{}, err
	}
	defer parent.Close()
	name = path.Base(name)
	err = parent.call("mkdir", name, func(fd int) error { return unix.Mkdirat(fd, name, 0o700) })
	if err == nil {
		parent.handOver(name)
		err = parent.Sync()
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return dir{}, err
	}
	return parent.sub(name)
}

func (d dir) create(name string) (*os.File, error) {
	file, err := d.open(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	if err == nil {
		d.handOver(name)
	}
	return file, err
}

// handOver gives what root has made to the folder's owner, who could not read it otherwise.
func (d dir) handOver(name string) {
	var own unix.Stat_t
	if os.Geteuid() == 0 && unix.Fstat(int(d.Fd()), &own) == nil && own.Uid != 0 {
		// A share that refuses this has chosen the owner itself.
		_ = unix.Fchownat(int(d.Fd()), name, int(own.Uid), int(own.Gid), unix.AT_SYMLINK_NOFOLLOW)
	}
}

// find fails unless the name is there.
func (d dir) find(name string) error {
	return d.call("stat", name, func(fd int) error { return unix.Fstatat(fd, name, new(unix.Stat_t), 0) })
}

func (d dir) syncSub(name string) error {
	sub, err := d.sub(name)
	if err != nil {
		return err
	}
	return errors.Join(sub.Sync(), sub.Close())
}

func (d dir) rename(from, to string) error {
	return d.call("rename", to, func(fd int) error { return unix.Renameat(fd, from, fd, to) })
}

func (d dir) link(from, to string) error {
	return d.call("link", to, func(fd int) error { return unix.Linkat(fd, from, fd, to, 0) })
}

func (d dir) removeFile(name string) error {
	return d.call("remove", name, func(fd int) error { return unix.Unlinkat(fd, name, 0) })
}

// removeDir removes only an empty folder, and no link to one.
func (d dir) removeDir(name string) error {
	return d.call("remove", name, func(fd int) error { return unix.Unlinkat(fd, name, unix.AT_REMOVEDIR) })
}
