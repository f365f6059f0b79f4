// Loads and breaks a cluster, and writes record.jsonl for check.py.
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/client"
)

var (
	flags     = flag.NewFlagSet("recorder", flag.ExitOnError)
	dir       = flags.String("dir", "", "")
	bin       = flags.String("bin", "", "")
	seed      = flags.Uint64("seed", 1, "fixes the faults")
	size      = flags.Int("nodes", 3, "")
	shards    = flags.Int("shards", 6, "")
	replicas  = flags.Int("replicas", 3, "")
	seconds   = flags.Int("seconds", 90, "")
	memory    = flags.Int("memory", 512, "MiB")
	repair    = flags.String("repair", "12s", "--repair-after")
	retention = flags.Int("retention", 0, "seconds")
	keys      = flags.Int("keys", 2000, "")
	large     = flags.Float64("large", 0.01, "the share of messages for large actors")
	erasable  = flags.Float64("erasable", 0.15, "the share for actors that get erased")
	padCap    = flags.Int("pad", 200000, "the size of a large state")
	itemCap   = flags.Int("item", 2000, "the size of an item")
	bursts    = flags.Float64("bursts", 0.002, "the share of messages that set or send up to 400 things")
	crowded   = flags.Int("crowd", 0, "so many further actors are kept busy")
	hangs     = flags.Float64("hangs", 0, "the share of failing handlers that overrun")
	speed     = flags.Float64("speed", 1, "of the senders")
	useTLS    = flags.Bool("tls", false, "")
	disks     = flags.Bool("disks", false, "ext4 on loop devices, so that a reboot loses what was not synced")
	once1     = flags.Bool("once", false, "end after one deck")
	inOrder   = flags.Bool("in-order", false, "do not shuffle the faults")
	faults    = flags.String("faults", "kill,term,pause,cut,oneway,link,lossy,jabs,wipe,old,reboot,kill-all,kill-two,power-all,slow,grow,grow,drain,lose,backup,eio",
		"also none, deploy, split, reboot-down, slow-kill, starve, starve-cut, boom, storm, halves, narrow, vouch, corrupt, recover, move, resume, rejoin, rotate (-tls), full and nearly-full (-disks)")

	scheme, token, narrow = "http", "", ""
	trust                 *tls.Config
	web, once             *http.Client
	reader                *client.Client
	began                 = now()
	rested                atomic.Int64
	record                *bufio.Writer
	recordMu              sync.Mutex
)

type M = map[string]any

func now() float64 { return float64(time.Now().UnixMicro()) / 1000 }
func sleep(n int)  { time.Sleep(ms(int64(n))) }
func pace(n int)   { time.Sleep(time.Duration(rand.Float64() * 2 * float64(ms(int64(n))) / *speed)) }
func die(why string) {
	fmt.Println("could not run:", why)
	os.Exit(2)
}

func note(kind string, e M) {
	e["k"], e["t"] = kind, now()
	line, err := json.Marshal(e)
	if err != nil {
		line, _ = json.Marshal(M{"k": "malformed", "t": now(), "body": fmt.Sprint(err, e)})
	}
	recordMu.Lock()
	defer recordMu.Unlock()
	record.Write(append(line, '\n'))
}

func recordTo(name string) {
	recordMu.Lock()
	defer recordMu.Unlock()
	if record != nil {
		record.Flush()
	}
	f, _ := os.Create(name)
	record = bufio.NewWriterSize(f, 1<<20)
}

func everyKey(f func(string)) {
	work := make(chan string)
	var wg sync.WaitGroup
	for range 12 {
		wg.Go(func() {
			for key := range work {
				f(key)
			}
		})
	}
	for _, key := range slices.Sorted(maps.Keys(sent.keys)) {
		work <- key
	}
	close(work)
	wg.Wait()
}

// settle waits until two passes find nothing pending, and then reads everything.
func settle() {
	for end, clean := now()+70000, 0; clean < 2; sleep(500) {
		clean++
		operate()
		var busy atomic.Bool
		overdue := now() > end
		everyKey(func(key string) {
			var p client.Pending
			if !busy.Load() && (get(path(key)+"/pending", &p).Status != 200 || len(p.Timers)+len(p.Outbox) > 0) {
				if busy.Store(true); overdue {
					note("stuck", M{"what": "pending at " + key, "pending": p})
				}
			}
		})
		if overdue {
			break
		} else if busy.Load() {
			clean = 0
		}
	}
	rested.Store(int64(now()))
	note("rested", M{})
	end := now() + 60000
	everyKey(func(key string) {
		for !(read(key) && items(key, 1000)) && now() < end {
		}
		for from := uint64(1); now() < end; {
			if last, ok := history(key, from, 1000); ok && last == 0 {
				break
			} else if ok {
				from = last + 1
			}
		}
	})
	var wg sync.WaitGroup
	for range 12 {
		wg.Go(survey)
	}
	refusals()
	wg.Wait()
}

