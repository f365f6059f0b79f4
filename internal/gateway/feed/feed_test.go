package feed_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

var fed = []actor.Definition{boxes, crates}

func TestTurnsAreAsInTheHistory(t *testing.T) {
	tell(t, fed, func(t *testing.T, s *story) {
		s.Found(1, `"replicas": 1`)
		n := s.Nodes[0]
		if _, answer := s.post(n, "/v1/feed", `{"types": ["box"], "cursor": ""}`); !regexp.MustCompile(`^\{"cursor":"[\w-]+","caught_up":true,"turns":\[\]\}\n$`).Match(answer) {
			t.Errorf("an empty feed is %s", answer)
		}
		s.put("<a/b>", put{Filling: 1})
		s.put("<a/b>", put{Refuse: true})
		s.Must(client.Send(t.Context(), s.Client, "1", actor.Key[crate]("other"), stack{}))
		var history, feed struct{ Turns []map[string]any }
		_, text := n.Get("/v1/actors/box/%3Ca%2Fb%3E/history")
		s.Must(json.Unmarshal([]byte(text), &history))
		for _, turn := range history.Turns {
			turn["type"], turn["key"] = "box", "<a/b>"
		}
		_, answer := s.post(n, "/v1/feed", `{"types": ["box"]}`)
		if s.Must(json.Unmarshal(answer, &feed)); len(feed.Turns) != 2 || !reflect.DeepEqual(feed, history) {
			t.Errorf("the feed is %s, and the history %s", answer, text)
		}
		if both := s.reader(api.FeedRequest{Types: []string{"crate", "box", "box"}}).drain(n); len(both) != 3 {
			t.Errorf("two types have the turns %v", both)
		}
		now := s.reader(api.FeedRequest{Start: api.FeedNow})
		now.drain(n)
		s.put("<a/b>", put{})
		if turns := now.drain(n); len(turns) != 1 || now.first["<a/b>"] != 3 {
			t.Errorf("a reader that began now has %v", now.first)
		}
	})
}

func (s *story) shards() int {
	var view api.Cluster
	_, body := s.Nodes[0].Get("/v1/cluster")
	s.Must(json.Unmarshal([]byte(body), &view))
	return view.Shards.Total
}

func TestReadersGetEveryTurnOnceThroughFailoversSplitsAndMoves(t *testing.T) {
	tell(t, fed, func(t *testing.T, s *story) {
		s.Found(3, `"shards": 3`)
		var parts []*reader
		for _, part := range []string{"1/3", "2/3", "3/3"} {
			parts = append(parts, s.reader(api.FeedRequest{Part: part, Limit: new(7)}))
		}
		sleeper := s.reader(api.FeedRequest{})
		sleeper.drain(s.Nodes...)

		followed := make(chan map[string]uint64)
		ctx, stop := context.WithCancel(t.Context())
		go func() {
			last := map[string]uint64{}
			for page, err := range client.Feed[box](ctx, s.Client, client.FeedOptions{States: true, Limit: 25}) {
				if err != nil && ctx.Err() == nil {
					t.Errorf("the client's feed ended: %v", err)
				}
				for _, c := range page.Changes {
					if last[string(c.Key)]++; uint64(c.Turn.Position) != last[string(c.Key)] || c.StatePosition < last[string(c.Key)] || c.State.Turns != c.StatePosition {
						t.Errorf("record %d of %s is turn %d, with %+v as of %d", last[string(c.Key)], c.Key, c.Turn.Position, c.State, c.StatePosition)
					}
				}
			}
			followed <- last
		}()
		step := func(up ...*memcluster.Node) {
			s.round(40)
			for i, r := range parts {
				r.page(up[i%len(up)])
			}
		}
		step(s.Nodes...)
		s.Nodes[1].Kill()
		step(s.Nodes[0], s.Nodes[2])
		s.Nodes[1].Start()
		for range 3 {
			s.Add().Start()
		}
		for range 12 {
			time.Sleep(5 * time.Second)
			s.round(40)
		}
		if s.shards() <= 3 {
			t.Fatal("the story failed: no shard has split")
		}
		step(s.Nodes...)
		s.Nodes[2].PowerOff()
		step(s.Nodes[3:]...)

		// One part is divided again, and each half goes on from its cursor.
		fifth, sixth := s.reader(api.FeedRequest{Part: "5/6", Cursor: parts[2].Cursor}), s.reader(api.FeedRequest{Part: "0/6", Cursor: parts[2].Cursor})
		time.Sleep(5 * time.Second)
		for _, r := range []*reader{parts[0], parts[1], fifth, sixth, sleeper} {
			r.drain(s.Nodes[3:]...)
		}
		s.wantAll(append(parts, fifth, sixth)...)
		s.wantAll(sleeper)
		time.Sleep(10 * time.Second)
		if stop(); !maps.Equal(<-followed, s.sent) {
			t.Error("the client lacks turns")
		}
	})
}

