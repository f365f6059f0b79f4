package journal

import (
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// leastToken is where the tokens of a shard with so many forced recoveries begin. The cluster's floor is above
// the count's part, which matters only if the shard's last recovery was before cluster version 11.
func leastToken(recoveries uint32, floor func() ident.Token) uint64 {
	least := uint64(recoveries) * api.TokensPerRecovery
	if floor == nil {
		return least
	}
	return max(least, uint64(floor()))
}
