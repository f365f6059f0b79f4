package host

import (
	"os"
	"strings"
	"time"
)

var (
	batchTime = 2 * time.Millisecond
	oldHost   = strings.Contains(os.Getenv("VARIANT"), "host")
)

func init() {
	if oldHost {
		maxUnpacked = 32 << 10
	}
	if strings.Contains(os.Getenv("VARIANT"), "split") {
		batchTime = 25 * time.Millisecond
	}
}
