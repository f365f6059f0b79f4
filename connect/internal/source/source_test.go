package source

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/connect/internal/config"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

func TestOffsetIsReachedWhenAllBatchesBeforeItAreDone(t *testing.T) {
	for seed := range uint64(200) {
		var p progress
		var items []*item
		for offset := int64(0); offset < 20; offset += 2 {
			batch := p.add([]*kgo.Record{{Offset: offset}, {Offset: offset + 1}})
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

func TestActorThatChangesPartitionIsNotSentAsNew(t *testing.T) {
	var o origins
	var got []bool
	for _, partition := range []int32{0, 0, 1, 0, 0} {
		got = append(got, o.continues("box", partition))
	}
	if want := []bool{false, true, false, false, true}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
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
	ours := bookmark{basis{History: "old"}, trail{{0, 10}, {hour.Unix(), 50}, {time.Now().Unix(), 90}}}
	otherRule := bookmark{basis{History: "new", Rule: 1}, ours.Trail}
	_, sinceRule, _ := Start{}.place(saved{otherRule, 80, 0, 100}, now)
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
	} {
		got, b, err := c.start.place(saved{c.bookmark, 90, c.first, 100}, now)
		if err != nil {
			got = refused
		}
		if got != c.want || err == nil && readBookmark(b.String(), basis{}).basis != now {
			t.Errorf("%s: got %d, %v, %v; want %d", name, got, b, err, c.want)
		}
	}
}

func TestSourceStopsIfRecordsWouldGetOtherIDs(t *testing.T) {
	message := config.Message{Names: map[string]string{"fee": "customs_fee"}}
	before := bookmark{basis: basis{Rule: (&mapping{Source: &config.Source{Message: message}}).rule()}}
	for _, m := range []*mapping{
		{Source: &config.Source{Message: message, ID: config.Selector{Header: "id"}}},
		{Source: &config.Source{Message: message, Key: config.Selector{Field: "/box"}}},
		{Source: &config.Source{Message: message}, declared: map[string]api.Webhook{"customs_fee": {IDFrom: "/id"}}},
	} {
		if before.check(basis{Rule: m.rule()}, "fees") == nil {
			t.Errorf("it goes on with %+v and %v", m.Source, m.declared)
		}
	}
}

func TestOffsetThatIsGivenOutAgainHasAnotherID(t *testing.T) {
	var m mapping
	if id := m.place(&kgo.Record{Timestamp: time.UnixMilli(1)}); id == m.place(&kgo.Record{Timestamp: time.UnixMilli(2)}) {
		t.Errorf("both have the id %s", id)
	}
}
