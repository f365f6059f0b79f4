package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
)

// portsPerNode are the four that cluster traffic may use, and one for HTTP.
const portsPerNode = 5

// Local is a throwaway cluster on this machine, one process a node, with the
// defaults that any cluster has. It is not yet founded.
type Local struct {
	URLs        []string
	Credentials api.Credentials

	dir   string
	stop  context.CancelCauseFunc
	exits sync.WaitGroup
}

// StartLocal starts so many nodes of a program, with their data in a new folder
// under parent. The context that it returns ends if one of them exits, and its
// cause then has the end of that node's log.
func StartLocal(ctx context.Context, program, parent string, nodes int, secure bool) (*Local, context.Context, error) {
	base, err := freePorts(nodes * portsPerNode)
	if err != nil {
		return nil, nil, err
	}
	if err := os.MkdirAll(parent, 0o755); err != nil {
		return nil, nil, err
	}
	l := &Local{}
	if l.dir, err = os.MkdirTemp(parent, "bench-"); err != nil {
		return nil, nil, err
	}
	ctx, l.stop = context.WithCancelCause(ctx)

	scheme, security := "http://", "--insecure"
	if secure {
		folder := keys.Folder(filepath.Join(l.dir, "keys"))
		if err = folder.Create(); err == nil {
			l.Credentials, err = folder.Admin()
		}
		if err != nil {
			return nil, nil, errors.Join(err, l.Close())
		}
		scheme, security = "https://", "--keys="+string(folder)
	}
	address := func(node, offset int) string { return loopback(base + node*portsPerNode + offset) }
	var seeds []string
	for i := range min(nodes, 3) {
		seeds = append(seeds, address(i, 0))
	}
	for i := range nodes {
		name, http := "n"+strconv.Itoa(i+1), address(i, portsPerNode-1)
		l.URLs = append(l.URLs, scheme+http)
		cmd := exec.CommandContext(ctx, program, "serve", security, "--name", name, "--machine", name,
			"--data", filepath.Join(l.dir, name), "--listen", address(i, 0), "--http", http, "--join", strings.Join(seeds, ","))
		if err := l.start(name, cmd); err != nil {
			return nil, nil, errors.Join(err, l.Close())
		}
	}
	return l, ctx, nil
}

func (l *Local) start(name string, cmd *exec.Cmd) error {
	log, err := os.Create(filepath.Join(l.dir, name+".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	dieWithUs(cmd)
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("starting a node (has 'make build' been run?): %w", err)
	}
	l.exits.Go(func() {
		_ = cmd.Wait()
		const tail = 4000
		text, _ := os.ReadFile(log.Name())
		l.stop(fmt.Errorf("node %s ended (%v), and its log with:\n%s", name, cmd.ProcessState, text[max(0, len(text)-tail):]))
	})
	return nil
}

// Close kills the nodes and deletes their data.
func (l *Local) Close() error {
	l.stop(nil)
	l.exits.Wait()
	return os.RemoveAll(l.dir)
}

// freePorts finds n ports in a row that are free for TCP and UDP. It looks below
// the range that outgoing connections use, so that none of those takes one first.
func freePorts(n int) (base int, err error) {
	const low, high = 10_000, 32_000
	if n >= high-low {
		return 0, fmt.Errorf("one machine does not have %d ports to spare", n)
	}
	for range 100 {
		base, err = low+rand.IntN(high-low-n), nil
		for port := base; port < base+n && err == nil; port++ {
			err = errors.Join(released(net.Listen("tcp", loopback(port))), released(net.ListenPacket("udp", loopback(port))))
		}
		if err == nil {
			return base, nil
		}
	}
	return 0, fmt.Errorf("found no %d free ports in a row: %w", n, err)
}

func released(socket io.Closer, err error) error {
	if err != nil {
		return err
	}
	return socket.Close()
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
