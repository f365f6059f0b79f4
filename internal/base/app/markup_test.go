package app

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// Calls' keys are made from the unmarked form, which must stay what encoding/json writes.
func TestUnescapedMarkupKeepsItsMeaningAndItsKeys(t *testing.T) {
	pieces := rapid.SampledFrom([]string{"<", ">", "&", "\u2028", "\u2029", `\`, "u003c", `"`, " ", "\x00", "é"})
	rapid.Check(t, func(t *rapid.T) {
		type message struct {
			Text   string `json:"<t>"`
			Quoted string `json:",string"`
		}
		text := strings.Join(rapid.SliceOf(pieces).Draw(t, "text"), "")
		escaped, _ := json.Marshal(message{text, text})
		plain := UnescapeMarkup(bytes.Clone(escaped))
		var back message
		if err := json.Unmarshal(plain, &back); err != nil || back != (message{text, text}) || !bytes.Equal(Unmarked(plain), escaped) {
			t.Fatalf("%s became %s: %v", escaped, plain, err)
		} else if bytes.Count(plain, []byte("<")) != 1+strings.Count(text, "<") {
			t.Fatalf("%s has escapes left", plain)
		}
	})
}