func main() {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		serve()
	}
	_ = flags.Parse(os.Args[1:])
	if os.Chdir(*dir) != nil {
		die("no -dir")
	}
	recordTo("record.jsonl")
	dice, sent.keys = rand.New(rand.NewPCG(*seed, 7)), map[string]bool{}
	sh("mount --make-rshared /; mkdir run; mount -t tmpfs none run; ip link set lo up; ip link add br0 address 02:00:00:00:00:01 type bridge; ip addr add 10.9.0.1/24 dev br0; ip link set br0 up")
	if *useTLS {
		sh("%[1]s/keelhaul keys new keys; %[1]s/keelhaul token add keys narrow --role send --role read --key-prefix c1 > narrow.token", *bin)
		a, _ := os.ReadFile("keys/admin.token")
		b, _ := os.ReadFile("narrow.token")
		trust, _ = client.Trusting("keys/ca.crt")
		scheme, token, narrow = "https", strings.TrimSpace(string(a)), strings.TrimSpace(string(b))
	}
	plain := trust.Clone()
	if *useTLS { // verified by hand, so as to follow a rotation of the keys
		plain.InsecureSkipVerify, plain.VerifyConnection = true, func(s tls.ConnectionState) error {
			fresh, err := client.Trusting("keys/ca.crt")
			if err == nil {
				_, err = s.PeerCertificates[0].Verify(x509.VerifyOptions{Roots: fresh.RootCAs})
			}
			return err
		}
	}
	dial := (&net.Dialer{Timeout: 2 * time.Second}).DialContext
	web = &http.Client{Transport: &http.Transport{TLSClientConfig: plain.Clone(), MaxIdleConnsPerHost: 100, DialContext: dial}}
	once = &http.Client{Transport: &http.Transport{TLSClientConfig: plain.Clone(), DisableKeepAlives: true, DialContext: dial}}
	go bank()
	for range *size {
		add()
	}
	each(all(), (*node).start)
	args := strings.Fields(fmt.Sprintf("init --nodes %d --shards %d --replicas %d", *size, *shards, *replicas))
	if *retention > 0 {
		args = append(args, "--retention", fmt.Sprint(*retention, "s"))
	}
	if code, out := cli(all()[:1], args...); code != 0 || !whole(60) {
		die(out)
	}
	if *standby != "" {
		startStandby()
	}
	note("begin", M{"args": os.Args[5:], "memory": *memory, "tls": *useTLS, "retention": *retention, "replicas": *replicas})
	reader = newClient()
	var stopLoad, stopAll func()
	loading, stopLoad = context.WithCancel(context.Background())
	watching, stopAll = context.WithCancel(context.Background())
	var load sync.WaitGroup
	loop := func(n int, rest func(int), every int, f func()) {
		for range n {
			load.Go(func() {
				for ; loading.Err() == nil; rest(every) {
					f()
				}
			})
		}
	}
	loop(16, pace, 80, single)
	loop(8, pace, 40, redeliver)
	loop(4, pace, 400, batch)
	loop(6, pace, 300, chain)
	loop(1, sleep, 100, misuse)
	loop(1, sleep, 30, delayed())
	loop(1, sleep, 30, delayed())
	loop(8, sleep, 30, func() { read(someKey()) })
	loop(2, sleep, 60, someHistory)
	loop(2, sleep, 60, func() { items(someKey(), 5+skew(100)) })
	loop(3, sleep, 700, survey)
	loop(8, sleep, 100, watch)
	loop(1, sleep, 2000, operate)
	loop(2, sleep, 60, pending)
	loop(1, sleep, 700, refusals)
	loop(1, sleep, 1000, func() {
		for _, n := range all() {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.pid()))
			if _, rest, ok := strings.Cut(string(status), "VmHWM:"); ok {
				var kb int
				fmt.Sscan(rest, &kb)
				note("memory", M{"node": n.name, "mib": kb >> 10})
			}
		}
	})
	for i := range 24 {
		loop(1, sleep, 500, probe(fmt.Sprint("p", i)))
	}
	if *crowded > 0 {
		load.Go(crowd)
	}
	if *retention > 0 {
		loop(2, sleep, 30, brief)
	}
	if *small {
		load.Go(func() { library("python", os.Getenv("PYTHON"), "-B", os.Getenv("HERE")+"/driver.py") })
		load.Go(func() { library("typescript", "node", os.Getenv("HERE")+"/driver.mjs") })
	}
	for i := range *plains {
		load.Go(func() { plainCaller(i) })
	}
	if *hot > 0 {
		load.Go(flood)
	}
	if *standby != "" {
		load.Go(harry)
	}
	middle := now() + 600*float64(*seconds)
	load.Go(goSender)
	load.Go(goSender)
	feeds.Go(func() { follow(client.FeedOptions{Start: client.FromOldest}, true, "") })
	feeds.Go(func() { follow(client.FeedOptions{Start: client.FromOldest, Part: "1/2"}, false, "") })
	feeds.Go(func() { follow(client.FeedOptions{Start: client.FromOldest, Part: "2/2"}, false, "") })
	for _, start := range []client.FeedStart{client.FromCopy, client.FromNow} {
		feeds.Go(func() {
			sleep(*seconds * (500 + rand.IntN(450)))
			follow(client.FeedOptions{Start: start, States: start == client.FromCopy}, chance(0.5), "")
		})
	}
	sleep(3000)
	played := false
	for deck, end := []string{}, now()+1000*float64(*seconds); now() < end || *once1; deck = deck[1:] {
		if len(deck) == 0 {
			if *once1 && played {
				break
			}
			played = true
			if deck = strings.Split(*faults, ","); !*inOrder {
				dice.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
			}
		}
		if fault(deck[0]); !whole(90) {
			break
		}
		wait(0, 1500)
	}
	stopLoad()
	time.AfterFunc(200*time.Second, stopAll)
	t0 := now()
	load.Wait()
	t1 := now()
	settle()
	recount()
	t2 := now()
	feeds.Wait()
	fmt.Printf("the load ended in %.0f s, settling took %.0f, and the feeds %.0f\n", (t1-t0)/1000, (t2-t1)/1000, (now()-t2)/1000)
	each(all(), (*node).kill)
	note("end", M{})
	if *standby != "" {
		args, cut := []string{"promote", "--primary-is-down"}, float64(rested.Load())-3000
		if *standby == "at" {
			args, cut = append(args, "--at", time.UnixMilli(int64(middle)).UTC().Format(time.RFC3339)), middle
		}
		code, out := cli(spare, args...)
		fmt.Println("asked for", time.UnixMilli(int64(cut)).UTC(), code, out)
		if m := regexp.MustCompile(`acknowledged before (\S+Z)`).FindStringSubmatch(out); m != nil {
			t, _ := time.Parse(time.RFC3339, m[1])
			cut = float64(t.UnixMilli())
		}
		if code == 0 {
			primary := regexp.MustCompile(`Standby of +cluster (\w+)`).FindStringSubmatch(out)[1]
			plain, _ := cli(spare, args...)
			other, _ := cli(spare, append(args, "--replaces", "0123456789abcdef")...)
			same, _ := cli(spare, append(args, "--replaces", primary)...)
			if plain != 1 || other != 1 || same != 0 {
				note("stuck", M{"what": "repeats of promote", "codes": []int{plain, other, same}})
			}
		}
		note("backup", M{"place": "archive", "t0": cut, "code": 0})
		recordTo("restored.jsonl")
		former := all()
		members = spare
		if note("restore", M{"place": "archive", "code": code, "out": out}); code == 0 && whole(90) {
			reader = newClient()
			note("oldcursor", M{"a": ask(all()[0], "POST", "/v1/feed", js(M{"types": []string{"cell"}, "cursor": oldCursor.Load()}), 5000)})
			for _, n := range former {
				n.peers = former
			}
			each(former, (*node).start)
			for range 25 {
				sleep(200)
				if a := ask(pick(former), "POST", "/v1/actors/filler/late/count", "{}", 300, "Idempotency-Key", tag()); a.Status == 200 {
					note("stuck", M{"what": "the old primary acknowledged a send"})
				}
			}
			each(former, (*node).kill)
			fault("kill-all")
			whole(60)
			note("release", M{})
			cli(all(), "calls", "release", "--yes")
			settle()
		}
		each(all(), (*node).kill)
	}
	if len(backups) > 0 { // a second record, of the last backup's restore
		recordTo("restored.jsonl")
		each(all(), func(n *node) { sh("rm -rf %s/data", n.name) })
		members = nil
		for range 3 {
			add()
		}
		each(all(), (*node).start)
		place := backups[len(backups)-1]
		code, out := cli(all()[:1], "restore", place, "--nodes", "3")
		if note("restore", M{"place": place, "code": code, "out": out}); code == 0 && whole(60) {
			reader = newClient()
			note("oldcursor", M{"a": ask(all()[0], "POST", "/v1/feed", js(M{"types": []string{"cell"}, "cursor": oldCursor.Load()}), 5000)})
			fault("kill-all")
			whole(60)
			sleep(1500)
			note("release", M{})
			cli(all(), "calls", "release", "--yes")
			settle()
		}
		each(all(), (*node).kill)
	}
	recordTo(os.DevNull)
	fmt.Printf("%6.1f done\n", (now()-began)/1000)
}
