// Package starter writes the module with which a user begins: an actor, its test and a main.
package starter

import (
	"bytes"
	"context"
	"embed"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"text/template"
)

const keelhaul = "github.com/keelhaul/keelhaul"

//go:embed all:files
var templates embed.FS

// Module is a user's module that is yet to be written.
type Module struct {
	Dir     string // must be missing or empty
	Path    string // as in go.mod
	Source  string // the folder of Keelhaul's own module
	Version string // Keelhaul's

	Log io.Writer // for what the go command says
}

// Create writes the module and fetches what it depends on. If that fails, it takes away what it has written.
func (m Module) Create(ctx context.Context) (err error) {
	if _, err := exec.LookPath("go"); err != nil {
		return fmt.Errorf("actors are written in Go, so install that first: %w", err)
	}
	if m.Source, err = filepath.Abs(m.Source); err != nil {
		return err
	}
	sums, err := m.checksums()
	if err != nil {
		return fmt.Errorf("%s is not Keelhaul's source; name a clone, or a release's source archive once it is unpacked: %w", m.Source, err)
	}
	undo, err := claim(m.Dir)
	if err != nil {
		return err
	}
	if err = m.write(ctx, sums); err != nil {
		err = errors.Join(err, undo())
	}
	return err
}

// checksums returns the source's go.sum, so that the user gets the very dependencies that were tested.
func (m Module) checksums() ([]byte, error) {
	mod, err := os.ReadFile(filepath.Join(m.Source, "go.mod"))
	if err != nil {
		return nil, err
	}
	if first, _, _ := strings.Cut(string(mod), "\n"); strings.TrimSpace(first) != "module "+keelhaul {
		return nil, errors.New("its go.mod is another module's")
	}
	return os.ReadFile(filepath.Join(m.Source, "go.sum"))
}

// claim makes sure of an empty folder, and returns how to put it back as it was. A fresh Git repository counts as empty.
func claim(dir string) (undo func() error, err error) {
	found, err := contents(dir)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return func() error { return os.RemoveAll(dir) }, os.MkdirAll(dir, 0o777)
	case err != nil:
		return nil, err
	case len(found) > 0:
		return nil, fmt.Errorf("%s is not empty; name a new folder", dir)
	}
	return func() error {
		written, err := contents(dir)
		for _, path := range written {
			err = errors.Join(err, os.RemoveAll(path))
		}
		return err
	}, nil
}

func contents(dir string) (paths []string, err error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if entry.Name() != ".git" {
			paths = append(paths, filepath.Join(dir, entry.Name()))
		}
	}
	return paths, err
}

func (m Module) write(ctx context.Context, sums []byte) error {
	if err := errors.Join(m.render(), os.WriteFile(filepath.Join(m.Dir, "go.sum"), sums, 0o666)); err != nil {
		return err
	}
	// Only the second finds that a name such as "log" is the standard library's.
	for _, args := range [][]string{{"mod", "init", "--", m.Path}, {"list", "-find", "."}} {
		if output, err := m.goCommand(ctx, args...).CombinedOutput(); err != nil {
			return fmt.Errorf("cannot start a module named %q (--module gives another name): %w: %s", m.Path, err, strings.Join(strings.Fields(string(output)), " "))
		}
	}
	for _, args := range [][]string{{"mod", "edit", "-require", keelhaul + "@v" + m.Version, "-replace", keelhaul + "=" + m.Source}, {"mod", "tidy"}} {
		cmd := m.goCommand(ctx, args...)
		cmd.Stderr = m.Log
		if err := cmd.Run(); err != nil {
			return fmt.Errorf("go mod %s: %w", args[1], err)
		}
	}
	return nil
}

func (m Module) render() error {
	return fs.WalkDir(templates, "files", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		path := filepath.Join(m.Dir, strings.TrimSuffix(strings.TrimPrefix(name, "files"), ".tmpl"))
		if entry.IsDir() {
			return os.MkdirAll(path, 0o777)
		}
		var text bytes.Buffer
		if err := template.Must(template.ParseFS(templates, name)).Execute(&text, m); err != nil {
			return err
		}
		return os.WriteFile(path, text.Bytes(), 0o666)
	})
}

func (m Module) goCommand(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Dir = m.Dir
	cmd.Env = append(cmd.Environ(), "GOWORK=off") // a workspace above it does not list the module yet
	return cmd
}
