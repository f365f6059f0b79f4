package keys

import (
	"fmt"
	"os"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/setting"
)

// TokenVariable has no flag, since other users can read a command line.
const TokenVariable = "KEELHAUL_TOKEN"

// ReadCredentials reads the files of a command's --ca and --token-file, if it has them. The token is otherwise the environment's.
func ReadCredentials(caFile, tokenFile string) (c api.Credentials, err error) {
	if tokenFile != "" {
		if c.Token, err = ReadToken(tokenFile); err != nil {
			return c, fmt.Errorf("--token-file: %w", err)
		}
	} else if c.Token, err = api.ParseToken(os.Getenv(TokenVariable)); err != nil {
		return c, fmt.Errorf("$%s: %w", TokenVariable, err)
	}
	if caFile != "" {
		if c.TLS, err = api.Trusting(caFile); err != nil {
			return c, fmt.Errorf("--ca: %w", err)
		}
	}
	return c, nil
}

// ReadToken reads a file that holds one token.
func ReadToken(path string) (string, error) {
	text, err := setting.ReadFile(path)
	if err != nil {
		return "", err
	}
	token, err := api.ParseToken(string(text))
	if err != nil || token == "" {
		return "", fmt.Errorf("%s should hold one token and nothing else, not even quotes, and be saved as UTF-8", path)
	}
	return token, nil
}
