package files

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// Replace writes a file of the real file system atomically, and so that no power cut undoes it.
func Replace(path string, data []byte, mode fs.FileMode) error {
	temp, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path))
	if err != nil {
		return err
	}
	defer os.Remove(temp.Name())
	_, err = temp.Write(data)
	if err := errors.Join(err, temp.Chmod(mode), temp.Sync(), temp.Close()); err != nil {
		return err
	}
	if err := os.Rename(temp.Name(), path); err != nil {
		return err
	}
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// RemoveUnfinished removes what a crash in [Replace] has left in a folder, of the files whose names are chosen.
// Nobody may be replacing those, and their names must not end in a digit.
func RemoveUnfinished(folder string, chosen func(name string) bool) error {
	entries, err := os.ReadDir(folder)
	for _, entry := range entries {
		temp, hidden := strings.CutPrefix(entry.Name(), ".")
		if name := strings.TrimRight(temp, "0123456789"); hidden && !entry.IsDir() && name != temp && chosen(name) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(folder, entry.Name())))
		}
	}
	return err
}
