package journal

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// The date goes into a token as the seconds since tokenYear. maxTokenSeconds, which
// is in 2102, leaves a quarter of a recovery's tokens for fences whatever a clock says.
const (
	tokenYear       = 2000
	maxTokenSeconds = api.TokensPerRecovery / 4 * 3
)

// leastToken is where the tokens of a shard with so many forced recoveries begin.
//
// The count puts them above those of every fence that a recovery has lost, unless it has lost an earlier
// recovery too. No survivor knows of that one, and both then have the same count. Only the date tells them
// apart. A wrong clock can spoil that and nothing else, since a fence's token is always above the last.
func leastToken(recoveries uint32, now func() time.Time) uint64 {
	least := uint64(recoveries) * api.TokensPerRecovery
	if recoveries == 0 || now == nil {
		return least
	}
	seconds := now().Unix() - time.Date(tokenYear, time.January, 1, 0, 0, 0, 0, time.UTC).Unix()
	return least + uint64(min(max(seconds, 0), maxTokenSeconds))
}
