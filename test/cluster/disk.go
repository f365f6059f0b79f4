package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

// These faults know nothing of what a node keeps in its data folder. All but
// FillDisk and FreeDisk are for a node that is not running.

// Data is the node's data folder.
func (n *Node) Data() string { return filepath.Join(n.disk, "data") }

func (n *Node) backup() string { return filepath.Join(n.cluster.config.Dir, n.Name+".old") }

// Reboot takes what a reboot would from a node: its page in memory.
func (n *Node) Reboot() error { return env.DefaultRunDir.Remove(n.Data()) }

// EmptyDisk leaves the node an empty data folder.
func (n *Node) EmptyDisk() error {
	return errors.Join(n.logCrash(), os.RemoveAll(n.Data()), os.Mkdir(n.Data(), 0o755))
}

// CopyDisk takes a copy of the data folder for RestoreDisk.
func (n *Node) CopyDisk() error {
	return errors.Join(n.logCrash(), os.RemoveAll(n.backup()), os.CopyFS(n.backup(), os.DirFS(n.Data())))
}

// RestoreDisk puts the copy in place of the data folder.
func (n *Node) RestoreDisk() error {
	return errors.Join(n.logCrash(), os.RemoveAll(n.Data()), os.CopyFS(n.Data(), os.DirFS(n.backup())))
}

// CorruptFile inverts a few bytes of the data folder and says where. Every byte
// is as likely as any other, so it mostly hits the logs and tables.
func (n *Node) CorruptFile(r *rand.Rand) (where string, err error) {
	var victim string
	var size, total int64
	draw := rand.New(rand.NewPCG(r.Uint64(), 0)) // r's later draws must not depend on the files
	err = filepath.WalkDir(n.Data(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err != nil || info.Size() == 0 {
			return err
		}
		if total += info.Size(); draw.Int64N(total) < info.Size() {
			victim, size = path, info.Size()
		}
		return nil
	})
	if err != nil {
		return "", err
	}
	data, err := os.ReadFile(victim)
	if err != nil {
		return "", err
	}
	at := draw.Int64N(size)
	for i := at; i < min(at+16, size); i++ {
		data[i] = ^data[i]
	}
	return fmt.Sprintf("byte %d of %d in %s", at, size, filepath.Base(victim)), os.WriteFile(victim, data, 0o644)
}

// ownDisk gives a node that has never run a file system of its own.
func (n *Node) ownDisk() (err error) {
	if n.tmpfs, err = newTmpfs(); err == nil {
		n.disk = heldPath(n.tmpfs.File)
	}
	return err
}

// FillDisk leaves no free space on the disk of an isolated cluster's first node.
func (n *Node) FillDisk() error {
	if n.tmpfs == nil {
		return fmt.Errorf("%s has no disk of its own to fill", n.Name)
	}
	return n.tmpfs.fill()
}

// FreeDisk undoes FillDisk.
func (n *Node) FreeDisk() error { return n.tmpfs.free() }

func (n *Node) discardDisk() error {
	if n.tmpfs != nil {
		return errors.Join(n.tmpfs.Close(), os.RemoveAll(n.backup()))
	}
	return errors.Join(os.RemoveAll(n.disk), os.RemoveAll(n.backup()))
}
