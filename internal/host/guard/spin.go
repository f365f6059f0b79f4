package guard

import (
	"context"
	"errors"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/host/guard/guardpb"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
)

// ErrSpinning is why a node stops when endless loops have taken its processors.
var ErrSpinning = errors.New("calls into the application that never returned have taken all of this node's processors, and only a new process is rid of them; " +
	`start the node again, and it will run that code in a worker; its log says "a handler failed" of each`)

// spinLooks in a row, spinInterval apart, must find the same goroutine busy with the same abandoned call.
const spinLooks, spinInterval = 3, 2 * time.Second

// AwaitSpinning returns [ErrSpinning] once [Config.Cores] abandoned calls are in endless loops, or nil when ctx ends.
// A burst of messages can start hundreds before the first
// overruns, and then the node is too slow to be of use, though not slow enough to die.
//
// Calls that are blocked cost next to nothing. Only a dump of the goroutines tells the two
// apart, and that stops the world, so it is taken only when more have been abandoned.
func (g *Guard) AwaitSpinning(ctx context.Context) error {
	for processors := g.cfg.Cores; ; {
		select {
		case <-g.overruns.grown:
		case <-ctx.Done():
			return nil
		}
		if !wake.After(ctx, spinInterval) {
			return nil
		}
		if processors > 0 && g.overruns.total.Load() >= int64(processors) && g.spinning(ctx, processors) {
			g.ledger.note(&pb.Incident{Kind: pb.Incident_CRASH})
			wake.After(ctx, majorityPatience) // for peers to be told
			return ErrSpinning
		}
	}
}

// A runner is a goroutine that is making a call.
type runner struct {
	goroutine string
	call      uintptr
}

func (g *Guard) spinning(ctx context.Context, atLeast int) bool {
	looks := map[runner]int{}
	for look := 1; ; look++ {
		always := 0
		for _, r := range busyInApplication() {
			if looks[r]++; looks[r] == look && g.overruns.has(r.call) {
				always++
			}
		}
		if always < atLeast || look == spinLooks || !wake.After(ctx, spinInterval) {
			return always >= atLeast && look == spinLooks
		}
	}
}

var busyHeader = regexp.MustCompile(`^goroutine (\d+) \[(?:running|runnable)`)

// busyInApplication lists the goroutines that are in the application's code, and not blocked.
func busyInApplication() (busy []runner) {
	dump := make([]byte, min(runtime.NumGoroutine()<<12, 64<<20))
	for stack := range strings.SplitSeq(string(dump[:runtime.Stack(dump, true)]), "\n\n") {
		header, signed := busyHeader.FindStringSubmatch(stack), signature.FindStringSubmatch(stack)
		if header != nil && signed != nil {
			call, _ := strconv.ParseUint(signed[1], 16, 64) // a wrong number is that of no abandoned call
			busy = append(busy, runner{header[1], uintptr(call)})
		}
	}
	return busy
}

// Run makes a call in the node, on this goroutine, as [invoke.Program.Run] does. [Guard.Divert] must have passed it.
func (g *Guard) Run(ctx context.Context, c *invoke.Call) (invoke.Return, error) {
	return g.runSigned(ctx, c, [2]uintptr{addressOf(c)})
}

// addressOf tells a call from all others that are running. Calls are on the heap, where nothing moves.
func addressOf(c *invoke.Call) uintptr { return uintptr(unsafe.Pointer(c)) }

// runSigned has a dump of the goroutines show which call each is making. Go passes an array on the stack, and so
// prints it exactly.
//
//go:noinline
func (g *Guard) runSigned(ctx context.Context, c *invoke.Call, address [2]uintptr) (invoke.Return, error) {
	defer keep(&address)
	return g.cfg.Program.Run(ctx, c)
}

//go:noinline
func keep(*[2]uintptr) {}

var signature = regexp.MustCompile(`\.runSigned\(.*\{0x([0-9a-f]+), 0x0\}\)`)
