package admission

import (
	"os"
	"time"
)

var KRan, KWait, KQuantum = os.Getenv("RAN") != "", os.Getenv("WAIT") != "", os.Getenv("QUANTUM") != ""
var KRound = func() time.Duration {
	if d, err := time.ParseDuration(os.Getenv("ROUND")); err == nil {
		return d
	}
	return longRound
}()
