package security_test

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/node"
	"github.com/keelhaul/keelhaul/test/memnet"
)

var crates = actor.Define("crate", actor.Feed[crate](), actor.On[weigh]("weigh"),
	actor.On[scan]("scan", actor.KeyFrom("/crate"), actor.IDFrom("/id")),
	actor.Index("kilos", 1, func(c crate) (int, bool) { return c.Kilos, true }))

type crate struct{ Kilos int }

type weigh struct {
	Kilos int `json:"kilos"`
}

func (m weigh) Apply(t *actor.Turn[crate]) error {
	t.State.Kilos = m.Kilos
	return nil
}

type scan struct {
	Crate string `json:"crate"`
	ID    string `json:"id"`
}

func (m scan) Apply(t *actor.Turn[crate]) error {
	if m.ID == "once weighed" && t.State.Kilos == 0 {
		return errors.New("it has not been weighed")
	}
	return nil
}

// ask makes a request of each node in turn, so that most are passed on to a host.
func ask[T any](w *world, as api.Credentials, line, body string) (answer T) {
	w.Helper()
	w.nodes = append(w.nodes[1:], w.nodes[0])
	w.must(json.Unmarshal([]byte(w.expect(as, strings.Replace(line, " ", " "+w.nodes[0].url, 1), body, 200)), &answer))
	return answer
}

func TestWhatSpansActorsShowsOnlyATokensKeys(t *testing.T) {
	run(t, true, func(w *world) {
		reader := w.token(api.Grant{Name: "portal", Roles: []api.Role{api.RoleRead}, KeyPrefixes: []string{"m-", "b-", "b-1"}}, time.Time{})
		tail := ask[api.FeedPage](w, reader, "POST /v1/feed", `{"types": ["crate"]}`).Cursor // the hosts keep the next turns in memory
		var own []string
		for i := range 12 {
			own = append(own, fmt.Sprint("b-", i), fmt.Sprint("m-", i))
			for _, prefix := range []string{"a-secret", "b-", "c-secret", "m-", "z-secret"} {
				ask[api.Ack](w, w.admin, fmt.Sprintf("POST /v1/actors/crate/%s%d/weigh", prefix, i), fmt.Sprintf(`{"kilos": %d}`, 1+i%2))
			}
		}
		slices.Sort(own)

		type page struct {
			Actors, Turns []struct{ Key string }
			Next, Cursor  string
			CaughtUp      bool `json:"caught_up"`
		}
		// walk follows the cursors, each of which takes the place of the @.
		walk := func(line, body, cursor string) {
			var keys []string
			for more := true; more; {
				p := ask[page](w, reader, strings.Replace(line, "@", cursor, 1), strings.Replace(body, "@", cursor, 1))
				for _, a := range append(p.Actors, p.Turns...) {
					keys = append(keys, a.Key)
				}
				cursor = p.Next + p.Cursor
				if text, _ := base64.RawURLEncoding.DecodeString(cursor); strings.Contains(string(text), "secret") {
					w.Errorf("%s gave the cursor %q", line, text)
				}
				more = cursor != "" && !p.CaughtUp
			}
			if slices.Sort(keys); !slices.Equal(keys, own) {
				w.Errorf("%s %s gave %q", line, body, keys)
			}
		}
		const turns = `{"types": ["crate"], "states": true, "limit": 5, "cursor": "@"}`
		walk("POST /v1/feed", turns, tail)
		time.Sleep(time.Minute)
		for i := range 40 { // With no reader, a turn has its host drop those, and the next reader gets the disk's.
			ask[api.Ack](w, w.admin, fmt.Sprintf("POST /v1/actors/crate/secret%d/weigh", i), `{"kilos": 1}`)
		}
		walk("POST /v1/feed", turns, "")
		walk("POST /v1/feed", `{"types": ["crate"], "start": "copy", "limit": 1, "cursor": "@"}`, "")
		walk("GET /v1/actors/crate?limit=1&after=@", "", "")
		walk("GET /v1/states/crate?limit=1&after=@", "", "")
		walk("GET /v1/indexes/crate/kilos?gte=1&limit=2&cursor=@", "", "")

		if n := ask[api.IndexCount](w, reader, "GET /v1/indexes/crate/kilos?eq=1&count=true", "").Count; n != 12 {
			w.Errorf("it counts %d, and has 12", n)
		}
		for prefix, want := range map[string]int{"b": 12, "b-1": 3} {
			if got := ask[page](w, reader, "GET /v1/actors/crate?prefix="+prefix, "").Actors; len(got) != want {
				w.Errorf("under %q are %v, want %d", prefix, got, want)
			}
		}
		w.expect(reader, "GET "+w.nodes[0].url+"/v1/actors/crate?prefix=a", "", 403)
		// That cursor has passed over turns that an admin would expect.
		w.expect(w.admin, "POST "+w.nodes[0].url+"/v1/feed", strings.Replace(turns, "@", tail, 1), 400)
	})
}

