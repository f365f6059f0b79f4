package keys

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// tokenPrefix lets a scanner for leaked secrets know a token.
const tokenPrefix = "keelhaul_"

// Token is an entry of tokens.json. The token itself is shown once and kept
// nowhere. It has 128 random bits, so a plain hash is enough to hide it.
type Token struct {
	api.Grant
	Expires time.Time `json:"expires,omitzero"`
	SHA256  string    `json:"sha256"`
}

type digest = [sha256.Size]byte

var tokenName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

func (t Token) check() error {
	unknown := func(r api.Role) bool {
		return r != api.RoleRead && r != api.RoleSend && r != api.RoleErase && r != api.RoleMetrics && r != api.RoleAdmin
	}
	switch sum, err := hex.DecodeString(t.SHA256); {
	case !tokenName.MatchString(t.Name):
		return errors.New("a token's name is 1 to 63 letters, digits, dots, dashes or underscores")
	case err != nil || len(sum) != sha256.Size:
		return fmt.Errorf("token %s has no good sha256", t.Name)
	case len(t.Roles) == 0 || slices.ContainsFunc(t.Roles, unknown):
		return fmt.Errorf("token %s needs roles, from read, send, erase, metrics and admin", t.Name)
	case t.Has(api.RoleMetrics) && t.Limited():
		return fmt.Errorf("token %s cannot both be limited and have the role admin or metrics, since those span all actors", t.Name)
	case t.Messages != nil && !t.Has(api.RoleSend):
		return fmt.Errorf("token %s is limited to messages, but lacks the role send, which is all that this limits", t.Name)
	case badLimit(t.Types, badName):
		return fmt.Errorf("token %s has the types %q; a type cannot be empty, or have a '/'; name each that it may reach, or give no list at all for every type", t.Name, t.Types)
	case badLimit(t.Messages, badName):
		return fmt.Errorf("token %s has the messages %q; give the name of each that it may send, without its type, or no list at all", t.Name, t.Messages)
	case badLimit(t.KeyPrefixes, func(p string) bool { return !ident.ValidKey(p) }) || len(t.KeyPrefixes) > maxKeyPrefixes:
		return fmt.Errorf("token %s needs 1 to %d key prefixes, each 1 to %d bytes of UTF-8, or no list at all", t.Name, maxKeyPrefixes, ident.MaxKeyBytes)
	}
	return nil
}

// maxKeyPrefixes is small because they travel to the host with each of the token's reads.
const maxKeyPrefixes = 16

// badLimit is true of a list that is there but empty, too: that would grant everything.
func badLimit(list []string, bad func(string) bool) bool {
	return list != nil && len(list) == 0 || slices.ContainsFunc(list, bad)
}

func badName(name string) bool { return strings.TrimSpace(name) == "" || strings.Contains(name, "/") }

// UnmarshalJSON is strict, or a misspelt "types" would grant them all. Every release is, so one that
// does not know a limit refuses the entry. A new limit must therefore be a new field or a new role.
func (t *Token) UnmarshalJSON(text []byte) error {
	type plain Token
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	var fields map[string]any
	if err := cmp.Or(decoder.Decode((*plain)(t)), json.Unmarshal(text, &fields)); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if fields[name] == nil && name != "expires" { // which is how many templates write an empty list
			return fmt.Errorf("token %s has null for %q; give a value, or leave the field out", t.Name, name)
		}
	}
	return t.check()
}

func (t Token) digest() digest {
	sum, _ := hex.DecodeString(t.SHA256) // check has looked at it
	return digest(sum)
}

func parseTokens(text []byte) (tokens []Token, _ error) {
	if err := json.Unmarshal(text, &tokens); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", TokensFile, err)
	}
	return tokens, nil
}

// byDigest refuses entries that disagree on what one token may do.
func byDigest(tokens []Token) (map[digest]*Token, error) {
	index := make(map[digest]*Token, len(tokens))
	for _, t := range tokens {
		if other := index[t.digest()]; other != nil && !reflect.DeepEqual(other, &t) {
			return nil, fmt.Errorf("%s has two entries for one token, %s and %s, and they differ; delete one", TokensFile, other.Name, t.Name)
		}
		index[t.digest()] = &t
	}
	return index, nil
}

// cutShort is true of a file that is still being copied, which says nothing of the tokens that it lacks.
func cutShort(text string) bool {
	err := json.NewDecoder(strings.NewReader(text)).Decode(new(any))
	return err == io.EOF || err == io.ErrUnexpectedEOF
}

// stillListed returns those of some tokens whose entries stand whole and unchanged in a text, whatever lies around them.
func stillListed(tokens map[digest]*Token, text string) (listed []Token) {
	tokens = maps.Clone(tokens)
	for i, c := range text {
		var t Token
		if c == '{' && json.NewDecoder(strings.NewReader(text[i:])).Decode(&t) == nil && reflect.DeepEqual(tokens[t.digest()], &t) {
			delete(tokens, t.digest())
			listed = append(listed, t)
		}
	}
	return listed
}

// Tokens lists the folder's tokens.
func (f Folder) Tokens() ([]Token, error) {
	text, err := os.ReadFile(f.Path(TokensFile))
	if err != nil {
		return nil, err
	}
	return parseTokens(text)
}

// AddToken makes a token and returns it. A zero expires means never.
func (f Folder) AddToken(grant api.Grant, expires time.Time) (string, error) {
	unlock, err := f.lock()
	if err != nil {
		return "", err
	}
	defer unlock()
	tokens, err := f.Tokens()
	if err != nil {
		return "", err
	}
	if slices.ContainsFunc(tokens, func(t Token) bool { return t.Name == grant.Name }) {
		return "", fmt.Errorf("there is a token named %s already; to replace it, add one under another name and then revoke it", grant.Name)
	}
	token := tokenPrefix + rand.Text()
	sum := sha256.Sum256([]byte(token))
	entry := Token{grant, expires.UTC().Truncate(time.Second), hex.EncodeToString(sum[:])}
	if err := entry.check(); err != nil {
		return "", err
	}
	return token, f.writeJSON(TokensFile, append(tokens, entry))
}

// RevokeToken removes every entry that has the name, and every other entry for the same tokens.
func (f Folder) RevokeToken(name string) error {
	unlock, err := f.lock()
	if err != nil {
		return err
	}
	defer unlock()
	tokens, err := f.Tokens()
	if err != nil {
		return err
	}
	revoked := map[digest]bool{}
	for _, t := range tokens {
		if t.Name == name {
			revoked[t.digest()] = true
		}
	}
	if len(revoked) == 0 {
		return fmt.Errorf("%s has no token named %q", f, name)
	}
	return f.writeJSON(TokensFile, slices.DeleteFunc(tokens, func(t Token) bool { return revoked[t.digest()] }))
}

// ReadToken reads a file that holds one token.
func ReadToken(path string) (string, error) {
	text, err := os.ReadFile(path)
	if words := strings.Fields(string(text)); len(words) == 1 {
		return words[0], nil
	}
	if err == nil {
		err = fmt.Errorf("%s should hold one token and nothing else", path)
	}
	return "", err
}
