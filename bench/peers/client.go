package main

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// client is one keep-alive HTTP/1.1 connection, moved to the next address on failure.
type client struct {
	addrs   []string
	at      int
	timeout time.Duration
	conn    net.Conn
	in      *bufio.Reader
}

func (c *client) attempt(request []byte) (_ int64, err error) {
	if c.conn == nil {
		if c.conn, err = net.DialTimeout("tcp", c.addrs[c.at%len(c.addrs)], c.timeout); err != nil {
			return 0, err
		}
		if secure != nil {
			c.conn = tls.Client(c.conn, secure)
		}
		c.in = bufio.NewReader(c.conn)
	}
	c.conn.SetDeadline(time.Now().Add(c.timeout))
	if _, err := c.conn.Write(request); err != nil {
		return 0, err
	}
	resp, err := http.ReadResponse(c.in, nil)
	if err != nil {
		return 0, err
	}
	body, err := io.ReadAll(resp.Body)
	if err != nil || resp.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("%s: %s (%v)", resp.Status, body, err)
	}
	if bytes.HasPrefix(body, []byte("[")) { // a batch's replies; the counters show whether it was applied
		return 0, nil
	} else if !keelhaul {
		return strconv.ParseInt(strings.TrimSpace(string(body)), 10, 64)
	}
	var answer struct{ Reply, State struct{ Events int64 } } // a send fills one, a read the other
	err = json.Unmarshal(body, &answer)
	return answer.Reply.Events + answer.State.Events, err
}

func (c *client) close() {
	if c.conn != nil {
		c.conn.Close()
		c.conn = nil
	}
}

var retries atomic.Int64

// keelhaul selects Keelhaul's routes in place of the peers' own.
var keelhaul bool

// With keys, every connection uses TLS and every request carries a token.
var (
	secure        *tls.Config
	authorization string // a whole line of the header
)

// useKeys reads a folder that 'keelhaul keys new' made.
func useKeys(folder string) error {
	authority, err := os.ReadFile(filepath.Join(folder, "ca.crt"))
	if err != nil {
		return err
	}
	token, err := os.ReadFile(filepath.Join(folder, "admin.token"))
	secure = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	secure.RootCAs.AppendCertsFromPEM(authority)
	authorization = "Authorization: Bearer " + strings.TrimSpace(string(token)) + "\r\n"
	return err
}

// call repeats the same request until it is acknowledged, or ends the run.
func (c *client) call(request []byte) int64 {
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		n, err := c.attempt(request)
		if err == nil {
			return n
		}
		if time.Since(start) > giveUp {
			log.Fatalf("no acknowledgement in %v: %v", giveUp, err)
		}
		retries.Add(1)
		c.close()
		c.at++
	}
}

func newEvent() (id, body string) {
	id = fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64())
	body = fmt.Sprintf(`{"id":%q,"kind":"customs-fee","cents":%d,"port":"NLRTM","note":"container %016x inspected at berth %d and released to the carrier once the fee is paid in full"}`,
		id, rand.IntN(1e5), rand.Uint64(), rand.IntN(100))
	return id, body
}

func batchRequest(keys []int) []byte {
	var list []byte
	for _, key := range keys {
		_, body := newEvent()
		list = fmt.Appendf(list, `,{"key":"s%d","event":%s}`, key, body)
	}
	return fmt.Appendf(nil, "POST /batch HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n[%s]", len(list)+1, list[1:])
}

func applyRequest(keys ...int) []byte {
	if len(keys) > 1 {
		return batchRequest(keys)
	}
	key := keys[0]
	id, body := newEvent()
	path := fmt.Sprintf("/Shipment/s%d/apply", key)
	if keelhaul { // the same number of bytes, in Parcelwise's fields
		path = fmt.Sprintf("/v1/actors/shipment/s%d/payment", key)
		head := fmt.Sprintf(`{"cents":%d,"note":"`, 1+rand.IntN(1e5))
		body = head + strings.ReplaceAll(body, `"`, "'")[:len(body)-len(head)-2] + `"}`
	}
	return fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: localhost\r\n%sContent-Type: application/json\r\nIdempotency-Key: %s\r\nContent-Length: %d\r\n\r\n%s",
		path, authorization, id, len(body), body)
}

func countRequest(key int) []byte {
	if keelhaul {
		return fmt.Appendf(nil, "GET /v1/actors/shipment/s%d HTTP/1.1\r\nHost: localhost\r\n%s\r\n", key, authorization)
	}
	return fmt.Appendf(nil, "POST /Shipment/s%d/count HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n", key)
}
