// Further clients: Python and TypeScript, a crowd of plain HTTP callers, and a Go flood on uneven keys.
package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/client"
)

var (
	small   = flags.Bool("small", false, "add the Python and TypeScript clients")
	plains  = flags.Int("plain", 0, "so many plain HTTP callers count, on keys of their own and on shared ones")
	wave    = flags.Int("wave", 100, "the plain callers send together, every so many ms")
	hot     = flags.Int("hot", 0, "a Go client floods uneven keys with so many a second")
	from    = flags.Bool("from", false, "begin on the program in $OLD, for the faults upgrade, try-upgrade")
	standby = flags.String("standby", "", "end or at: a standby follows, and is promoted after the run, at its end or to its middle")
)

func library(name string, args ...string) {
	var urls []string
	for _, n := range all() {
		urls = append(urls, n.url())
	}
	settings := M{"urls": urls, "root": os.Getenv("CHECKOUT")}
	if *useTLS {
		settings["token"], settings["ca"] = token, "keys/ca.crt"
	}
	c := exec.Command(args[0], append(args[1:], js(settings))...)
	in, _ := c.StdinPipe()
	out, _ := c.StdoutPipe()
	c.Stderr = os.Stdout
	if err := c.Start(); err != nil {
		die(err.Error())
	}
	var open sync.Map
	var under sync.WaitGroup
	var closing atomic.Bool
	room, who := make(chan bool, 200), tag()
	go func() {
		for lines := bufio.NewScanner(out); lines.Scan(); {
			var l struct {
				Seq int
				answer
			}
			_ = json.Unmarshal(lines.Bytes(), &l)
			f, _ := open.LoadAndDelete(l.Seq)
			f.(func(answer))(l.answer)
		}
		if !closing.Load() {
			die("the " + name + " driver has ended")
		}
	}()
	var mine []*message
	for seq := 0; loading.Err() == nil; pace(60) {
		key := someKey()
		for range skew(12) {
			m, first := fresh(key), true
			if len(mine) > 0 && chance(0.15) {
				m, first = mine[len(mine)-skew(len(mine))], false
			}
			if m.Name == "$erase" {
				continue
			} else if first {
				mine = append(mine, m)
			}
			seq++
			room <- true
			under.Add(1)
			// Python's calls block, so those with an order share a thread for each key. The others make chains beside them.
			ordered := first && (name != "python" || chance(0.6))
			limit, t0 := pick([]int{20, 400, 1000, 30000, 30000, 30000, 30000}), now()
			more := M{"client": who, "seq": seq, "ordered": ordered, "library": name, "limit": limit}
			open.Store(seq, func(a answer) {
				if a.via, a.t0 = "go", t0; a.Status == -2 {
					note("malformed", M{"library": name, "a": a})
				}
				noteSend(m, a, more)
				<-room
				under.Done()
			})
			fmt.Fprintln(in, js(M{"seq": seq, "key": m.Key, "message": m.Name, "id": m.ID, "body": raw(m.Body), "ms": limit, "ordered": ordered || !first}))
		}
	}
	under.Wait()
	closing.Store(true)
	in.Close()
	if err := c.Wait(); err != nil {
		note("stuck", M{"what": name + ": " + err.Error()})
	}
}

var shared struct {
	sync.Mutex
	seen map[string]map[int]string
}

// plainCaller counts by plain HTTP until each send is acknowledged. A key of its own must give 1, 2, 3, and a shared one each number once.
func plainCaller(me int) {
	counts, answers, via := map[string]int{}, 0, pick(all())
	for ; loading.Err() == nil; sleep(*wave - int(now())%*wave) { // all at once, so that nodes gather them
		key, id, own := fmt.Sprint("shared", skew(200)), tag(), chance(0.5)
		if own {
			key = fmt.Sprint("own", me, "-", skew(4))
		}
		second := *useTLS && own && me%2 == 0
		if second {
			key = "c1" + key
		}
		send := func(headers ...string) answer {
			if second {
				headers = []string{"Authorization", "Bearer " + narrow}
			}
			limit := pick([]int{2, 50, 2490, 2500, 2500, 2500})
			a := ask(via, "POST", "/v1/actors/filler/"+key+"/count", "{}", limit, append(headers, "Idempotency-Key", id)...)
			if a.Status == 503 && limit > 2000 && now()-a.t0 < 2000 {
				note("early", M{"t0": a.t0, "a": a})
			}
			return a
		}
		if *useTLS && !second && chance(0.05) { // a token that may not, among those that may
			if a := send("Authorization", "Bearer "+narrow); a.Status != 403 && a.Status != 0 && a.Status != 503 && a.Status != 429 {
				note("miscount", M{"key": key, "why": "the narrow token", "a": a})
			}
		}
		t0, doubt := now(), false
		a := send()
		for ; a.Status != 200 && watching.Err() == nil; a = send() {
			if a.Status != 0 && a.Status != 503 && a.Status != 429 && a.Status != 421 {
				note("miscount", M{"key": key, "a": a})
			}
			doubt = doubt || a.Status == 0 || a.Status == 503
			sleep(30)
			via = pick(except(via))
		}
		if now()-t0 > 3000 {
			note("probe", M{"key": key, "t0": t0})
		}
		n, _ := strconv.Atoi(string(a.Reply))
		counts[key]++
		shared.Lock()
		if shared.seen == nil {
			shared.seen = map[string]map[int]string{}
		}
		if shared.seen[key] == nil {
			shared.seen[key] = map[int]string{}
		}
		twice := shared.seen[key][n]
		shared.seen[key][n] = id
		shared.Unlock()
		if answers++; twice != "" || uint64(n) != a.Position || own && n != counts[key] || a.Duplicate && !doubt {
			note("miscount", M{"key": key, "id": id, "want": counts[key], "twice": twice, "doubt": doubt, "a": a})
		}
		if chance(0.1) {
			if b := send(); b.Status == 200 && (!b.Duplicate || b.Position != a.Position || string(b.Reply) != string(a.Reply)) {
				note("miscount", M{"key": key, "first": a, "a": b})
			}
		}
	}
	note("counted", M{"who": "plain", "answers": answers})
}

