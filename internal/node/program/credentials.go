package program

import (
	"fmt"
	"os"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
)

// TokenVariable has no flag, since other users can read a command line.
const TokenVariable = "KEELHAUL_TOKEN"

// Credentials reads what the flags --ca and --token-file name. Either may be empty.
func Credentials(caFile, tokenFile string) (c api.Credentials, err error) {
	c.Token = strings.TrimSpace(os.Getenv(TokenVariable))
	if tokenFile != "" {
		if c.Token, err = keys.ReadToken(tokenFile); err != nil {
			return c, fmt.Errorf("--token-file: %w", err)
		}
	}
	if caFile != "" {
		if c.TLS, err = api.Trusting(caFile); err != nil {
			return c, fmt.Errorf("--ca: %w", err)
		}
	}
	return c, nil
}
