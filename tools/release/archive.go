package main

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"time"
)

// file is an entry of an archive. A folder's name ends in a slash.
type file struct {
	tar.Header
	data []byte
}

func text(name string, data []byte) file { return file{tar.Header{Name: name, Mode: 0o644}, data} }

// readFolder returns the files below dir, named as if they were below prefix.
func readFolder(dir, prefix string) (files []file, err error) {
	folder := os.DirFS(dir)
	err = fs.WalkDir(folder, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		data, err := fs.ReadFile(folder, name)
		f := text(path.Join(prefix, name), data)
		if info.Mode()&0o100 != 0 {
			f.Mode = 0o755
		}
		files = append(files, f)
		return err
	})
	return files, err
}

func writeTar(w io.Writer, files []file, modified time.Time) error {
	archive := tar.NewWriter(w)
	for _, f := range files {
		f.Size, f.ModTime = int64(len(f.data)), modified
		if err := archive.WriteHeader(&f.Header); err != nil {
			return err
		}
		if _, err := archive.Write(f.data); err != nil {
			return err
		}
	}
	return archive.Close()
}

func writeArchive(path string, files []file, modified time.Time) error {
	out, err := os.Create(path)
	if err != nil {
		return err
	}
	zipped := gzip.NewWriter(out)
	return errors.Join(writeTar(zipped, files, modified), zipped.Close(), out.Close())
}
