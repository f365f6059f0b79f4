package recovery

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A random id cannot order the tokens of two recoveries that never met. Only a clock can, or the operator.
// So a floor is [api.DatedTokens], plus the seconds since tokenYear, each worth [TokensPerSecond].
const (
	tokenYear = 2000
	// lastSecond is in 2102, and leaves a quarter of the dated tokens whatever a clock says.
	lastSecond = 3 << 30

	// Half of TokensPerSecond is more fences than any shard goes through. The other half is for [Stagger].
	TokensPerSecond = 1 << 20
	// lastFloor leaves a thousand seconds' worth below 2^53.
	lastFloor = 1<<53 - 1<<30
)

// TokenFloor is where the tokens of every shard begin after a recovery or a restore. It is above those that
// followed the known ones, and above those of any recovery that is not known if that was earlier by the clocks.
func TokenFloor(now time.Time, known ident.Token) (ident.Token, error) {
	if known > lastFloor {
		return 0, api.Errorf(api.CodeInvalid, "tokens stay below 2^53, and there is no room above %d", known)
	}
	seconds := now.Unix() - time.Date(tokenYear, time.January, 1, 0, 0, 0, 0, time.UTC).Unix()
	byDate := api.DatedTokens + ident.Token(min(max(seconds, 0), lastSecond))*TokensPerSecond
	return max(byDate, known+TokensPerSecond), nil
}

// Stagger raises a floor by a part of its history's random id. Two histories may have the same floor, and would
// otherwise give the same token to different turns at one position, which a watcher takes for the same turn.
func Stagger(floor ident.Token, id ident.History) ident.Token {
	return floor + ident.Token(id%(TokensPerSecond/2))
}

// Count is what a read tells of a shard's recoveries and restores. It is zero if the shard has had none, and rises with each.
// It goes by the second of the floor, since two histories may have had equally many, and differ at the read's position.
func Count(epoch uint32, floor ident.Token) uint32 {
	if epoch == 0 || floor < api.DatedTokens {
		return epoch
	}
	return max(epoch, uint32((floor-api.DatedTokens)/TokensPerSecond))
}
