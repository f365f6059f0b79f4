package journal_test

import "testing"

// The turns that are taken again share their work differently among a and b, whose earlier mail the receiver has.
// The words are those of [TestMailIsDoubtedOnlyIfItsTrailOverlapsThatOfAnotherEpoch].
func TestBugRecoveryRepeatsMailOfAPool(t *testing.T) {
	for name, c := range map[string]struct{ pieces, doubted string }{
		"no recovery":                   {"a:0:0 b:0:1 a:0:3 b:0:2 a:0:3", ""},
		"a recovery that lost nothing":  {"a:0:0 b:0:1 a:1:3 b:0:2 b:1:4", ""},
		"a takes the work of b":         {"a:0:0 b:0:1 a:1:1 a:1:2", "a"},
		"the lost turn's mail is late":  {"a:0:0 b:1:1 a:0:1", "a"},
		"news holds for its own trail":  {"a:0:0 b:0:1 a:1:1! a:1:1", "a"},
		"and not for that of another's": {"a:0:0 b:0:1 b:0:2 a:1:1! a:1:2", "a a"},
	} {
		t.Run(name, func(t *testing.T) { wantDoubted(t, c.pieces, c.doubted) })
	}
}
