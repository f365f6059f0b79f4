package misuse_test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// oddNames are prefixes and neighbours of each other, in bytes that mean something to
// a URL, an address or a row's key. Each is short enough for an id.
var oddNames = []string{
	"a", "a\x00", "a\x00\x00", "a\x01", "b", "\x00", "\x01a", "a/", "a/b", "/", "//", "a%2F", "a#", "a?b", " a", "a ", "a+", "a\n",
	".", "..", "history", "collections", "shelf/a", "\x7f", "\u00ff", "\u2028", "\ufffd", "\U0010ffff", "\U0010ffff\U0010ffff",
	strings.Repeat("k", 121), strings.Repeat("k", 122), strings.Repeat("k", 128), // an address's length takes a second byte at 128
}

// shelf keeps a name as an item, a timer and a receiver, and counts what comes of those.
type shelf struct{ Fired, Received int }

const (
	books   actor.Collection[shelf, string, string] = "books"
	booksII actor.Collection[shelf, string, string] = "books.2"
)

type stock struct{ Name string }

func (m stock) Apply(t *actor.Turn[shelf]) error {
	books.Put(t, m.Name, string(t.Key()))
	booksII.Put(t, m.Name, "")
	t.SetTimer(m.Name, time.Minute, tally{Timer: true})
	actor.Send(t, actor.Key[shelf](m.Name), tally{})
	return nil
}

type tally struct{ Timer, End bool }

func (m tally) Apply(t *actor.Turn[shelf]) error {
	switch {
	case m.End:
		t.End()
	case m.Timer:
		t.State.Fired++
	default:
		t.State.Received++
	}
	return nil
}

var shelves = []actor.Definition{actor.Define("shelf", actor.On[stock]("stock"), actor.On[tally]("tally"), actor.Holds(books), actor.Holds(booksII))}

func TestOddNamesAreNeverTakenForEachOther(t *testing.T) {
	memcluster.Run(t, shelves, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 2`)
		var oddIDs []string
		for _, name := range oddNames {
			if !api.ValidID(name) {
				name = url.QueryEscape(name) + "!"
			}
			oddIDs = append(oddIDs, name)
		}
		for _, key := range oddNames {
			for i, name := range oddNames {
				c.Must(client.Send(t.Context(), c.Client, oddIDs[i], actor.Key[shelf](key), stock{name}))
			}
		}
		const ended = "a"
		c.Must(client.Send(t.Context(), c.Client, "end", ended, tally{End: true}))
		time.Sleep(2 * time.Minute)

		all := slices.Sorted(slices.Values(oddNames))
		for _, key := range oddNames {
			want, items := shelf{len(all), len(all)}, all
			if key == ended {
				want, items = shelf{}, nil
			}
			var state struct{ State shelf }
			path := "/v1/actors/shelf/" + url.PathEscape(key)
			if getJSON(t, c, path, &state); state.State != want {
				t.Errorf("%q has %+v", key, state.State)
			}
			var got, ids []string
			for page := (api.Items{}); len(got) == 0 || page.Next != ""; {
				after := url.QueryEscape(page.Next)
				page = api.Items{}
				if getJSON(t, c, path+"/collections/books?limit=3&after="+after, &page); len(page.Items) == 0 {
					break
				}
				for _, item := range page.Items {
					got = append(got, item.Key)
				}
			}
			for turn, err := range c.Client.History(t.Context(), "shelf", key, 1) {
				if c.Must(err); turn.Message == "stock" {
					ids = append(ids, turn.ID)
				}
			}
			if !slices.Equal(got, items) || !slices.Equal(ids, oddIDs) {
				t.Errorf("%q has the items %q and the ids %q", key, got, ids)
			}
		}

		var listed []string
		for after, more := "", true; more; more = after != "" {
			var page api.ActorList
			getJSON(t, c, "/v1/actors/shelf?limit=1&after="+after, &page)
			for _, a := range page.Actors {
				listed = append(listed, a.Key)
			}
			after = page.Next
		}
		if listed = append(listed, ended); !slices.Equal(slices.Sorted(slices.Values(listed)), all) {
			t.Errorf("the list has %q", listed)
		}

		// A row that does not decode fails the disk, so a cursor must not be able to pass for one.
		random := rand.NewChaCha8([32]byte{})
		for i := range 300 {
			cursor := make([]byte, i%12)
			if random.Read(cursor); len(cursor) > 0 {
				cursor[0] %= 0x41 // most are in some slice
			}
			for _, path := range []string{"/v1/actors/shelf", "/v1/parked", "/v1/refused", "/v1/actors/shelf/b/collections/books"} {
				path = fmt.Sprint(path, "?after=", base64.RawURLEncoding.EncodeToString(cursor))
				if status, body := c.Nodes[i%3].Get(path); status != http.StatusOK && status != http.StatusBadRequest {
					t.Fatalf("%s: %s", path, body)
				}
			}
		}
	})
}

func getJSON(t *testing.T, c *memcluster.Cluster, path string, into any) {
	t.Helper()
	status, body := c.Nodes[1].Get(path)
	if status != http.StatusOK {
		t.Fatalf("%s: %s", path, body)
	}
	c.Must(json.Unmarshal([]byte(body), into))
}