func metric(n *memcluster.Node, series string) float64 {
	_, page := n.Get("/metrics")
	_, rest, _ := strings.Cut(page, "\n"+series+" ")
	line, _, _ := strings.Cut(rest, "\n")
	value, _ := strconv.ParseFloat(line, 64)
	return value
}

func TestLongPollEndsWithATurnOrItsWait(t *testing.T) {
	tell(t, fed, func(t *testing.T, s *story) {
		s.Found(3)
		n, r := s.Nodes[1], s.reader(api.FeedRequest{WaitMs: 20_000})
		began := time.Now()
		if page := r.page(n); !page.CaughtUp || time.Since(began).Round(time.Second) != 20*time.Second {
			t.Errorf("an idle feed answered %+v after %v", page, time.Since(began))
		}
		for i := range 10 {
			go func() {
				time.Sleep(time.Second) // another type's turn must not end the wait
				s.Must(client.Send(t.Context(), s.Client, "1", actor.Key[crate](fmt.Sprint(i)), stack{}))
				if time.Sleep(8 * time.Second); metric(n, "keelhaul_feed_long_polls") != 1 {
					t.Error("the metrics do not show the reader")
				}
				s.put(fmt.Sprint(i), put{})
			}()
			began = time.Now()
			if page := r.page(n); len(page.Turns) != 1 || time.Since(began) > 9200*time.Millisecond {
				t.Errorf("a turn after 9 s came as %+v after %v", page, time.Since(began))
			}
		}
		if got := metric(n, `keelhaul_feed_records_total{kind="turn"}`); got != 10 {
			t.Errorf("the metrics count %v turns", got)
		}
		began = time.Now()
		if status, answer := s.post(n, "/v1/feed", r.FeedRequest, api.HeaderTimeout, "2000"); status != http.StatusOK || time.Since(began) > 2*time.Second {
			t.Errorf("with a time-out of 2 s it answered %s after %v", answer, time.Since(began))
		}

		r.WaitMs, began = api.MaxFeedWait.Milliseconds(), time.Now()
		go func() {
			time.Sleep(time.Second)
			s.Nodes[0].PowerOff()
			s.Nodes[2].PowerOff()
		}()
		if s.wantProblem(n, r.FeedRequest, api.CodeMinority, ""); time.Since(began) > 10*time.Second {
			t.Errorf("a node in a minority kept its reader for %v", time.Since(began))
		}
	})
}

func TestShardThatIsDownHoldsUpOnlyItsOwnTurns(t *testing.T) {
	tell(t, fed, func(t *testing.T, s *story) {
		s.Found(3, `"replicas": 1`, `"shards": 6`)
		r := s.reader(api.FeedRequest{})
		r.drain(s.Nodes[0])
		s.round(60)
		s.Nodes[2].PowerOff()
		began := time.Now()
		if page := r.page(s.Nodes[1]); page.CaughtUp || len(page.Turns) < 20 || len(page.Turns) == 60 || time.Since(began) > time.Second {
			t.Errorf("it gave %d turns after %v; caught up: %v", len(page.Turns), time.Since(began), page.CaughtUp)
		}
		s.wantProblem(s.Nodes[1], r.FeedRequest, api.CodeUnavailable, "")
		s.wantProblem(s.Nodes[1], `{"types": ["box"]}`, api.CodeUnavailable, "")
		s.Nodes[2].Start()
		time.Sleep(10 * time.Second)
		s.post(s.Nodes[2], "/v1/cluster/vouch", "{}")
		time.Sleep(10 * time.Second)
		r.drain(s.Nodes...)
		s.wantAll(r)
	})
}

func TestReaderFromNowSkipsNoTurnBehindASilentNode(t *testing.T) { readFromNowBehindASilentNode(t, 0) }

func TestReaderFromNowSkipsNoTurnDuringAnUpgrade(t *testing.T) {
	readFromNowBehindASilentNode(t, journal.Baseline)
}

