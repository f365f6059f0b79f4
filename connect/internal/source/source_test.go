package source

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/connect/internal/config"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestOffsetIsReachedWhenAllBatchesBeforeItAreDone(t *testing.T) {
	for seed := range uint64(200) {
		var p progress
		var items []*item
		for offset := int64(0); offset < 20; offset += 2 {
			batch := p.add([]*kgo.Record{{Offset: offset}, {Offset: offset + 1}}, nil)
			items = append(items, &batch[0], &batch[1])
		}
		done := make([]bool, len(items)+1)
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(items)) {
			if first := p.firstUnanswered(); first != items[slices.Index(done, false)] {
				t.Fatalf("offset %d counts as the first unanswered of %v", first.Offset, done)
			}
			items[i].finish()
			done[i] = true
			if reached, _ := p.reached(); int(reached.Offset) != slices.Index(done, false)&^1 {
				t.Fatalf("offset %d is reached with %v", reached.Offset, done)
			}
		}
	}
}

func TestTrailIsShortAndNeverAheadOfItsTime(t *testing.T) {
	const began = 1_800_000_000
	for _, growth := range []int64{1 << 62, 1000} { // each second for days, and ever less often for years
		marks, now := trail{{0, began}}, int64(began) // an offset is the second at which it was reached
		for i := 0; i < 200_000 && now < began+320_000_000; i++ {
			now += 1 + (now-began)/growth
			if marks = marks.with(time.Unix(now, 0), now); len(marks) >= 60 {
				t.Fatalf("the trail has %d marks", len(marks))
			}
		}
		for ago := int64(1); ago < now-began; ago += 1 + ago/10 {
			if offset, _ := marks.at(time.Unix(now-ago, 0)); offset > now-ago || offset < now-2*ago-3-(now-began)/growth && ago < (now-began)/2 {
				t.Fatalf("for %d s ago it gives the offset of %d s ago", ago, now-offset)
			}
		}
	}
}

func TestResumeGoesBackNoFurtherThanIsSafe(t *testing.T) {
	now, hour := basis{History: "new"}, time.Now().Add(-time.Hour)
	known := descent{Lineage: "one", AllDated: true}
	e := &ends{mapping: mapping{Source: &config.Source{}}, basis: now, descent: known}
	ours := bookmark{basis: basis{History: "old"}, Trail: trail{{0, 10}, {hour.Unix(), 50}, {time.Now().Unix(), 90}}}
	otherRule := bookmark{basis: basis{History: "new", Rule: 1}, Trail: ours.Trail}
	sinceRule := must.Get(Start{}.place(saved{bookmark: otherRule, committed: 80, unsent: 80, end: 100}, e)).bookmark
	restoredSince, both := sinceRule, otherRule
	restoredSince.History, both.History = "old", "old"
	const refused = -1
	for name, c := range map[string]struct {
		start       Start
		bookmark    bookmark
		first, want int64
	}{
		"to where it began":                 {Start{oldest: true}, ours, 0, 10},
		"to what the topic has":             {Start{oldest: true}, ours, 60, 60},
		"to a time":                         {Start{time: hour.Add(2 * clockSlack)}, ours, 0, 50},
		"to a time that a clock may blur":   {Start{time: hour.Add(time.Second)}, ours, 0, 10},
		"to a time that the topic has lost": {Start{time: hour.Add(2 * clockSlack)}, ours, 60, refused},
		"nowhere":                           {Start{}, ours, 0, 90},
		"under another rule":                {Start{oldest: true}, otherRule, 0, refused},
		"to the change of rule":             {Start{oldest: true}, sinceRule, 0, 80},
		"to before the change of rule":      {Start{time: hour}, sinceRule, 0, refused},
		"to the change of rule, though the backup may be older": {Start{oldest: true}, restoredSince, 0, refused},
		"nowhere, over a restore and a change of rule":          {Start{}, both, 95, refused},
		"nowhere, under another rule, after a crash":            {Start{}, otherRule, 0, refused},
	} {
		next, err := c.start.place(saved{bookmark: c.bookmark, descent: known, committed: 90, first: c.first, unsent: 95, end: 100}, e)
		got := next.Offset
		b, _ := readBookmark(next.bookmark.String())
		if err != nil {
			got = refused
		}
		if got != c.want || err == nil && b.basis != now {
			t.Errorf("%s: got %d, %v, %v; want %d", name, got, b, err, c.want)
		}
	}
}

