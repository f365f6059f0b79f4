package keys

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/test/must"
)

func entry(name, token, more string) string {
	return fmt.Sprintf(`{"name": %q, "roles": ["send"], "sha256": "%x"%s}`, name, sha256.Sum256([]byte(token)), more)
}

func publish(t *testing.T, r *Ring, text string) error {
	must.Do(t, r.folder.write(TokensFile, []byte(text), 0o600))
	return r.reread()
}

func TestADoubtfulEntryGrantsNothing(t *testing.T) {
	limited := entry("a", "A", `, "types": ["order"]`)
	doubtful := []string{limited + "," + entry("a", "A", ""), limited + "," + entry("b", "A", "")}
	for _, limit := range []string{"types", "messages", "key_prefixes"} {
		for _, empty := range []string{`[]`, `null`, `[""]`, `[null]`} {
			doubtful = append(doubtful, entry("a", "A", fmt.Sprintf(`, %q: %s`, limit, empty)))
		}
	}
	for _, entries := range doubtful {
		_, ring := create(t)
		must.Do(t, publish(t, ring, "["+limited+"]"))
		err := publish(t, ring, "["+entries+"]")
		if grant := ring.Grant("A"); err == nil || grant != nil && grant.Covers("account") {
			t.Errorf("%s grants %+v, with the error %v", entries, grant, err)
		}
	}
}

func TestRevokingRemovesEveryEntry(t *testing.T) {
	for _, second := range []string{entry("a", "A", ""), entry("a", "A2", ""), entry("other", "A", "")} {
		f, ring := create(t)
		must.Do(t, f.write(TokensFile, []byte("["+entry("a", "A", "")+","+entry("b", "B", "")+","+second+"]"), 0o600))
		must.Do(t, f.RevokeToken("a"))
		must.Do(t, ring.reread())
		if ring.Grant("A") != nil || ring.Grant("A2") != nil || ring.Grant("B") == nil {
			t.Errorf("beside %s, these are left: %v", second, must.Get(f.Tokens()))
		}
	}
}

func TestAMistakeHoldsBackNoRevocation(t *testing.T) {
	kept := entry("kept", "K", "")
	before := "[" + kept + "," + entry("revoked", "R", "") + "]"
	for what, c := range map[string]struct {
		text            string
		badKey, revokes bool
	}{
		"a stray comma":         {text: "[" + kept + ",]", revokes: true},
		"a byte order mark":     {text: "\ufeff[" + kept + "]", revokes: true},
		"a later release's":     {text: "[" + kept + "," + entry("new", "N", `, "zones": ["a"]`) + "]", revokes: true},
		"a misspelt limit":      {text: "[" + kept + "," + entry("revoked", "R", `, "type": ["a"]`) + "]", revokes: true},
		"a damaged cluster.key": {text: "[" + kept + "]", badKey: true, revokes: true},
		"a copy that began":     {text: ""},
		"half a copy":           {text: before[:len(before)-20]},
	} {
		f, ring := create(t)
		must.Do(t, publish(t, ring, before))
		key := ring.state.Load().cluster
		if c.badKey {
			must.Do(t, f.write(ClusterFile, []byte("?"), 0o600))
		}
		if publish(t, ring, c.text) == nil || ring.Fingerprint() == must.Get(f.Fingerprint()) {
			t.Errorf("%s was taken for sound", what)
		}
		if ring.Grant("K") == nil || ring.Grant("N") != nil || (ring.Grant("R") == nil) != c.revokes {
			t.Errorf("after %s, the grants are %v, %v and %v", what, ring.Grant("K"), ring.Grant("N"), ring.Grant("R"))
		}
		must.Do(t, f.write(ClusterFile, []byte(key), 0o600))
		if err := publish(t, ring, before); err != nil || ring.Grant("R") == nil {
			t.Errorf("after %s, the earlier file is not taken back: %v", what, err)
		}
	}
}
