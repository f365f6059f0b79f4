package router

import (
	"os"
	"strconv"
	"time"
)

func init() {
	if n, err := strconv.Atoi(os.Getenv("GATHER")); err == nil && n == 0 {
		worthGathering = 1 << 30
	} else if err == nil {
		gatherFor = time.Duration(n) * time.Microsecond
	}
}
