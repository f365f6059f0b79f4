package main

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// vanish has a host die in silence while some callers are few and impatient. Play it as quiet-vanish, or patient ones mend their routes.
func vanish(v *node, r *rand.Rand) {
	key := ""
	for i := 0; placeOf(key, v).Host != v.name; i++ {
		if key = fmt.Sprint("v", i); i == 200 {
			return // it hosts nothing
		}
	}
	each(all(), func(n *node) { newSend(key).try(n, 5000) })
	oblige("vanish", v)
	strike("dark", 0, v, r)
	sleep(15)
	each(except(v), func(n *node) {
		s := newSend(key)
		for try := 1; !s.try(n, 750); try++ {
			if try == 3 {
				violation("resume", "35 s after %s vanished, %s has failed three sends of 750 ms in a row", v, n)
				return
			}
			sleep(10)
		}
	})
}

// unfinishedHandshake is a TLS 1.3 ClientHello with no key share, so that the node asks for another, and then all but the last byte of a long message.
func unfinishedHandshake() []byte {
	vector := func(width int, parts ...[]byte) []byte {
		data := slices.Concat(parts...)
		return append([]byte{byte(len(data) >> 16), byte(len(data) >> 8), byte(len(data))}[3-width:], data...)
	}
	extension := func(kind byte, data []byte) []byte { return append([]byte{0, kind}, vector(2, data)...) }
	hello := vector(3, []byte{3, 3}, make([]byte, 32), vector(1), vector(2, []byte{0x13, 1}), vector(1, []byte{0}), vector(2,
		extension(43, vector(1, []byte{3, 4})), extension(10, vector(2, []byte{0, 0x1d})), extension(13, vector(2, []byte{4, 3})), extension(51, vector(2))))
	long := append([]byte{11}, vector(3, make([]byte, 256<<10))...)
	stream := append([]byte{22, 3, 3}, vector(2, []byte{1}, hello)...)
	for part := range slices.Chunk(long[:len(long)-1], 16384) {
		stream = slices.Concat(stream, []byte{22, 3, 3}, vector(2, part))
	}
	return stream
}

// flood opens so many hostile connections to a node, which must go on serving new clients, within its --memory.
//   - strangers have no token, and never finish their handshakes, on all three ports.
//   - unread has a weak token, and asks for large answers that it does not read.
//   - spaces has a weak token, and sends batches that are padded with spaces and wait for a message that never comes.
func flood(kind string, v *node, count int, hold float64) {
	oblige(kind)
	faults++
	sh("echo 5 >/proc/%d/clear_refs", v.cmd.Process.Pid) // its peak begins anew
	headers := "Host: " + v.ip + ":7700\r\nKeelhaul-Timeout-Ms: 60000\r\n"
	if *useTLS && kind != "strangers" {
		role := map[string]string{"unread": "read", "spaces": "send"}[kind]
		weak, err := exec.Command(*dir+"/keelhaul", "token", "add", *dir+"/keys", fmt.Sprint("weak", faults), "--role", role).Output()
		must(err)
		headers += "Authorization: Bearer " + string(bytes.TrimSpace(weak)) + "\r\n"
		sleep(2)
	}
	var held sync.WaitGroup
	defer held.Wait()
	end := time.Now().Add(time.Duration(hold * float64(time.Second)))
	small := net.Dialer{Timeout: 3 * time.Second, Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 2048) })
	}}
	occupy := func(port string, data []byte) {
		held.Go(func() {
			c, err := small.Dial("tcp", v.ip+":"+port)
			if err != nil {
				return
			}
			defer c.Close()
			if _ = c.SetDeadline(end); *useTLS && kind != "strangers" {
				config := trust.Clone()
				config.ServerName = v.ip
				c = tls.Client(c, config)
			}
			_, _ = c.Write(data)
			time.Sleep(time.Until(end))
		})
	}
	switch kind {
	case "strangers":
		for range 300 { // honest clients have their share of the connections first
			honest := newWeb()
			defer honest.CloseIdleConnections()
			askBy(honest, v, "GET", "/v1/cluster?brief=true", "", 1000)
		}
		end = time.Now().Add(time.Duration(hold * float64(time.Second)))
		data := unfinishedHandshake()
		for range count {
			occupy("7700", data)
			occupy("7400", data)
			occupy("7401", data)
			sleep(0.001)
		}
	case "unread":
		for i := range count {
			occupy("7700", bytes.Repeat([]byte("GET "+[]string{"/openapi.json", "/metrics"}[i%2]+" HTTP/1.1\r\n"+headers+"\r\n"), 100))
			sleep(0.002)
		}
	case "spaces":
		entry := `{"type":"shipment","key":"spaces","message":"payment","id":"%d","after":"never","body":{"cents":1` + strings.Repeat(" ", 1_000_000) + `}}`
		var entries []string
		for i := range 16 {
			entries = append(entries, fmt.Sprintf(entry, i))
		}
		body := `{"sends":[` + strings.Join(entries, ",") + `]}`
		data := fmt.Appendf(nil, "POST /v1/batch HTTP/1.1\r\n%sContent-Length: %d\r\n\r\n%s", headers, len(body), body)
		for range count {
			occupy("7700", data)
			sleep(0.2)
		}
	}
	sleep(1)
	served, seen := false, false
	for tries := 0; tries < 5 && !(served && seen); tries++ { // sooner than a stranger's 10 s are up
		fresh, s := newWeb(), newSend(uneven())
		served = s.note(askBy(fresh, v, "POST", "/v1/actors/shipment/"+s.Key+"/"+s.Message, s.Body, 1000, "Idempotency-Key", s.ID)) || served
		seen = askBy(fresh, v, "GET", "/metrics", "", 1000).Status == http.StatusOK || seen
		fresh.CloseIdleConnections()
		sleep(0.5)
	}
	if !served || !seen {
		violation("crowded", "under %s, of five new clients of %s, one could send: %v; one got /metrics: %v", kind, v, served, seen)
	}
	time.Sleep(time.Until(end))
	checkMemory(v, kind)
}

func checkMemory(n *node, why string) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.cmd.Process.Pid))
	peak, limit := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status), regexp.MustCompile(`--memory (\d+)MiB`).FindStringSubmatch(*flags)
	if limit == nil {
		must(fmt.Errorf("%s needs a --memory in MiB among the -flags", why))
	}
	if peak == nil {
		return // it has crashed, which is reported
	}
	kib, _ := strconv.Atoi(string(peak[1]))
	mib, _ := strconv.Atoi(limit[1])
	if say("  %s has had %d of %d MiB", n, kib>>10, mib); kib>>10 > mib {
		violation("memory", "%s took %s to %d MiB, with --memory %dMiB", why, n, kib>>10, mib)
		oblige("a restart after "+why, n)
		n.kill() // so that the next flood is judged by itself
	}
}