// This takes the routes from the node's description, so one that is added later is tried too.
func TestEveryRouteIsClosedBeyondATokensLimits(t *testing.T) {
	run(t, true, func(w *world) {
		const toAll, toClients = "/ /healthz /readyz ", "/v1/cluster /v1/cluster/routes /v1/outlines /openapi.json /v1/batch "
		paths := ask[struct{ Paths map[string]map[string]any }](w, w.admin, "GET /openapi.json", "").Paths
		fill := strings.NewReplacer("{type}", "crate", "{key}", "theirs", "{message}", "scan", "{index}", "kilos")
		for _, c := range []struct {
			api.Grant
			open string // patterns of paths, and perhaps a method
		}{
			{api.Grant{Name: "scraper", Roles: []api.Role{api.RoleMetrics}}, toAll + "/metrics /metrics/runtime"},
			{api.Grant{Name: "by-message", Roles: []api.Role{api.RoleSend}, Messages: []string{"other"}}, toAll + toClients},
			{
				api.Grant{Name: "by-key", Roles: []api.Role{api.RoleSend, api.RoleRead, api.RoleErase}, KeyPrefixes: []string{"ours"}},
				toAll + toClients + `get/v1/webhooks/.* /v1/feed /v1/actors/\w+ /v1/states/\w+ /v1/indexes/.*`, // see the test above
			},
		} {
			token := w.token(c.Grant, time.Time{})
			for path, item := range paths {
				for _, method := range []string{"get", "post", "delete"} {
					if item[method] == nil {
						continue
					}
					open := regexp.MustCompile("^[a-z]*(" + strings.Join(strings.Fields(c.open), "|") + ")$").MatchString(method + path)
					status, answer := w.request(token, strings.ToUpper(method)+" "+w.nodes[0].url+fill.Replace(path), `{"crate": "theirs", "id": "1"}`)
					if (status == 403) == open {
						w.Errorf("%s %s gave %s %d %.200s", method, path, c.Name, status, answer)
					}
				}
			}
		}
		if n := ask[api.State](w, w.admin, "GET /v1/actors/crate/theirs", "").Position; n != 0 || len(paths) < 40 {
			w.Errorf("%d routes gave the crate %d turns", len(paths), n)
		}
	})
}

func TestEachSendIsJudgedAndItsTurnNamesItsToken(t *testing.T) {
	run(t, true, func(w *world) {
		carrier := w.token(api.Grant{Name: "carrier", Roles: []api.Role{api.RoleSend}, Messages: []string{"scan"}, KeyPrefixes: []string{"ours"}}, time.Time{})
		var got []int
		for _, r := range ask[struct{ Results []struct{ Status int } }](w, carrier, "POST /v1/batch", `{"sends": [
			{"type": "crate", "key": "ours", "message": "scan", "id": "0", "body": {"crate": "ours", "id": "0"}},
			{"type": "crate", "key": "ours", "message": "weigh", "id": "a", "body": {}},
			{"type": "crate", "key": "ours", "message": "`+api.EraseMessage+`", "id": "b", "body": {}},
			{"type": "crate", "message": "scan", "body": {"crate": "theirs", "id": "c"}},
			{"type": "crate", "key": "ours", "message": "scan", "body": {"crate": "theirs", "id": "d"}}]}`).Results {
			got = append(got, r.Status)
		}
		if !slices.Equal(got, []int{200, 403, 403, 403, 400}) {
			w.Errorf("the batch got %v", got)
		}
		for i := range w.nodes {
			event := fmt.Sprintf(`{"crate": "ours", "id": "%d"}`, i+1)
			ask[api.Ack](w, carrier, "POST /v1/webhooks/crate/scan", event)
			if !ask[api.Ack](w, w.admin, "POST /v1/webhooks/crate/scan", event).Duplicate {
				w.Error("another token's repeat was taken for a new message")
			}
		}
		withPassword := "POST " + strings.Replace(w.nodes[0].url, "//", "//carrier:"+carrier.Token+"@", 1) + "/v1/webhooks/crate/scan"
		w.expect(api.Credentials{TLS: carrier.TLS}, withPassword, `{"crate": "ours", "id": "1"}`, 200)
		w.expect(api.Credentials{TLS: carrier.TLS}, withPassword, `{"crate": "theirs", "id": "1"}`, 403)
		ask[api.Ack](w, w.admin, "POST /v1/actors/crate/ours/weigh", "{}")

		for line, body := range map[string]string{"GET /v1/actors/crate/ours/history": "", "POST /v1/feed": `{"types": ["crate"]}`} {
			var names []string
			for _, turn := range ask[api.History](w, w.admin, line, body).Turns {
				names = append(names, turn.SentBy)
			}
			if fmt.Sprint(names) != "[carrier carrier carrier carrier admin]" {
				w.Errorf("%s names %q", line, names)
			}
		}
	})
}