func readFromNowBehindASilentNode(t *testing.T, version uint32) {
	tell(t, fed, func(t *testing.T, s *story) {
		for range 3 {
			s.Add().Config.ClusterVersion = version
		}
		s.Found(3, `"shards": 6`)
		s.round(30)
		time.Sleep(time.Second)
		s.Nodes[2].PowerOff()
		ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
		defer stop()
		var readers sync.WaitGroup
		for range 12 {
			readers.Go(func() {
				turns := 0
				for page, err := range s.Client.Feed(ctx, []string{"box"}, client.FeedOptions{Start: client.FromNow}) {
					if turns += len(page.Turns); err != nil && turns != 30 {
						t.Errorf("a reader got %d of 30 turns, and then: %v", turns, err)
					}
				}
			})
		}
		time.Sleep(500 * time.Millisecond)
		s.round(30)
		readers.Wait()
	})
}

func TestFeedBeginsWithItsDeclarationAndOutlastsARollback(t *testing.T) {
	tell(t, []actor.Definition{plainBoxes}, func(t *testing.T, s *story) {
		s.Found(5, `"shards": 10`)
		s.round(20)
		s.wantProblem(s.Nodes[0], `{"types": ["box"]}`, api.CodeInvalid, "actor.Feed")
		s.deploy(s.Nodes[:1], boxes)
		s.wantProblem(s.Nodes[0], `{"types": ["box"]}`, api.CodeUnavailable, "finish the deploy")
		// Nor does a node of the old build deny it, even for a part in which no shard has begun.
		s.wantProblem(s.Nodes[1], `{"types": ["box"]}`, api.CodeUnavailable, "finish the deploy")
		s.wantProblem(s.Nodes[1], `{"types": ["box"], "part": "2/10"}`, api.CodeUnavailable, "finish the deploy")
		s.deploy(s.Nodes[1:], boxes)

		r, copier := s.reader(api.FeedRequest{}), s.reader(api.FeedRequest{Start: api.FeedCopy})
		if turns := r.drain(s.Nodes...); len(turns) != 0 {
			t.Errorf("the feed has turns from before it was declared: %v", turns)
		}
		if copier.drain(s.Nodes...); len(copier.copied) != 20 {
			t.Errorf("a copy has only %v", copier.copied)
		}
		clear(s.sent)
		s.round(20)
		s.deploy(s.Nodes, plainBoxes)
		s.round(20)
		late := s.reader(api.FeedRequest{})
		for _, r := range []*reader{r, copier, late} {
			r.drain(s.Nodes...)
			if s.wantAll(r); r.first["0"] != 2 {
				t.Errorf("the first turn in the feed is %d", r.first["0"])
			}
		}
	})
}

func TestCopyJoinsTheFeedWithoutAGap(t *testing.T) {
	tell(t, fed, func(t *testing.T, s *story) {
		s.Found(3, `"shards": 3`)
		s.round(50)
		s.put("ended", put{End: true})
		s.Must(client.Send(t.Context(), s.Client, "1", actor.Key[crate]("c"), stack{}))
		var readers []*reader
		for _, part := range []string{"0/2", "1/2"} {
			readers = append(readers, s.reader(api.FeedRequest{Types: []string{"box", "crate"}, Part: part, Start: api.FeedCopy, Limit: new(6)}))
		}
		for i := range 8 { // boxes change, and new ones come, on both sides of the copies
			for _, r := range readers {
				r.page(s.Nodes[i%3])
			}
			s.round(50 + i)
		}
		copied, known := map[string]uint64{}, map[string]uint64{}
		for _, r := range readers {
			r.drain(s.Nodes...)
			for key, position := range r.copied {
				copied[key] += position
			}
			for key, last := range r.last {
				if known[key] += last; r.first[key] > r.copied["box/"+key]+1 {
					t.Errorf("%s was copied as of %d, and its turns begin at %d", key, r.copied["box/"+key], r.first[key])
				}
			}
		}
		if delete(s.sent, "ended"); !maps.Equal(known, s.sent) || len(copied) < 51 || copied["crate/c"] != 1 || copied["box/ended"] != 0 {
			t.Errorf("copied %v\nand followed to %v;\nwant %v", copied, known, s.sent)
		}
	})
}

