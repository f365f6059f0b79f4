package commands

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/ops/dev"
)

// watchEvery is how often "dev" looks at a script's folder.
const watchEvery = 300 * time.Millisecond

// interpreters has the command that runs each kind of script. Node.js runs TypeScript from version 22.18.
var interpreters = map[string]string{".py": "python3", ".js": "node", ".mjs": "node", ".ts": "node", ".mts": "node"}

// commandFor is the worker's command for a script.
func commandFor(script string) (string, error) {
	interpreter, known := interpreters[filepath.Ext(script)]
	if !known {
		return "", fmt.Errorf("%s is no Python, JavaScript or TypeScript file: give any other command to --worker", script)
	} else if _, err := os.Stat(script); err != nil {
		return "", err
	}
	return "exec " + interpreter + " -- '" + strings.ReplaceAll(script, "'", `'\''`) + "'", nil
}

// runAgainOnChange runs a cluster, and starts it again on the same data whenever a source in a folder changes.
// After the first start a failure only waits for the next change.
func runAgainOnChange(ctx context.Context, cfg dev.Config, folder string, check func(context.Context) error) error {
	if cfg.Data == "" {
		data, err := os.MkdirTemp("", "keelhaul-dev-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(data)
		cfg.Data, cfg.Temporary = data, true
	}
	for first := true; ctx.Err() == nil; first = false {
		unchanged, changed := context.WithCancel(ctx)
		go watchSources(unchanged, folder, sourcesIn(folder), changed)
		err := check(unchanged)
		if err == nil {
			err = dev.Run(unchanged, cfg)
		}
		if err != nil && unchanged.Err() == nil {
			if first {
				changed()
				return err
			}
			fmt.Fprintf(cfg.Out, "%v\nWaiting for a file to change. To begin with no data, start dev again.\n", err)
		}
		<-unchanged.Done()
		if ctx.Err() == nil {
			fmt.Fprintln(cfg.Out, "A file has changed.")
		}
	}
	return nil
}

func watchSources(ctx context.Context, folder, known string, changed func()) {
	defer changed()
	for wake.After(ctx, watchEvery) && sourcesIn(folder) == known {
	}
}

// sourcesIn lists the scripts below a folder, with their times. It passes over hidden folders and virtual
// environments.
func sourcesIn(folder string) string {
	var list strings.Builder
	_ = filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil // what cannot be read is not watched
		}
		if entry.IsDir() && path != folder {
			_, notVirtual := os.Stat(filepath.Join(path, "pyvenv.cfg"))
			if entry.Name()[0] == '.' || entry.Name() == "node_modules" || notVirtual == nil {
				return fs.SkipDir
			}
		} else if interpreters[filepath.Ext(path)] != "" {
			if info, err := entry.Info(); err == nil {
				fmt.Fprintln(&list, path, info.Size(), info.ModTime().UnixNano())
			}
		}
		return nil
	})
	return list.String()
}
