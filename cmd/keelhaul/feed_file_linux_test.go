package main

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestAppendedLinesStayWhole(t *testing.T) {
	dir := t.TempDir()
	clustertest.Need(t, "a small disk", syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=64k"))
	defer syscall.Unmount(dir, syscall.MNT_DETACH)
	path, line := filepath.Join(dir, "feed"), []byte(`{"turn":1}`+"\n")
	must.Do(t, os.WriteFile(path, []byte(`{"torn`), 0o600))
	file := must.Get(os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0))
	defer file.Close()
	if appendLines(file, bytes.Repeat(line, 10_000)) == nil {
		t.Fatal("the disk is not full")
	}
	text := must.Get(os.ReadFile(path))
	if rest := bytes.ReplaceAll(text, line, nil); string(rest) != `{"torn`+"\n" || len(text) < 60_000 {
		t.Errorf("of %d bytes, these are no whole lines: %q", len(text), rest)
	}
}