func TestStatesAreTheLatestAndSayWhichTheyAre(t *testing.T) {
	tell(t, fed, func(t *testing.T, s *story) {
		s.Found(1, `"replicas": 1`, `"shards": 1`)
		s.put("a", put{})
		s.put("b", put{})
		s.put("a", put{Filling: 1})
		s.put("b", put{End: true})
		var got []string
		for _, turn := range s.reader(api.FeedRequest{States: true}).drain(s.Nodes[0]) {
			got = append(got, fmt.Sprintf("%s%d: %s at %d %v", turn.Key, turn.Position, turn.State, turn.StatePosition, turn.Ended))
		}
		want := []string{`a1: {"turns":2,"filling":"x"} at 2 false`, `b1: {"turns":0} at 2 true`, `a2: {"turns":2,"filling":"x"} at 2 false`, `b2: {"turns":0} at 2 true`}
		if !reflect.DeepEqual(got, want) {
			t.Errorf("got %q", got)
		}
	})
}

func TestPagesOfLargeStatesAreBounded(t *testing.T) {
	tell(t, fed, func(t *testing.T, s *story) {
		const filling = 1 << 20
		s.Found(1, `"replicas": 1`, `"shards": 1`)
		for i := range 9 {
			s.put(fmt.Sprint(i), put{Filling: filling})
		}
		turns, copier := s.reader(api.FeedRequest{States: true}), s.reader(api.FeedRequest{Start: api.FeedCopy})
		for _, r := range []*reader{turns, copier} {
			if page := r.page(s.Nodes[0]); len(page.Turns)+len(page.Actors) != limits.FeedFull/filling {
				t.Errorf("a page has %d states", len(page.Turns)+len(page.Actors))
			}
			r.drain(s.Nodes[0])
		}
		if s.wantAll(turns); len(copier.copied) != 9 {
			t.Errorf("the copy has %v", copier.copied)
		}
	})
}

func TestCursorBehindTheRetentionHasExpired(t *testing.T) {
	tell(t, fed, func(t *testing.T, s *story) {
		s.Found(1, `"replicas": 1`, `"shards": 4`, `"retention_ms": 70000`)
		n := s.Nodes[0]
		s.round(20)
		behind, level := s.reader(api.FeedRequest{Limit: new(1)}), s.reader(api.FeedRequest{})
		behind.page(n) // and so has not been to most shards
		level.drain(n)
		time.Sleep(2 * time.Minute)
		s.round(20)
		s.wantProblem(n, behind.FeedRequest, api.CodeExpired, "retention")
		level.drain(n) // it has missed nothing, however old it is
		s.wantAll(level)
		if turns := s.reader(api.FeedRequest{}).drain(n); len(turns) != 20 || turns[0].Position != 2 {
			t.Errorf("a new reader got %v", turns)
		}
		for _, err := range s.Client.Feed(t.Context(), behind.Types, client.FeedOptions{Cursor: behind.Cursor}) {
			if problem, _ := errors.AsType[*client.Error](err); problem == nil || problem.Code != client.CodeExpired {
				t.Fatalf("the client got %v", err)
			}
		}
	})
}

// The two clusters agree in their shards and their counts of recoveries, as two recoveries of one cluster may.
func TestCursorOfAnotherHistoryIsRefused(t *testing.T) {
	tell(t, fed, func(t *testing.T, s *story) {
		s.Found(1, `"replicas": 1`)
		n := s.Nodes[0]
		r := s.reader(api.FeedRequest{})
		s.round(5)
		r.drain(n)
		s.Must(n.Stop())
		n.FS = s.Add().FS
		s.Nodes = s.Nodes[:1]
		s.Found(1, `"replicas": 1`)
		for i := range 10 {
			s.post(n, fmt.Sprintf("/v1/actors/box/%d/put", i%5), "{}", api.HeaderID, fmt.Sprint(i))
		}
		s.wantProblem(n, r.FeedRequest, api.CodeExpired, "another cluster")
	})
}

func TestCursorFromBeforeARestoreHasExpired(t *testing.T) {
	tell(t, fed, func(t *testing.T, s *story) {
		s.Found(3)
		s.round(20)
		old := s.reader(api.FeedRequest{})
		old.drain(s.Nodes...)
		store, err := backup.OpenStore(t.TempDir())
		s.Must(err)
		s.ReplaceByBackup(store)
		s.wantProblem(s.Nodes[0], old.FeedRequest, api.CodeExpired, "restore")

		r := s.reader(api.FeedRequest{Start: api.FeedCopy})
		r.drain(s.Nodes...)
		clear(s.sent)
		s.round(20)
		r.drain(s.Nodes...)
		if s.wantAll(r); len(r.copied) != 20 {
			t.Errorf("the copy has %v", r.copied)
		}
	})
}

