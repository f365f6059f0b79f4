package objects

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"path"
)

func temporaryName() string { return ".unfinished-" + rand.Text() }

// nameIfFree gives a whole file a name, unless another has that. A writer may die at any step, and leave only litter.
func nameIfFree(in dir, from, to string) error {
	err := in.link(from, to)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, fs.ErrPermission) {
		return renameIfFree(in, from, to, in.link)
	}
	return err
}

// renameIfFree is for a file system without hard links, where the only way to a name, a rename, replaces what has it.
//
// A file gets its name only from a folder beside that name, the gate. It comes there within a folder of its own,
// by a rename that fails unless the gate is empty or missing. So the gate has one file at a time, and a name that is
// free while a file is in the gate stays free until that file leaves. Nobody waits for a writer that may be dead:
// the next one deletes its file, which can then never get the name.
func renameIfFree(in dir, from, to string, link func(from, to string) error) error {
	own, gate := temporaryName(), ".naming-"+to
	made, err := in.makeSub(own)
	if err != nil {
		return err
	}
	made.Close()
	if err = in.rename(from, path.Join(own, from)); err == nil {
		if err = in.rename(own, gate); err != nil {
			clearGate(in, gate)
			err = in.rename(own, gate)
		}
	}
	if err != nil {
		_, _ = in.removeFile(path.Join(own, from)), in.removeDir(own)
		return errors.New("cannot name a file in a folder without hard links: " + err.Error()) // the name is not taken
	}
	defer in.removeDir(gate)
	from = path.Join(gate, from)
	defer in.removeFile(from)
	// A share's client may remember that a name was missing. For a link it asks the server, before it refuses.
	if err := link(from, to); err == nil || errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := in.find(to); err == nil {
		return fs.ErrExist
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := in.rename(from, to); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.New("another writer is creating " + path.Join(in.Name(), to))
}

// clearGate reports nothing, since the next rename shows whether it has worked.
func clearGate(in dir, gate string) {
	held, err := in.sub(gate)
	if err != nil {
		return
	}
	names, _ := held.Readdirnames(-1)
	held.Close()
	for _, name := range names {
		_ = in.removeFile(path.Join(gate, name))
	}
	_ = in.removeDir(gate)
}
