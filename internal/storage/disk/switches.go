package disk

import (
	"os"
	"strings"
	"time"
)

// OFF names the changes to do without: L, late work takes no slices; D, a flush goes first only at the device; P, several mergers.
var offs = os.Getenv("OFF")

func off(s string) bool { return strings.Contains(offs, s) }

// holdSnapshot keeps one open for good, from the time in HOLD_AFTER on.
func holdSnapshot(d *Disk) {
	if after, err := time.ParseDuration(os.Getenv("HOLD_AFTER")); err == nil {
		time.AfterFunc(after, func() { d.DB.NewSnapshot() })
	}
}