func TestSourceStopsIfRecordsWouldGetOtherIDs(t *testing.T) {
	message := config.Message{Names: map[string]string{"fee": "customs_fee"}}
	first := &mapping{Source: &config.Source{Message: message}}
	before := bookmark{basis: basis{Rule: first.rule()}}
	for _, m := range []*mapping{
		{Source: &config.Source{Message: message, ID: config.Selector{Header: "id"}}},
		{Source: &config.Source{Message: message, Key: config.Selector{Field: "/box"}}},
		{Source: &config.Source{Message: message}, declared: map[string]api.Webhook{"customs_fee": {IDFrom: "/id"}}},
	} {
		if m.goesOnFrom(saved{bookmark: before}) || m.goesOnFrom(saved{bookmark: before, rules: first.rules()}) {
			t.Errorf("it goes on with %+v and %v", m.Source, m.declared)
		}
	}
}

func (m *mapping) goesOnFrom(p saved) bool {
	return (&ends{mapping: *m, basis: basis{Rule: m.rule()}, present: m.rules()}).check(map[int32]saved{0: p}) == nil
}

func TestRuleChangesOnlyIfSomeRecordWouldGetAnotherID(t *testing.T) {
	of := func(id config.Field, names ...string) rules {
		m := mapping{Source: &config.Source{ID: config.Selector{Field: id}, Message: config.Message{Header: "kind", Names: map[string]string{}}}}
		for i := 0; i < len(names); i += 2 {
			m.Message.Names[names[i]] = names[i+1]
		}
		m.declared = map[string]api.Webhook{"refund": {IDFrom: "/id"}}
		return m.rules()
	}
	fees := of("", "a", "fee")
	for name, c := range map[string]struct {
		before, after rules
		same          bool
	}{
		"a kind is added":                       {fees, of("", "a", "fee", "b", "refund"), true},
		"the message declares the file's field": {of("/id", "a", "fee"), of("/id", "a", "refund"), true},
		"two kinds swap their messages":         {of("", "a", "fee", "b", "refund"), of("", "b", "fee", "a", "refund"), false},
		"a kind comes back with another id":     {of("", "b", "fee").after(fees), of("", "a", "refund"), false},
	} {
		if c.before.agree(c.after) != c.same {
			t.Errorf("%s: the rules agree: %v", name, !c.same)
		}
	}
}

func TestRejectionByAnotherDeclarationIsNoFaultOfTheRecord(t *testing.T) {
	for _, body := range []string{`{"id": "other"}`, `{"id": []}`} {
		if problem := (api.Webhook{IDFrom: "/id"}).Fill([]byte(body), new("key"), new("place")); !declaresOtherwise(problem) {
			t.Errorf("%v is held against the record", problem)
		}
	}
}

func TestOffsetThatIsGivenOutAgainHasAnotherID(t *testing.T) {
	var m mapping
	if id := m.place(&kgo.Record{Timestamp: time.UnixMilli(1)}); id == m.place(&kgo.Record{Timestamp: time.UnixMilli(2)}) {
		t.Errorf("both have the id %s", id)
	}
}

func TestOwnIDIsValidIfTheRecordsIs(t *testing.T) {
	m, seen := mapping{Source: &config.Source{Name: "fees", IDs: config.OwnIDs}}, map[string]bool{}
	for length := 1; length <= api.MaxIDBytes+1; length++ {
		id := strings.Repeat("e", length)
		own := m.own(id)
		if api.ValidID(own) != api.ValidID(id) || seen[own] || length <= 119 && !strings.HasPrefix(own, id+"/") {
			t.Errorf("an id of %d bytes becomes %q", length, own)
		}
		seen[own] = true
	}
}

