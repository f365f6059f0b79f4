package sim

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

func TestKilledProcessCannotOpenItsSuccessorsFiles(t *testing.T) {
	const table = "000018.sst"
	d := newDisk(env.Seeded(1, 0), 0)
	killed := d.newMount(0)
	d.unmount()
	successor := d.newMount(0)
	if _, err := successor.Create(table, vfs.WriteCategoryUnspecified); err != nil {
		t.Fatal(err)
	}

	if _, err := successor.Open(table); err != nil {
		t.Errorf("the successor cannot open its own table: %v", err)
	}
	if _, err := killed.Open(table); !errors.Is(err, syscall.EIO) {
		t.Errorf("the killed process's open returned %v, want EIO", err)
	}
}
