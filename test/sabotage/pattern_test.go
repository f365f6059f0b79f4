package main

import "testing"

func TestASafeguardFollowsItsCode(t *testing.T) {
	s := safeguard{name: "term", find: "m.Term < g.term && g.leads()", put: "!BROKEN && m.Term < g.term && g.leads()"}
	for code, want := range map[string]string{
		"if m.Term < g.term && g.leads() {":                          `if !(sabotaged == "term") && m.Term < g.term && g.leads() {`,
		"if msg.Term < g.vote.term &&\n\tg.vote.leads() {":           `if !(sabotaged == "term") && msg.Term < g.vote.term && g.vote.leads() {`,
		"if m.Term <= g.term && g.leads() {":                         "",
		"a.Term < b.term && b.leads(); c.Term < b.term && b.leads()": "",
	} {
		all := sources{"old.go": "package p", "new.go": code}
		_, err := all.rig(s, []string{"old.go", "new.go"})
		if (err != nil) != (want == "") || err == nil && all["new.go"] != want {
			t.Errorf("%q became %q, %v; want %q", code, all["new.go"], err, want)
		}
	}
}
