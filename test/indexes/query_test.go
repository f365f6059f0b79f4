package indexes_test

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

func TestQueriesFollowEachTurn(t *testing.T) {
	inYard(t, build{byPort, byKilos}, func(y *yard) {
		y.want("port?eq=NLRTM", at("NLRTM"))
		for round := range 3 {
			y.fill(200, round)
			y.send("0", put{End: true})
			y.send("1", put{Box: box{Port: "NLRTM"}, Refuse: true})
			y.send("2", put{Box: y.boxes["2"]})
			y.want("port?eq=NLRTM", at("NLRTM"))
			y.want("port?eq=at+sea", at("nowhere"))
			y.want("port?prefix=NL", in("NL"))
			y.want("kilos?gt=-20&lte=70", func(b box) bool { return b.Kilos > -20 && b.Kilos <= 70 })
			y.want("kilos?gte=70&lt=20", at("nowhere"))
			found := y.want("kilos?", anyBox)
			if !slices.IsSortedFunc(found, func(a, b api.IndexedActor) int { return y.boxes[a.Key].Kilos - y.boxes[b.Key].Kilos }) {
				t.Errorf("not in the order of their values: %v", found)
			} else if first := found[0]; string(first.Value) != fmt.Sprint(y.boxes[first.Key].Kilos) {
				t.Errorf("%s is shown with the value %s", first.Key, first.Value)
			}
		}
	})
}

func TestAnyTextIsAValue(t *testing.T) {
	inYard(t, build{byPort}, func(y *yard) {
		long := strings.Repeat("x", 256)
		texts := []string{"", "\x00", "\x00\x00", "\x00\x01", "a", "a\x00", "a\x00b", "a&b=c/ü", long, long + "1", long + "2"}
		for i, text := range slices.Concat(texts, texts, texts) {
			y.send(fmt.Sprint(i, "/\x00\x00"), put{Box: box{Port: text}})
		}
		for _, text := range texts {
			if y.want("port?eq="+url.QueryEscape(text), at(text)); len(text) <= len(long) {
				y.want("port?prefix="+url.QueryEscape(text), in(text))
				y.want("port?lt="+url.QueryEscape(text), func(b box) bool { return b.Port < text })
				y.want("port?gt="+url.QueryEscape(text), func(b box) bool { return b.Port > text })
			}
		}
	})
}

func TestBadQueriesAreRefused(t *testing.T) {
	inYard(t, build{byPort, byKilos, byDue}, func(y *yard) {
		y.fill(20, 0)
		cursor := get[api.IndexPage](y, "/v1/indexes/box/port?eq=NLRTM&limit=1").Cursor
		for query, words := range map[string]string{
			"port?equals=NLRTM": "a condition is", "port?eq=a&eq=b": "once", "port?eq=%zz": "bad query", "port?limit=0": "1 or more",
			"port?lt=" + strings.Repeat("x", 257): "256 bytes", "kilos?eq=1.5": "an integer", "kilos?prefix=1": "only a text", "due?lt=today": "a time",
			"port?count=yes": "count=true", "port?count=true&limit=5": "no limit",
			"port?cursor=x": "earlier page", "port?cursor=" + cursor[:len(cursor)-2]: "earlier page", "port?eq=DEHAM&cursor=" + cursor: "same query",
		} {
			y.wantError(y.Nodes[0], "box/"+query, http.StatusBadRequest, words)
		}
		y.wantError(y.Nodes[0], "box/kilos?cursor="+cursor, http.StatusGone, "another index")
		y.wantError(y.Nodes[0], "box/colour", http.StatusNotFound, "box/port")
		y.wantError(y.Nodes[0], "crate/port", http.StatusNotFound, "unknown_type")
	})
}

func TestCursorHoldsThroughASplitAndAFailover(t *testing.T) {
	inYard(t, build{byPort, byKilos}, func(y *yard) {
		y.fill(300, 0)
		disturb := func() {
			for range 3 {
				y.Add().Start()
			}
			for began := time.Now(); get[api.Cluster](y, "/v1/cluster").Shards.Total < 8; time.Sleep(time.Second) {
				if y.want("port?eq=DEHAM", at("DEHAM")); time.Since(began) > 3*time.Minute {
					y.t.Fatal("the shards have not split")
				}
			}
			y.Nodes[1].Kill()
		}
		y.want("port?eq=NLRTM", at("NLRTM"), func() { y.want("kilos?", anyBox, disturb) })
	})
}

func TestQueryFailsRatherThanLeaveAShardOut(t *testing.T) {
	memcluster.Run(t, boxes(build{byPort}), func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 6`, `"replicas": 1`)
		y := newYard(t, c)
		y.fill(200, 0)
		for _, n := range y.Nodes[1:] {
			n.Kill()
			y.wantError(y.Nodes[0], "box/port?eq=NLRTM&limit=1", http.StatusServiceUnavailable, "unavailable")
			y.wantError(y.Nodes[0], "box/port?eq=NLRTM&count=true", http.StatusServiceUnavailable, "unavailable")
			n.Start()
			time.Sleep(15 * time.Second)
		}
		y.want("port?eq=NLRTM", at("NLRTM"))
	})
}

func TestListFindsActorsByTheStartOfTheirKeys(t *testing.T) {
	inYard(t, nil, func(y *yard) {
		y.fill(130, 0)
		var keys []string
		for page, more := (api.ActorList{}), true; more; more = page.Next != "" {
			page = get[api.ActorList](y, "/v1/actors/box?prefix=12&limit=4&after="+page.Next)
			for _, a := range page.Actors {
				keys = append(keys, a.Key)
			}
		}
		if slices.Sort(keys); fmt.Sprint(keys) != "[12 120 121 122 123 124 125 126 127 128 129]" {
			t.Errorf("it lists %q", keys)
		}
	})
}