func TestRedoNamesTheTokenOfItsMessage(t *testing.T) {
	run(t, true, func(w *world) {
		const history = "GET /v1/actors/crate/ours/history"
		carrier := w.token(api.Grant{Name: "carrier", Roles: []api.Role{api.RoleSend}}, time.Time{})
		w.expect(carrier, "POST "+w.nodes[0].url+"/v1/webhooks/crate/scan", `{"crate": "ours", "id": "once weighed"}`, 422)
		ask[api.Ack](w, w.admin, "POST /v1/actors/crate/ours/weigh", `{"kilos": 1}`)
		refused := ask[api.History](w, w.admin, history, "").Turns[0]
		ask[api.Redone](w, w.admin, "POST /v1/redo", fmt.Sprintf(`{"actor": "crate/ours", "position": 1, "token": %d}`, refused.Token))
		if redo := ask[api.History](w, w.admin, history, "").Turns[2]; redo.SentBy != "carrier" {
			w.Errorf("the redo is %+v", redo)
		}
	})
}

// smallDisk says truly how much of it is free.
type smallDisk struct {
	vfs.FS
	free *atomic.Int64
}

const smallDiskBytes = 128 << 20

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	free := uint64(max(d.free.Load(), 0))
	return vfs.DiskUsage{AvailBytes: free, TotalBytes: smallDiskBytes, UsedBytes: smallDiskBytes - free}, nil
}

func bytesBelow(files vfs.FS, path string) (bytes int64) {
	info, err := files.Stat(path)
	if err != nil {
		return 0
	} else if !info.IsDir() {
		return info.Size()
	}
	names, _ := files.List(path)
	for _, name := range names {
		bytes += bytesBelow(files, files.PathJoin(path, name))
	}
	return bytes
}

// A token that may only send to shipments stores large manifests. It must be refused before the node has to stop.
func TestBugOneTokenFillsTheDisk(t *testing.T) {
	// It takes two collections to empty the pools of its large buffers, and later tests measure the heap.
	defer runtime.GC()
	defer runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		w := &world{T: t, net: memnet.New(1), ctx: ctx}
		defer func() {
			stop()
			w.running.Wait()
			time.Sleep(time.Minute) // for connections to time out
		}()
		w.keys = w.newKeys()
		w.trust()

		const ip = "10.0.0.1"
		e, free := w.env(ip), new(atomic.Int64)
		m := &member{name: "harbour-1", ip: ip, url: "https://" + ip + apiPort, fs: e.FS}
		free.Store(smallDiskBytes)
		e.FS = smallDisk{errorfs.Wrap(m.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && free.Load() <= 0 {
				return syscall.ENOSPC
			}
			return nil
		})), free}
		w.nodes = []*member{m}
		w.copyKeys(w.keys, m)
		types, err := actor.Registry(freight.Shipments, freight.Accounts, freight.Bookings)
		w.must(err)
		ended := make(chan error, 1)
		w.running.Go(func() {
			ended <- node.Run(ctx, node.Config{
				Env: e, Types: types, Name: m.name, Data: "/data", Keys: "/keys", Memory: node.MinMemory, Listen: ip + gossipPort, HTTP: ip + apiPort,
			})
		})
		time.Sleep(time.Second)
		w.expect(w.admin, "POST "+m.url+"/v1/cluster/init", `{"nodes": 1, "shards": 4}`, 200)
		carrier := w.token(api.Grant{Name: "carrier", Roles: []api.Role{api.RoleSend}, Types: []string{"shipment"}}, time.Time{})

		for i := range 1000 {
			var goods strings.Builder
			for goods.Len() < 256<<10 {
				goods.WriteString(rand.Text())
			}
			w.request(carrier, fmt.Sprintf("POST %s/v1/actors/shipment/%d/set_manifest", m.url, i), `{"lines": [{"goods": "`+goods.String()+`"}]}`)
			time.Sleep(time.Second)
			free.Store(smallDiskBytes - bytesBelow(m.fs, "/data"))
			select {
			case err := <-ended:
				t.Fatalf("after %d sends with one token the node has stopped: %v", i+1, err)
			default:
			}
		}
	})
}
