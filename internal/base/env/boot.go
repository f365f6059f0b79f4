package env

import (
	"os"

	"github.com/cespare/xxhash/v2"
)

// machineBoot is [Env.Boot]. A container has its machine's, however often it is made anew.
func machineBoot() uint64 {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || len(id) == 0 {
		return 0
	}
	return xxhash.Sum64(id)
}