func TestCursorFromBeforeAForcedRecoveryHasExpired(t *testing.T) {
	tell(t, fed, func(t *testing.T, s *story) {
		s.Found(3, `"shards": 2`)
		s.round(10)
		time.Sleep(time.Second)
		survivor := s.Nodes[2]
		s.Must(survivor.Stop())
		s.round(10)
		old := s.reader(api.FeedRequest{})
		old.drain(s.Nodes[0])
		s.Nodes[0].PowerOff()
		s.Nodes[1].PowerOff()
		survivor.Start()
		time.Sleep(20 * time.Second)
		s.post(survivor, "/v1/cluster/vouch", "{}")
		time.Sleep(5 * time.Second)
		var plan api.Recovery
		_, answer := s.post(survivor, "/v1/cluster/recover", "{}")
		s.Must(json.Unmarshal(answer, &plan))
		if status, answer := s.post(survivor, "/v1/cluster/recover", api.Recover{Confirm: plan.Confirm}); status != http.StatusOK {
			t.Fatalf("the story failed: %s", answer)
		}
		time.Sleep(20 * time.Second)
		for i := range 30 { // which take the numbers of the lost turns, and more
			s.post(survivor, fmt.Sprintf("/v1/actors/box/%d/put", i%10), "{}", api.HeaderID, fmt.Sprint("new", i))
		}
		s.wantProblem(survivor, old.FeedRequest, api.CodeExpired, "forced recovery")
		if turns := s.reader(api.FeedRequest{}).drain(survivor); len(turns) != 40 {
			t.Errorf("a new reader got %d turns", len(turns))
		}
	})
}

func TestByteOrderMarkChangesNoAnswer(t *testing.T) {
	tell(t, fed, func(t *testing.T, s *story) {
		s.Found(1, `"replicas": 1`)
		for path, body := range map[string]string{"/v1/feed": `{"types": ["box"]}`, "/v1/cluster/nodes": `{"name": "n9", "action": "drain"}`} {
			_, plain := s.post(s.Nodes[0], path, body)
			if _, marked := s.post(s.Nodes[0], path, "\ufeff"+body); string(marked) != string(plain) {
				t.Errorf("%s answers %s, and with the mark %s", path, plain, marked)
			}
		}
	})
}

func TestBadRequestsAreToldWhatIsWrong(t *testing.T) {
	tell(t, fed, func(t *testing.T, s *story) {
		s.Found(1, `"replicas": 1`)
		n := s.Nodes[0]
		cursor := s.reader(api.FeedRequest{Part: "1/2"}).page(n).Cursor
		for members, says := range map[string]string{
			`"limit": 0`: `"limit"`, `"limit": -1`: `"limit"`, `"limit": 1.5`: "limit", `"limit": "5"`: "limit",
			`"wait_ms": -1`: `"wait_ms"`, `"start": "end"`: `"start"`, `"curser": ""`: "curser", `"states": 1`: "states",
			`"part": "3/2"`: `"part"`, `"part": "1/0"`: `"part"`, `"part": "0/0"`: `"part"`, `"part": "-1/2"`: `"part"`, `"part": "2"`: `"part"`,
			`"part": "1/16385"`: `"part"`, `"part": "1/2/3"`: `"part"`, `"part": 2`: "part",
			`"cursor": "nonsense"`: `"cursor"`, `"cursor": 7`: "cursor",
			`"part": "1/2", "cursor": "` + cursor[:len(cursor)-2] + `"`: `"cursor"`,
			`"part": "2/2", "cursor": "` + cursor + `"`:                 "another part",
			`"cursor": "` + cursor + `"`:                                "another part",
		} {
			s.wantProblem(n, `{"types": ["box"], `+members+`}`, api.CodeInvalid, says)
		}
		for _, body := range []string{"", "{}", "[]", "null", `{"types": []}`, `{"types": "box"}`} {
			s.wantProblem(n, body, api.CodeInvalid, `"types"`)
		}
		s.wantProblem(n, api.FeedRequest{Types: []string{"box", "crate"}, Part: "1/2", Cursor: cursor}, api.CodeInvalid, "other types")
		s.wantProblem(n, `{"types": ["barge"]}`, api.CodeUnknownType, "barge")
		s.wantProblem(n, api.FeedRequest{Types: []string{"box"}, Cursor: strings.Repeat("A", 1<<20)}, api.CodeTooLarge, "limit")
		s.put("a", put{})
		if page := s.reader(api.FeedRequest{Limit: new(1 << 40), WaitMs: 1 << 62}).page(n); len(page.Turns) != 1 {
			t.Errorf("a vast limit and wait got %+v", page)
		}
	})
}