func TestTrailPassesNoRecordAtAnOffsetThatIsGivenOutAgain(t *testing.T) {
	p := &partition{entry: entry{bookmark: bookmark{Trail: trail{{0, 0}, {10, 100}}}}}
	items := p.add([]*kgo.Record{{Offset: 90}, {Offset: 109}}, nil)
	new(offsets).readsFrom(p, 90)
	if offset := p.beforeOpen(100); offset != 90 {
		t.Errorf("a mark would say %d, while 90 has no answer", offset)
	}
	items[0].finish()
	items[1].finish()
	if got, want := p.entry.Trail.with(time.Unix(11, 0), p.beforeOpen(110)), (trail{{0, 0}, {10, 90}, {12, 110}}); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestResumeRefusesATimeAfterTheSourceWentToAnotherCopyOfTheCluster(t *testing.T) {
	const hour = 3_600_000
	for name, c := range map[string]struct {
		ledger, cluster []int64
		time            int64
		refused         bool
	}{
		"a later backup of the old cluster":    {[]int64{2 * hour}, []int64{4 * hour}, 3 * hour, true},
		"one just after the move":              {[]int64{2 * hour}, []int64{4 * hour}, 2*hour + 1000, true},
		"one after a break that both have":     {[]int64{hour, 2 * hour}, []int64{hour, 4 * hour}, 3 * hour, true},
		"one between two moves":                {[]int64{hour, 3 * hour}, []int64{4 * hour}, 2 * hour, true},
		"one whose restore has no date":        {[]int64{2 * hour}, nil, 3 * hour, true},
		"the first backup again":               {[]int64{2 * hour}, []int64{4 * hour}, hour, false},
		"the time that the refusal names":      {[]int64{2 * hour}, []int64{4 * hour}, 2 * hour, false},
		"a backup of the new cluster":          {[]int64{2 * hour}, []int64{2 * hour, 4 * hour}, 3 * hour, false},
		"the oldest date has left the cluster": {[]int64{hour, 2 * hour}, []int64{2 * hour, 4 * hour}, 3 * hour, false},
	} {
		p := saved{bookmark: bookmark{basis: basis{History: "before"}, Trail: trail{{0, 0}}}, descent: descent{"one", c.ledger, true}}
		_, err := Start{time: time.UnixMilli(c.time)}.place(p, &ends{basis: basis{History: "after"}, descent: descent{"one", c.cluster, true}})
		if (err != nil) != c.refused {
			t.Errorf("%s: got %v, and refused should be %t", name, err, c.refused)
		}
	}
}

func TestResumeRefusesATimeUnlessBothDescentsAreKnown(t *testing.T) {
	const hour = 3_600_000
	fed, now := descent{"one", nil, true}, descent{"one", []int64{4 * hour}, true}
	for name, c := range map[string]struct {
		fed, now descent
		refused  bool
	}{
		"both are known":                  {fed, now, false},
		"the ledger has no lineage":       {descent{"", nil, true}, now, true},
		"the cluster tells none":          {fed, descent{"", now.BreaksMs, true}, true},
		"the fed one had an old restore":  {descent{"one", nil, false}, now, true},
		"the backup's had an old restore": {fed, descent{"one", now.BreaksMs, false}, true},
	} {
		p := saved{bookmark: bookmark{basis: basis{History: "before"}, Trail: trail{{0, 0}}}, descent: c.fed}
		e := &ends{basis: basis{History: "after"}, descent: c.now}
		if _, err := (Start{time: time.UnixMilli(3 * hour)}).place(p, e); (err != nil) != c.refused {
			t.Errorf("%s: got %v, and refused should be %t", name, err, c.refused)
		}
		if _, err := (Start{oldest: true}).place(p, e); err != nil {
			t.Errorf("%s: oldest is refused: %v", name, err)
		}
	}
}

func TestEntryOfTheLastReleaseIsRead(t *testing.T) {
	const stored = `{"topic":"t","history":"h","rule":7,"trail":[[9,5]],"began":2,"own_from":5,"offset":6,` +
		`"rules":{"kind_from":"","digests":{"":1}},"breaks_ms":[3],"lineage":"one"}`
	var got entry
	must.Do(t, json.Unmarshal([]byte(stored), &got))
	want := entry{
		bookmark: bookmark{basis: basis{"t", "h", 7}, Trail: trail{{9, 5}}, Began: 2},
		Offset:   6, Rules: rules{Digests: map[string]uint32{"": 1}}, descent: descent{Lineage: "one", BreaksMs: []int64{3}},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

// Brokers keep these texts, so their names may never change.
func TestEntryWithEveryMemberIsReadAndWrittenTheSame(t *testing.T) {
	const mark = `{"topic":"t","history":"h","rule":7,"trail":[[9,5]],"replay":4,"began":2`
	const stored = mark + `,"offset":6,"rules":{"kind_from":"k","digests":{"":1}},"follows":8,` +
		`"lineage":"one","breaks_ms":[3],"all_dated":true,"unsent":10}`
	want := entry{
		bookmark: bookmark{basis: basis{"t", "h", 7}, Trail: trail{{9, 5}}, Replay: 4, Began: 2},
		Offset:   6,
		Rules:    rules{KindFrom: "k", Digests: map[string]uint32{"": 1}},
		Follows:  new(uint32(8)),
		descent:  descent{Lineage: "one", BreaksMs: []int64{3}, AllDated: true},
		Unsent:   new(int64(10)),
	}
	var got entry
	must.Do(t, json.Unmarshal([]byte(stored), &got))
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if written, err := json.Marshal(want); err != nil || string(written) != stored || want.String() != mark+"}" {
		t.Errorf("the entry is written as %s, and its bookmark as %s: %v", written, want.String(), err)
	}
}
