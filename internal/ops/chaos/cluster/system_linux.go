package cluster

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

func dieWithParent() *syscall.SysProcAttr {
	// A group of its own keeps the terminal's Ctrl-C from being one more fault.
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

const threadNamespace = "/proc/thread-self/ns/net"

func newNamespace() (*namespace, error) {
	var file *os.File
	err := away(func() error { return unix.Unshare(unix.CLONE_NEWNET) }, func() (err error) {
		file, err = os.Open(threadNamespace)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &namespace{file}, nil
}

// do runs f inside the namespace. Sockets and processes that f makes stay there.
func (ns *namespace) do(f func() error) error {
	if ns == nil {
		return f()
	}
	return away(func() error { return enter(ns.File) }, f)
}

// away moves this thread to another namespace, runs f on it, and brings it back.
func away(leave, f func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home, err := os.Open(threadNamespace)
	if err != nil {
		return err
	}
	defer home.Close()
	if err := leave(); err != nil {
		return err
	}
	defer func() {
		if err := enter(home); err != nil {
			// Any goroutine might be run on this thread next, in the wrong network.
			panic(fmt.Sprintf("a thread is stuck in a node's network namespace: %v", err))
		}
	}()
	return f()
}

func enter(ns *os.File) error {
	raw, err := ns.SyscallConn()
	if err != nil {
		return err
	}
	var entered error
	err = raw.Control(func(fd uintptr) { entered = unix.Setns(int(fd), unix.CLONE_NEWNET) })
	return errors.Join(err, entered)
}

// tmpfs is a file system that is mounted nowhere. It lasts while this file is open.
type tmpfs struct{ *os.File }

const tmpfsBytes = 4 << 30

func newTmpfs() (*tmpfs, error) {
	config, err := unix.Fsopen("tmpfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("making a tmpfs: %w", err)
	}
	defer unix.Close(config)
	err = errors.Join(unix.FsconfigSetString(config, "size", strconv.Itoa(tmpfsBytes)), unix.FsconfigCreate(config))
	if err != nil {
		return nil, fmt.Errorf("making a tmpfs: %w", err)
	}
	mount, err := unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("mounting a tmpfs: %w", err)
	}
	return &tmpfs{os.NewFile(uintptr(mount), "tmpfs")}, nil
}

// fill shrinks the file system to what it holds. The kernel refuses if the node
// wrote more meanwhile, so it takes a few tries.
func (t *tmpfs) fill() (err error) {
	for range 100 {
		var stat unix.Statfs_t
		if err := unix.Fstatfs(int(t.Fd()), &stat); err != nil {
			return err
		}
		if err = t.resize(int64(stat.Blocks-stat.Bfree) * int64(stat.Bsize)); err == nil {
			break
		}
	}
	return err
}

func (t *tmpfs) free() error { return t.resize(tmpfsBytes) }

func (t *tmpfs) resize(bytes int64) error {
	config, err := unix.Fspick(int(t.Fd()), "", unix.FSPICK_CLOEXEC|unix.FSPICK_EMPTY_PATH)
	if err != nil {
		return fmt.Errorf("resizing a tmpfs: %w", err)
	}
	defer unix.Close(config)
	return errors.Join(unix.FsconfigSetString(config, "size", strconv.FormatInt(bytes, 10)), unix.FsconfigReconfigure(config))
}
