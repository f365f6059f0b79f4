package replication

import (
	"os"
	"strconv"
)

func experiment(name string) int {
	n, _ := strconv.Atoi(os.Getenv(name))
	return n
}

var xOldRounds, xWide = experiment("X_OLD"), experiment("X_WIDE")
var xFree, xSlots, xWhole = experiment("X_FREE"), experiment("X_SLOTS"), experiment("X_WHOLE")
