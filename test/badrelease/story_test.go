package badrelease_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

// books is what the senders meant, and what the bank has taken. The bank acts once on a key, and repeats its first answer.
type books struct {
	mu          sync.Mutex
	events      int
	owed, taken map[string]int // by account
	answers     map[string]int // by key
	highest     map[string]int // unless nil, the most that a debit has brought each account's taken to
}

func (b *books) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var debit customsFee
	if json.NewDecoder(r.Body).Decode(&debit) != nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	key := r.Header.Get("Idempotency-Key")
	if _, seen := b.answers[key]; !seen {
		b.answers[key] = debit.Cents
		b.taken[debit.Account] += debit.Cents
		if b.highest != nil && debit.Cents > 0 {
			b.highest[debit.Account] = max(b.highest[debit.Account], b.taken[debit.Account])
		}
	}
	fmt.Fprint(w, b.answers[key])
}

// answerFor is what an operator who has the books gives to "calls answer".
func (b *books) answerFor(key string) string {
	b.mu.Lock()
	defer b.mu.Unlock()
	if cents, seen := b.answers[key]; seen {
		return fmt.Sprint("--reply=", cents)
	}
	return "--refuse 'it has not arrived'"
}

// excess fails if one of these amounts is more than its account owes.
func (b *books) excess(cents map[string]int) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for account, n := range cents {
		if n > b.owed[account] {
			return fmt.Errorf("%s has %d, and owes %d", account, n, b.owed[account])
		}
	}
	return nil
}

const shipments, accounts = 50, 8

// send keeps a sender going, until ctx ends. Each message is sent until it is applied or refused.
func (b *books) send(ctx context.Context, t *testing.T, c *client.Client) {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		key, id := fmt.Sprint("s", rand.IntN(1+rand.IntN(shipments))), fmt.Sprint(rand.Uint64())
		fee := customsFee{fmt.Sprint("a", rand.IntN(accounts)), 1 + rand.IntN(900)}
		code := []string{"GATE", "GATE", "GATE", "LOAD", "LOAD", "JUNK", "", "", ""}[rand.IntN(9)]
		message, body := "carrier_event", any(carrierEvent{code})
		if code == "" {
			message, body = "customs_fee", fee
		}
		m := client.Message{Type: "shipment", Key: key, Name: message, ID: id, Body: must.Get(json.Marshal(body))}
		_, err := c.Send(context.WithoutCancel(ctx), m)
		if err != nil && !api.HasCode(err, api.CodeRefused) {
			t.Error(err)
			return
		}
		b.mu.Lock()
		if code == "" {
			b.owed[fee.Account] += fee.Cents
		} else if code != "JUNK" {
			b.events++
		}
		b.mu.Unlock()
	}
}

func eventually(t *testing.T, check func() error) {
	t.Helper()
	for giveUp := time.Now().Add(2 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(giveUp) {
			t.Fatal(err)
		}
	}
}

// operator runs commands against a cluster, in one folder.
type operator struct {
	*cluster.Cluster
	t   *testing.T
	dir string
	env []string
}

func (o *operator) run(script string) (string, error) {
	cmd := exec.Command("bash", "-eo", "pipefail", "-c", script)
	cmd.Dir, cmd.Env = o.dir, append(os.Environ(), o.env...)
	out, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s", script, err, out)
	}
	return string(out), err
}

func (o *operator) sees(script string, patterns ...string) {
	o.t.Helper()
	eventually(o.t, func() error {
		out, _ := o.run(script)
		for _, pattern := range patterns {
			if !regexp.MustCompile(pattern).MatchString(out) {
				return fmt.Errorf("%s does not say /%s/:\n%s", script, pattern, out)
			}
		}
		return nil
	})
}

// deploy restarts the nodes in turn, with a copy of the test program that has a digest of its own.
func (o *operator) deploy(name string) {
	program := filepath.Join(o.dir, "freight-"+name)
	must.Do(o.t, os.WriteFile(program, append(must.Get(os.ReadFile(os.Args[0])), name...), 0o755))
	for _, n := range o.Nodes {
		n.Program = program
		must.Do(o.t, errors.Join(n.Terminate(o.t.Context()), n.Start()))
		eventually(o.t, func() error { return n.Get(o.t.Context(), "/readyz?caught_up=true", nil) })
	}
}

