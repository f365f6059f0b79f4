package gate_test

import "testing"

func TestBugGateTellsTwoMeaningsOfOneFormApart(t *testing.T) {
	type gross struct {
		Cents int64 `json:"gross" store:"Cents"`
	}
	net := message[cents]()
	folded := converting(func(old taxed) cents { return cents{old.Cents + max(old.Tax, 25)} })
	twin := converting(func(old cents) gross { return gross{old.Cents / 3600} })
	checkVerdicts(t, []verdictCase{
		{"a misreading by a rollback over two releases", history(net, message[taxed](), folded), net, "refused"},
		{"a misreading once the Convert is deleted", history(net, twin), message[gross](), "refused"},
	})
}
