package checker_test

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
)

func TestErasureCheckTellsSoundAnswersFromWrongOnes(t *testing.T) {
	type glimpse = checker.Glimpse
	sent := []glimpse{
		{Via: "reply", ID: "a", Call: 1, Return: 2, From: 1, To: 1, Shown: []string{"a"}},
		{Via: "reply", ID: "e", Call: 3, Return: 6, From: 2, To: 2, Erases: true},
		{Via: "reply", ID: "b", Call: 7, Return: 8, From: 3, To: 3, Shown: []string{"b"}},
	}
	for name, c := range map[string]struct {
		glimpse
		want checker.Result
	}{
		"a history after it":        {glimpse{Via: "history", Call: 9, Return: 9, From: 1, To: 3, Shown: []string{"b"}, Erasures: []string{"e"}, Last: true}, checker.Held},
		"the data meanwhile":        {glimpse{Via: "state", Call: 4, Return: 5, From: 1, To: 1, Shown: []string{"a"}}, checker.Held},
		"the data afterwards":       {glimpse{Via: "reply", ID: "a", Call: 9, Return: 9, From: 1, To: 1, Shown: []string{"a"}}, checker.Violated},
		"a later turn erased":       {glimpse{Via: "state", Call: 9, Return: 9, From: 1, To: 3}, checker.Violated},
		"an erasure applied twice":  {glimpse{Via: "reply", ID: "e", Call: 9, Return: 9, From: 4, To: 4, Erases: true}, checker.Violated},
		"a feed that does not tell": {glimpse{Via: "feed", Call: 9, Return: 9, From: 1, To: 3, Shown: []string{"b"}}, checker.Violated},
		"a turn that nobody sent":   {glimpse{Via: "state", Call: 9, Return: 9, From: 1, To: 4, Shown: []string{"b"}, Last: true}, checker.Violated},
	} {
		verdicts := checker.Check(&checker.History{Setting: checker.Setting{Erasing: true}, Glimpses: append(slices.Clone(sent), c.glimpse)})
		if v := verdicts[slices.IndexFunc(verdicts, func(v checker.Verdict) bool { return v.Name == checker.Erasure })]; v.Result() != c.want {
			t.Errorf("%s: %v", name, v)
		}
	}
}