// TestManualsRecipeMendsABadRelease plays docs/bad-release.md on real processes, under load. Nodes are killed meanwhile.
func TestManualsRecipeMendsABadRelease(t *testing.T) {
	_, err := exec.LookPath("jq")
	clustertest.Need(t, "jq", err)
	b := &books{owed: map[string]int{}, taken: map[string]int{}, answers: map[string]int{}}
	c := clustertest.Start(t, cluster.Config{Program: os.Args[0], Shards: 6, Payments: b})
	var urls []string
	for _, n := range c.Nodes {
		urls = append(urls, n.URL)
	}
	path := filepath.Dir(clustertest.Build(t, "cmd/keelhaul")) + ":" + os.Getenv("PATH")
	o := &operator{c, t, t.TempDir(), []string{"PATH=" + path, "KEELHAUL_URL=" + strings.Join(urls, ","), "KEELHAUL_TIMEOUT=2m"}}
	sender := must.Get(client.New(client.Config{URLs: urls}))
	defer sender.Close()
	ctx, stop := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stop()
	for range 4 {
		senders.Go(func() { b.send(ctx, t, sender) })
	}
	var steps []string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(must.Get(os.ReadFile("../../docs/bad-release.md")), -1) {
		steps = append(steps, string(block[1]))
	}
	see, hold, redo, correct, skip, release := steps[0], steps[1], steps[2], steps[3], steps[4], steps[5]
	do := func(step string) {
		out, err := o.run(step)
		must.Do(t, err)
		t.Logf("$ %s%s", step, out)
	}

	o.sees("keelhaul top", `shipment/carrier_event +0 +0.0 +\d{3}`) // enough to compare with
	o.deploy("bad")
	o.sees("set +e\n"+see, `shipment/carrier_event has refused \d+`, `account/entry has refused \d+ messages from other actors`)
	do(hold)
	build, err := o.run("keelhaul history shipment/s0 --last 1 --json | jq -r '.turns[0].build'")
	must.Do(t, err)
	o.env = append(o.env, "BAD="+strings.TrimSpace(build))
	o.deploy("fixed")

	c.Nodes[1].Kill()
	for range 2 { // the second changes nothing
		killed := time.AfterFunc(300*time.Millisecond, c.Nodes[0].Kill)
		must.Do(t, c.Nodes[1].Start())
		do(redo)
		do(correct)
		if killed.Stop() {
			c.Nodes[0].Kill()
		}
		must.Do(t, c.Nodes[0].Start())
		eventually(t, func() error { return c.Nodes[0].Get(t.Context(), "/readyz?caught_up=true", nil) })
		c.Nodes[1].Kill()
	}
	eventually(t, func() error { // the credits have arrived
		out, err := o.run("keelhaul export account 2>/dev/null | jq -s 'map({(.key): .state.Charged}) | add'")
		var charged map[string]int
		return errors.Join(err, json.Unmarshal([]byte(out), &charged), b.excess(charged))
	})
	var sent api.CallList // before the hold, perhaps
	out, err := o.run("keelhaul calls list --json | jq '.calls |= map(select(.never_sent | not))'")
	must.Do(t, errors.Join(err, json.Unmarshal([]byte(out), &sent)))
	for _, call := range sent.Calls {
		do(fmt.Sprintf("keelhaul calls answer %s '%s' %s", call.Actor, call.ID, b.answerFor(call.Key)))
	}
	do(skip)
	b.mu.Lock()
	b.highest = map[string]int{}
	b.mu.Unlock()
	do(release)
	stop()
	senders.Wait()

	eventually(t, func() error {
		b.mu.Lock()
		defer b.mu.Unlock()
		if !maps.Equal(b.taken, b.owed) {
			return fmt.Errorf("the bank has taken %v, and is owed %v", b.taken, b.owed)
		}
		return nil
	})
	if err := b.excess(b.highest); err != nil {
		t.Errorf("a wrong debit left after the release: %v", err)
	}
	o.sees("keelhaul export shipment | jq -s 'map(.state.Events) | add'", fmt.Sprintf(`(?m)^%d$`, b.events))
	o.sees("keelhaul redo shipment --build $BAD --dry-run", `redone before +\w{8} +carrier_event`)
	o.sees("keelhaul usage", `shipment +\d\d +\d{3,} +\d{3,}`)
}
