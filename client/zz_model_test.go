package client_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/standin"
)

type scenario struct {
	name          string
	low, high     float64 // capacity over offered, in the spell and outside it
	spell         time.Duration
	stall, commit time.Duration
}

type mtask struct {
	came   time.Time
	cost   float64
	ran time.Duration
	first time.Time
	start  func(waited time.Duration, refused bool)
}

type mhost struct {
	mu    sync.Mutex
	rand  *rand.Rand
	queue []mtask
lmu sync.Mutex
log map[string][]string
	refused, served, missing, requests int
	idle, spent float64
	commit time.Duration
	ran time.Duration
}

func (h *mhost) admit(sends []*api.Send, start func(*api.Send, func(api.Result)), done func(int, api.Result)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.requests++
	if os.Getenv("W") != "" {
		inner := done
		came := time.Now()
		done = func(i int, r api.Result) {
			c := "ok"
			if r.Err != nil { c = string(r.Err.Code) }
			h.lmu.Lock()
			if h.log == nil { h.log = map[string][]string{} }
			h.log[sends[i].Key] = append(h.log[sends[i].Key], fmt.Sprintf("%s@%.1f-%.1f:%s", sends[i].ID, float64(came.UnixMilli()%100000)/1000, float64(time.Now().UnixMilli()%100000)/1000, c))
			h.lmu.Unlock()
			inner(i, r)
		}
	}
	refusedIDs := map[string]bool{}
	first := time.Now()
	// the gateway's wait, and then the host's
	h.queue = append(h.queue, mtask{first, 2, h.ran, first, func(w0 time.Duration, ref0 bool) {
		for from := 0; from < len(sends); from += 128 {
			part := sends[from:min(from+128, len(sends))]
			run := func(waited time.Duration, refused bool) {
				waited += w0
				h.mu.Lock()
				lat := [standin.Shards]time.Duration{}
				for i := range lat {
					lat[i] = time.Duration(float64(h.commit) * (0.4 + 0.6*h.rand.ExpFloat64()))
				}
				h.mu.Unlock()
				for i, s := range part {
					if s == nil {
						continue
					}
					if refused || refusedIDs[s.Key+s.After] {
						refusedIDs[s.Key+s.ID] = true
						h.refused++
						done(from+i, api.Result{Err: scripted(api.CodeOverloaded), Waited: waited})
						continue
					}
					start(s, func(r api.Result) {
						r.Waited = waited
						if r.Err != nil {
							if r.Err.Code == api.CodePredecessorMissing { h.missing++ }
							done(from+i, r)
							return
						}
						h.served++
h.spent += waited.Seconds()
						time.AfterFunc(lat[standin.ShardOf(s.Actor())], func() { done(from+i, r) })
					})
				}
			}
			if ref0 {
				run(0, true)
				continue
			}
			h.mu.Lock()
			h.queue = append(h.queue, mtask{time.Now(), float64(len(part)), h.ran, first, run})
			h.mu.Unlock()
		}
	}})
}

func envInt(name string, or int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return or
}

func TestZModel(t *testing.T) {
	ms := time.Millisecond
	for _, sc := range []scenario{
		{"A", 0.5, 1.5, 4 * time.Second, 40 * ms, 150 * ms},
		{"C", 1.2, 1.5, 8 * time.Second, 150 * ms, 80 * ms},
		{"D", 0.9, 1.5, 8 * time.Second, 100 * ms, 150 * ms},
	} {
		for seed := range envInt("SEEDS", 2) {
			t.Run(sc.name, func(t *testing.T) { t.Parallel(); model(t, sc, uint64(seed)) })
		}
	}
}

var keyCache sync.Map

