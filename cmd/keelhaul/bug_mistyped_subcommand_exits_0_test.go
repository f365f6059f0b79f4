package main

import "testing"

func TestBugMistypedSubcommandExits0(t *testing.T) {
	for line, pattern := range map[string]string{
		"node drian n1":            `unknown command "drian"`,
		"token remove keys feed":   `unknown command "remove"`,
		"keys rotat keys":          `unknown command "rotat"`,
		"disk inspec data":         `unknown command "inspec"`,
		"watch a/b --last-token 5": "needs --from",
	} {
		expect(t, line, exitUsage, pattern)
	}
	expect(t, "node", exitOK, "Usage")
}
