package client

import "testing"

func TestFirstCallOfAMessageIsCreditedWithItsTurn(t *testing.T) {
	const attempt = 7
	took, repeated := outcome{ack: Ack{Position: 1}}, outcome{ack: Ack{Position: 1, Duplicate: true, TakenIn: attempt}}
	old := outcome{ack: Ack{Position: 1, Duplicate: true, TakenIn: attempt - 1}}
	for name, c := range map[string]struct {
		outcomes []outcome
		want     [2]bool // whether each is told that it is a duplicate
	}{
		"the first copy took it":  {[]outcome{took, repeated}, [2]bool{false, true}},
		"the second copy took it": {[]outcome{repeated, took}, [2]bool{false, true}},
		"an earlier call took it": {[]outcome{old, old}, [2]bool{true, true}},
		"the first is in doubt":   {[]outcome{{err: errSilent, uncertain: true}, took}, [2]bool{false, true}},
		"the first was rejected":  {[]outcome{{err: errBadKey()}, took}, [2]bool{false, false}},
	} {
		creditTurns(attempt, []*call{{hash: 1}, {hash: 1, repeat: true}}, c.outcomes)
		if got := [2]bool{c.outcomes[0].ack.Duplicate, c.outcomes[1].ack.Duplicate}; got != c.want {
			t.Errorf("%s: the calls were told %v", name, got)
		}
	}
}
