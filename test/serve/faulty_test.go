package serve_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/node"
)

// A kernel cannot be made to fail or hold a sync without special devices. So the
// test program doubles as a node, on a real folder whose syncs obey these files
// beside it.
const failSyncs, stallSyncs = ".fail", ".stall"

func serveOnFaultyDisk(args []string) {
	cfg := node.Config{Env: env.System(slog.Default())}
	flags := flag.NewFlagSet("serve", flag.ExitOnError)
	for name, field := range map[string]*string{
		"name": &cfg.Name, "machine": &cfg.Machine, "data": &cfg.Data, "listen": &cfg.Listen, "http": &cfg.HTTP,
	} {
		flags.StringVar(field, name, "", "")
	}
	flags.Bool("insecure", false, "")
	join := flags.String("join", "", "")
	_ = flags.Parse(args)
	cfg.Join = strings.Split(*join, ",")
	cfg.Env.FS = faultyFS{vfs.Default, cfg.Data}
	cfg.Types, _ = actor.Registry(freight.Shipments, freight.Accounts)
	fmt.Fprintln(os.Stderr, node.Run(context.Background(), cfg))
	os.Exit(1)
}

type faultyFS struct {
	vfs.FS
	data string
}

func (f faultyFS) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, c)
	return faultyFile{file, f.data}, err
}

func (f faultyFS) OpenReadWrite(path string, c vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, c, options...)
	return faultyFile{file, f.data}, err
}

type faultyFile struct {
	vfs.File
	data string
}

func (f faultyFile) SyncData() error {
	for exists(f.data + stallSyncs) {
		time.Sleep(10 * time.Millisecond)
	}
	if exists(f.data + failSyncs) {
		return syscall.EIO
	}
	return f.File.SyncData()
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
