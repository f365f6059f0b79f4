package transport

import (
	"encoding/binary"
	"net"
	"os"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/ident"
)

// A prototype, to measure the most that datagrams could gain. It handles neither loss nor
// duplicates, and has no time-outs.
var useDatagrams = os.Getenv("KEELHAUL_TRY_DATAGRAMS") != ""

type datagrams struct {
	conn  net.PacketConn
	addrs sync.Map
	mu    sync.Mutex
	calls calls
}

func (t *Transport) listenDatagrams() {
	c, err := t.cfg.Env.Net.ListenPacket(t.cfg.Listen)
	if err != nil {
		panic(err)
	}
	t.datagrams.conn = c
	go func() {
		buffer := make([]byte, 64<<10)
		for {
			n, addr, err := c.ReadFrom(buffer)
			if err != nil {
				return
			}
			id, from, payload := binary.BigEndian.Uint64(buffer[1:]), ident.Node(binary.BigEndian.Uint64(buffer[9:])), append([]byte(nil), buffer[17:n]...)
			if frameType(buffer[0]) == frameCall {
				t.onCall[KindActor](from, payload, func(answer []byte) { t.sendDatagram(addr, frameAnswer, id, answer) })
				continue
			}
			t.datagrams.mu.Lock()
			call, ok := t.datagrams.calls.take(id)
			t.datagrams.mu.Unlock()
			if ok {
				call.done(payload, nil)
			}
		}
	}()
}

func (t *Transport) sendDatagram(to net.Addr, typ frameType, id uint64, payload []byte) {
	b := append(make([]byte, 0, 17+len(payload)), byte(typ))
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, id), uint64(t.cfg.Self))
	_, _ = t.datagrams.conn.WriteTo(append(b, payload...), to)
}

// GoByDatagram reports false if the call must take a connection.
func (t *Transport) GoByDatagram(to ident.Node, payload []byte, deadline time.Time, done func([]byte, error)) bool {
	d := &t.datagrams
	if !useDatagrams || len(payload) > 1200 {
		return false
	}
	addr, ok := d.addrs.Load(to)
	if !ok {
		name, _ := t.cfg.Resolve(to)
		resolved, err := net.ResolveUDPAddr("udp", name)
		if err != nil {
			return false
		}
		addr, _ = d.addrs.LoadOrStore(to, resolved)
	}
	d.mu.Lock()
	id := d.calls.add(call{deadline, done})
	d.mu.Unlock()
	t.sendDatagram(addr.(net.Addr), frameCall, id, payload)
	return true
}
