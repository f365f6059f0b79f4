package clients_test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/must"
)

// doubter is one language's side of [TestCasesOfDoubt]. It has a client for each URL.
type doubter interface {
	// order makes a call, after all earlier ones. Its outcome is "ok", "unknown", "blocked", "timeout" or an error's code.
	order(doubtOrder) <-chan string
}

type doubtOrder struct {
	Number    int               `json:"number"`
	URL       string            `json:"url"`
	Key       string            `json:"key"`
	Message   string            `json:"message"`
	ID        string            `json:"id"`
	Body      map[string]string `json:"body"`
	TimeoutMs int64             `json:"timeout_ms"`
	Forget    bool              `json:"forget"`
}

var doubters = map[string]func(*testing.T) doubter{
	"Go":     func(t *testing.T) doubter { return &goDoubter{t: t, clients: map[string]*client.Client{}} },
	"Python": func(t *testing.T) doubter { return startDoubter(t, pythonWorkspace(t)("tests/doubter.py")) },
	"TypeScript": func(t *testing.T) doubter {
		in := typeScriptWorkspace(t)
		run(t, in("npm", "run", "prepare"))
		run(t, in("node_modules/.bin/tsc", "-p", "test"))
		return startDoubter(t, in("node", "build/doubter.js"))
	},
}

type goDoubter struct {
	t       *testing.T
	mu      sync.Mutex
	clients map[string]*client.Client
}

func (d *goDoubter) clientOf(url string) *client.Client {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.clients[url] == nil {
		c := must.Get(client.New(client.Config{URLs: []string{url}}))
		d.t.Cleanup(func() { c.Close() })
		d.clients[url] = c
	}
	return d.clients[url]
}

func (d *goDoubter) order(o doubtOrder) <-chan string {
	c, outcome := d.clientOf(o.URL), make(chan string, 1)
	if o.Forget {
		c.Forget("logbook", o.Key, o.ID)
		outcome <- "ok"
		return outcome
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(o.TimeoutMs)*time.Millisecond)
	done := func(_ client.Ack, err error) {
		cancel()
		outcome <- outcomeOf(err)
	}
	m := client.Message{Type: "logbook", Key: o.Key, Name: o.Message, ID: o.ID, Body: must.Get(json.Marshal(o.Body))}
	if err := c.Go(ctx, m, done); err != nil {
		done(client.Ack{}, err)
	}
	return outcome
}

func outcomeOf(err error) string {
	problem, isProblem := errors.AsType[*client.Error](err)
	switch {
	case err == nil:
		return "ok"
	case errors.Is(err, client.ErrUnknown):
		return "unknown"
	case errors.As(err, new(*client.BlockedError)):
		return "blocked"
	case isProblem:
		return string(problem.Code)
	}
	return "timeout"
}

// programDoubter writes orders to a program, which prints the number and the outcome of each.
type programDoubter struct {
	mu       sync.Mutex
	orders   *json.Encoder
	outcomes []chan string
}

func startDoubter(t *testing.T, program *exec.Cmd) doubter {
	program.Stderr = t.Output()
	d, printed := &programDoubter{orders: json.NewEncoder(must.Get(program.StdinPipe()))}, must.Get(program.StdoutPipe())
	must.Do(t, program.Start())
	var reader sync.WaitGroup
	reader.Go(func() {
		for lines := bufio.NewScanner(printed); lines.Scan(); {
			number, outcome, _ := strings.Cut(lines.Text(), " ")
			d.mu.Lock()
			d.outcomes[must.Get(strconv.Atoi(number))] <- outcome
			d.mu.Unlock()
		}
		_ = program.Wait() // the test's end kills it
		d.mu.Lock()
		defer d.mu.Unlock()
		for _, outcome := range d.outcomes {
			close(outcome)
		}
	})
	t.Cleanup(reader.Wait)
	return d
}

func (d *programDoubter) order(o doubtOrder) <-chan string {
	outcome := make(chan string, 1)
	d.mu.Lock()
	defer d.mu.Unlock()
	o.Number, d.outcomes = len(d.outcomes), append(d.outcomes, outcome)
	if err := d.orders.Encode(o); err != nil {
		outcome <- err.Error()
	}
	return outcome
}
