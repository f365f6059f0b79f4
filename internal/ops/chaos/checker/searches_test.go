package checker

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// goodSearches has a shipment that gets a status at 10 s, keeps it at 20 s and changes it at 30 s. The searches are at 25 s.
func goodSearches() *story {
	s := newStory()
	s.send(10*sec, "a", CarrierEvent, Body{Code: "scan-1"})
	s.send(20*sec, "b", Payment, Body{Cents: 1})
	s.send(30*sec, "c", CarrierEvent, Body{Code: "scan-2"})
	at := Exchange{Node: "n1", Call: 25 * sec, Return: 25*sec + ms, Status: 200}
	s.Indexes, s.Searches = true, []Search{
		{ByDigit, "1", "1", []SearchPage{{Exchange: at, Actors: []Found{{"box", 2}}, Cursor: "more"}, {Exchange: at}}},
		{ByStatus, "scan-0", "scan-1", []SearchPage{{Exchange: at, Count: new(1)}}},
	}
	return s
}

func TestSearchesAreHeldAgainstTheJournals(t *testing.T) {
	verdict := func(s *story) Verdict {
		verdicts := Check(&s.History)
		return verdicts[slices.IndexFunc(verdicts, func(v Verdict) bool { return v.Name == Indexes })]
	}
	good := goodSearches()
	var file bytes.Buffer
	if v := verdict(good); v.Result() != Held || good.Save(&file) != nil {
		t.Error(v)
	} else if got, err := Load(&file); err != nil || !reflect.DeepEqual(got, &good.History) {
		t.Errorf("got %s, %v\nwant %s", show(got), err, show(good.History))
	}
	for evidence, spoil := range map[string]func(list, count *Search){
		"missed":        func(list, _ *Search) { list.Pages[0].Actors = nil },
		"twice":         func(list, _ *Search) { list.Pages[1].Actors = list.Pages[0].Actors },
		"stale":         func(list, _ *Search) { list.Pages[0].Actors[0].Position = 1 },
		"no such value": func(list, _ *Search) { list.Pages[0].Actors[0].Position = 3 },
		"not committed": func(list, _ *Search) { list.Pages[0].Actors[0].Position = 4 },
		"got 410":       func(list, _ *Search) { list.Pages[1].Status = 410 },
		"counted 0":     func(_, count *Search) { count.Pages[0].Count = new(0) },
		"counted 1":     func(_, count *Search) { count.From, count.To = "scan-2", "scan-2" },
	} {
		s := goodSearches()
		spoil(&s.Searches[0], &s.Searches[1])
		if v := verdict(s); v.Violations != 1 || !strings.Contains(v.Evidence[0], evidence) {
			t.Errorf("%s: %v", evidence, v)
		}
	}
}
