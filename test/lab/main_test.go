package main

import (
	"strings"
	"testing"
)

func TestAWrongCommandLineIsExplained(t *testing.T) {
	for line, want := range map[string]string{
		"drill bogus":              `no scenario "bogus"`,
		"chaso":                    `unknown command "chaso"`,
		"chaos --replicas 4":       "must be 3 or 5",
		"chaos --program /nowhere": "make build",
	} {
		var said strings.Builder
		c := &cli{out: &said, log: &said}
		if code := c.run(t.Context(), strings.Fields(line)); code != exitUsage || !strings.Contains(said.String(), want) {
			t.Errorf("lab %s ends with %d, and says %s", line, code, &said)
		}
	}
}