// recount holds the fillers' states against what was acknowledged.
func recount() {
	for key, seen := range shared.seen {
		var s struct{ State Filler }
		var page struct{ Turns []client.Turn }
		get("/v1/actors/filler/"+key+"/history?limit=1000", &page)
		for _, t := range page.Turns {
			if want := map[bool]string{true: "narrow", false: "admin"}[key[0] == 'c']; t.ID != seen[int(t.Position)] || *useTLS && t.SentBy != want {
				note("miscount", M{"key": key, "turn": t})
			}
		}
		if a := get("/v1/actors/filler/"+key, &s); a.Status != 200 || s.State.N != len(seen) {
			note("miscount", M{"key": key, "state": s.State.N, "acknowledged": len(seen), "status": a.Status})
		}
	}
}

// flood keeps the default order on uneven keys, with repeats among them. Each reply must be the key's count.
func flood() {
	c, room, answers, counts := newClient(), make(chan bool, 5000), new(atomic.Int64), map[string]int{}
	var lastSlow atomic.Int64
	for i := 0; loading.Err() == nil; i++ {
		if i%max(1, *hot/100) == 0 {
			sleep(10)
		}
		key := fmt.Sprint("hot", skew(50000))
		round, repeat := counts[key]+1, counts[key] > 0 && chance(0.05)
		if repeat {
			round = 1 + rand.IntN(counts[key])
		} else {
			counts[key]++
		}
		room <- true
		t0 := now()
		done := func(ack client.Ack, err error) {
			if answers.Add(1); err != nil || string(ack.Reply) != fmt.Sprint(round) || ack.Duplicate && !repeat {
				note("miscount", M{"key": key, "round": round, "ack": ack, "err": fmt.Sprint(err)})
			}
			if now()-t0 > 1000 && lastSlow.Swap(int64(t0)/200) != int64(t0)/200 {
				note("probe", M{"key": key, "t0": t0})
			}
			<-room
		}
		id := fmt.Sprintf("%08x-%d", crc(fmt.Sprint(key, round)), round)
		for c.Go(watching, client.Message{Type: "filler", Key: key, Name: "count", ID: id, Body: raw("{}")}, done) != nil {
			sleep(100)
		}
	}
	_ = c.Flush(watching)
	note("counted", M{"who": "flood", "answers": answers.Load()})
}

func version() (v int) {
	var c M
	get("/v1/cluster", &c)
	fmt.Sscan(fmt.Sprint(c["version"]), &v)
	return v
}

var spare []*node // the standby's

func startStandby() {
	for range 3 {
		n := add()
		n.old = false
		spare = append(spare, n)
	}
	members = members[:len(members)-3]
	for _, n := range spare {
		n.peers = spare
	}
	each(spare, (*node).start)
	for _, step := range []struct {
		via  []*node
		args string
	}{{all(), "archive start " + *dir + "/archive"}, {spare[:1], "standby " + *dir + "/archive --nodes 3"}} {
		for i := 0; ; i++ {
			if code, out := cli(step.via, strings.Fields(step.args)...); code == 0 {
				break
			} else if sleep(1000); i == 20 {
				die(out)
			}
		}
	}
}

// harry breaks the standby's nodes one at a time, and waits for each as a rolling restart would.
func harry() {
	for ; loading.Err() == nil; sleep(skew(8000)) {
		n, kind := pick(spare), pick([]string{"kill", "power", "pause", "wipe"})
		switch kind {
		case "pause":
			n.signal(19)
			sleep(skew(5000))
			n.signal(18)
		case "power":
			n.powerOff()
		case "wipe":
			n.kill()
			sh("rm -rf %s/data", n.name)
		default:
			n.kill()
		}
		n.start()
		t0 := now()
		for ask(n, "GET", "/readyz?caught_up=true", "", 2000).Status != 200 {
			if sleep(300); now()-t0 > 60000 {
				note("stuck", M{"what": "the standby's " + n.name + " after " + kind, "body": string(ask(n, "GET", "/readyz?caught_up=true", "", 2000).raw)})
				return
			}
		}
		note("harried", M{"node": n.name, "kind": kind, "t0": t0})
		for _, p := range []string{"/readyz", path("c1")} {
			if a := ask(n, "GET", p, "", 500); a.Status == 200 {
				note("stuck", M{"what": "a standby answered " + p})
			}
		}
	}
}