func model(t *testing.T, sc scenario, seed uint64) {
	clients, each := envInt("CLIENTS", 4), 1000
	inWorld(t, client.Config{}, func(w *world) {
		h := &mhost{rand: rand.New(rand.NewPCG(seed, 1)), commit: 20 * time.Millisecond}
		stalls := rand.New(rand.NewPCG(seed, 7))
		w.Play(standin.Script{Admit: h.admit})
		began := time.Now().Add(2 * time.Second)
		offered := float64(clients * each)
		stop := make(chan struct{})
		var ideal time.Duration
		go func() {
			credit, backlog := 0.0, []time.Time{}
			idealCredit := 0.0
			stalled, until := false, time.Now()
			lastPrint, pause, emptyAt, stand := 0, 0, time.Duration(0), os.Getenv("STAND") != ""
			for {
				select {
				case <-stop:
					return
				case <-time.After(time.Millisecond):
				}
				now := time.Now()
				in := now.After(began) && now.Before(began.Add(sc.spell))
				if now.After(until) {
					stalled, until = !stalled, now.Add(time.Duration(stalls.ExpFloat64()*float64(sc.stall)))
					if !in { until = now.Add(time.Duration(stalls.ExpFloat64()*float64(sc.stall)/3)) }
				}
				rate := sc.high
				h.mu.Lock()
				h.commit = sc.commit / 2
				if in {
					rate, h.commit = sc.low, sc.commit
				}
				h.mu.Unlock()
				if now.Before(began.Add(sc.spell + 3*time.Second)) {
					for range int(offered) / 1000 { backlog = append(backlog, now) }
				}
				if s := int(now.Sub(began.Add(-2*time.Second)).Seconds()); s != lastPrint && os.Getenv("V") != "" {
					lastPrint = s
					fmt.Printf("t=%d served %d refused %d 425 %d requests %d idle %.0f\n", s-2, h.served, h.refused, h.missing, h.requests, h.idle)
					h.served, h.refused, h.missing, h.requests, h.idle = 0, 0, 0, 0, 0
				}
				if !stalled {
					pause = 0
				}
				if pause++; pause <= envInt("CAP", 25) {
					h.ran += time.Millisecond
				}
				if stalled {
					continue
				}
				add := 2 * rate * offered / 1000
				for idealCredit += add; idealCredit >= 1 && len(backlog) > 0; idealCredit-- {
					ideal, backlog = max(ideal, now.Sub(backlog[0])), backlog[1:]
				}
				idealCredit = min(idealCredit, 1)
				if credit += add; credit > 2*add {
					h.idle += credit - 2*add
					credit = 2 * add
				}
				for {
					h.mu.Lock()
					if len(h.queue) == 0 { emptyAt = h.ran; h.mu.Unlock(); break }
					k := h.queue[0]
					waited := now.Sub(k.came)
					refused := waited >= 500*time.Millisecond || k.cost == 2 && waited >= 375*time.Millisecond
					if admission.KWait {
						refused = h.ran-k.ran >= 375*time.Millisecond
					}
					refused = refused || now.Sub(k.first) >= 750*time.Millisecond
					if stand {
						waited = min(waited, h.ran-emptyAt)
					} else if admission.KRan {
						waited = min(waited, h.ran-k.ran)
					}
					if !refused && credit <= 0 { h.mu.Unlock(); break }
					h.queue = h.queue[1:]
					h.mu.Unlock()
					if !refused { credit -= k.cost }
					k.start(waited, refused)
				}
			}
		}()
		var all sync.WaitGroup
		var mu sync.Mutex
		var waits, hot []time.Duration
		var worst, worstAt time.Duration
		var worstRank, wi int
var wk string
		for c := range clients {
			all.Go(func() {
				cl, _ := client.New(client.Config{URLs: w.URLs[:1], Types: types, Dial: w.Dial, AttemptTimeout: time.Duration(envInt("ATT", 0))*time.Millisecond, Rand: env.Seeded(seed, uint64(c))})
				defer cl.Close()
				r := rand.New(rand.NewPCG(seed, uint64(c)+100))
				for i := 0; time.Now().Before(began.Add(sc.spell + 3*time.Second)); i++ {
					rank := 0
					if r.Float64() >= 0.2 {
						rank = int(math.Pow(46000, r.Float64()))
					}
					n := rank*16 + c
					key, ok := keyCache.Load(n)
					if !ok {
						key = keyOn(3*(rank%3), n)
						keyCache.Store(n, key)
					}
					at := time.Now()
					err := cl.Go(w.Context(), payment(key.(string), strconv.Itoa(i), client.InOrder), func(_ client.Ack, err error) {
						mu.Lock()
						defer mu.Unlock()
						if err != nil { t.Error(err) }
						if d := time.Since(at); d > worst { worst, worstRank, worstAt, wk, wi = d, rank, at.Sub(began), key.(string), i }
						if waits = append(waits, time.Since(at)); rank == 0 { hot = append(hot, time.Since(at)) }
					})
					if err != nil { t.Error(err) }
					time.Sleep(time.Second / time.Duration(each))
				}
				cl.Flush(w.Context())
			})
		}
		all.Wait()
		close(stop)
		slices.Sort(waits)
		if h.log != nil {
			l := h.log[wk]
			at := slices.IndexFunc(l, func(s string) bool { return len(s) > 6 && s[:len(strconv.Itoa(wi))+1] == strconv.Itoa(wi)+"@" })
			fmt.Println(sc.name, "worst", wi, worst, worstRank, l[max(at-8, 0):min(at+4, len(l))])
		}
		var sum time.Duration
		for _, d := range waits { sum += d }
		fmt.Printf("RES %s%d ideal %.1f mean %.2f p99 %.1f max %.1f hot %.1f refused %d 425 %d requests %d rank %d at %.1f qwait %.0f\n", sc.name, seed, ideal.Seconds(), sum.Seconds()/float64(len(waits)), waits[len(waits)*99/100].Seconds(), slices.Max(waits).Seconds(), slices.Max(hot).Seconds(), h.refused, h.missing, h.requests, worstRank, worstAt.Seconds(), 1000*h.spent/float64(h.served))
	})
}
