package api

import "github.com/keelhaul/keelhaul/internal/base/ident"

// MaxTokensAbove leaves room below 2^53 for a million recoveries, or sixteen thousand restores.
const MaxTokensAbove ident.Token = 1<<53 - 1<<40

// CheckTokensAbove refuses an operator's token that would leave no such room, since tokens never fall again.
func CheckTokensAbove(t ident.Token) error {
	if t > MaxTokensAbove {
		return Errorf(CodeInvalid, "tokens stay below 2^53, so they cannot be put above %d; the most is %d", t, MaxTokensAbove)
	}
	return nil
}
