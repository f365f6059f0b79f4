package quarantine

import (
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"

	pb "github.com/keelhaul/keelhaul/internal/host/quarantine/quarantinepb"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// When Go ends a process, it prints the stack on which that happened, with each function's arguments. So a call
// has its id among them, and the next process can tell the culprit from what merely ran beside it.

// runSigned takes the id as an array, which Go passes on the stack, and so prints exactly.
//
//go:noinline
func (q *Quarantine) runSigned(ctx context.Context, c *Call, id [2]uint64) (sandbox.Return, error) {
	defer keep(&id)
	return q.program.Run(ctx, &c.Call)
}

//go:noinline
func keep(*[2]uint64) {}

var signature = regexp.MustCompile(`\.runSigned\(.*\{0x([0-9a-f]+), 0x([0-9a-f]+)\}\)`)

// signedOn returns the call that a goroutine is making, from its stack as Go prints it.
func signedOn(stack string) (id callID, ok bool) {
	found := signature.FindStringSubmatch(stack)
	if found == nil {
		return id, false
	}
	id.code, _ = strconv.ParseUint(found[1], 16, 64) // a wrong number is that of no running call
	id.call, _ = strconv.ParseUint(found[2], 16, 64)
	return id, true
}

// lastCrash returns Go's report of the last process's end, if there is one, and the stack on which that came.
func lastCrash(c Config) (report, stack string) {
	if c.File == "" || c.Env.KeepCrash == nil {
		return "", ""
	}
	report, err := c.Env.KeepCrash(c.File + "-crash")
	if err != nil {
		c.Env.Log.Error("if a goroutine that a handler has started crashes this node, the node may not know which handler", "err", err)
	}
	_, stacks, _ := strings.Cut(report, "\ngoroutine ")
	stack, _, _ = strings.Cut(stacks, "\n\n") // Go prints it first
	return report, stack
}

// blame marks the call on whose stack a process has crashed, by listing it twice before all others.
// Every release reads that as it would any list, so the history needs no new format.
func blame(d *pb.Death, report, stack string) {
	id, signed := signedOn(stack)
	cause, _, _ := strings.Cut(report, "\ngoroutine ")
	if !signed || strings.Contains(cause, "out of memory") || strings.Contains(cause, "PC=") {
		return // memory runs out, and a signal arrives, on whichever stack happens to run
	}
	if slices.Contains(d.Calls, id.call) {
		d.Codes, d.Calls = slices.Insert(d.Codes, 0, id.code, id.code), slices.Insert(d.Calls, 0, id.call, id.call)
	}
}

// culprit is the call that [blame] has marked, if any.
func culprit(d *pb.Death) (id callID, known bool) {
	if !d.Crashed || len(d.Calls) < 3 || d.Calls[0] != d.Calls[1] {
		return callID{}, false
	}
	return callID{d.Codes[0], d.Calls[0]}, true
}

// blamedOn returns the deaths whose culprit is that call or, if it names none, any of that code.
func blamedOn(deaths []*pb.Death, id callID) (blamed []*pb.Death) {
	for _, d := range deaths {
		if c, known := culprit(d); known && c.code == id.code && (id.call == 0 || c.call == id.call) {
			blamed = append(blamed, d)
		}
	}
	return blamed
}
