package security_test

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/memberlist"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/membership/membershippb"
	"github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
	"github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/transport"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
	"github.com/keelhaul/keelhaul/internal/transport/sealed"
)

// stranger checks no certificate, and has no token.
var stranger = api.Credentials{TLS: &tls.Config{InsecureSkipVerify: true}}

func (w *world) lists(name string) bool {
	return slices.ContainsFunc(w.view().Nodes, func(n api.Node) bool { return n.Name == name })
}

func (w *world) joins(folder keys.Folder) bool {
	newcomer := w.start(folder)
	w.nodes = append(w.nodes, newcomer)
	time.Sleep(10 * time.Second)
	return w.lists(newcomer.name)
}

func TestJoin(t *testing.T) {
	attack(t, func(w *world) bool { return w.joins("") || w.joins(w.newKeys()) })
	run(t, true, func(w *world) {
		if !w.joins(w.keys) {
			w.Error("a node with the keys could not join")
		}
	})
}

func (w *world) ring(ip string, folder keys.Folder) (env.Env, *keys.Ring) {
	e := w.env(ip)
	w.copyKeys(folder, &member{fs: e.FS})
	ring, err := keys.Open(e, "/keys", nil)
	w.must(err)
	return e, ring
}

// rumourOf is memberlist's packet for a live member, in MessagePack.
func rumourOf(name string) []byte {
	text := func(s string) string { return string(binary.BigEndian.AppendUint16([]byte{0xda}, uint16(len(s)))) + s }
	profile, _ := (&membershippb.Profile{Name: name, Addr: strangerIP + gossipPort, Machine: name, Version: 1}).MarshalVT()
	versions := []byte{memberlist.ProtocolVersionMin, memberlist.ProtocolVersionMax, memberlist.ProtocolVersionMax, 0, 0, 0}
	const alive, mapOfSix = "\x04", "\x86"
	stem := "keelhaul" + strconv.Itoa(transport.OldestWireVersion)
	label := string([]byte{0xf4, byte(len(stem))}) + stem
	return []byte(label + alive + mapOfSix +
		text("Incarnation") + "\x01" + text("Node") + text(ident.Node(0x66).String()+".1") +
		text("Addr") + text(string(net.ParseIP(strangerIP).To4())) + text("Port") + "\xcd\x1c\xe8" +
		text("Meta") + text(string(profile)) + text("Vsn") + text(string(versions)))
}

func TestForgeGossip(t *testing.T) {
	attack(t, func(w *world) bool {
		e, own := w.ring(strangerIP, w.newKeys())
		socket, err := e.Net.ListenPacket(strangerIP + gossipPort)
		w.must(err)
		defer socket.Close()
		for _, packet := range [][]byte{rumourOf("phantom"), own.Seal(rumourOf("phantom")), {}, {1}} {
			_, err := socket.WriteTo(packet, &net.UDPAddr{IP: net.ParseIP(w.nodes[0].ip), Port: 7400})
			w.must(err)
		}
		time.Sleep(300 * time.Millisecond) // too short for a probe to find it dead
		return w.lists("phantom")
	})
}

// brazen dials with TLS, and does not mind whom it reaches.
type brazen struct {
	env.Network
	certificates []tls.Certificate
}

func (b brazen) Dial(ctx context.Context, addr string) (net.Conn, error) {
	raw, err := b.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return tls.Client(raw, &tls.Config{InsecureSkipVerify: true, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &append(b.certificates, tls.Certificate{})[0], nil // whatever authority the node asks for
	}}), nil
}

// impostor speaks the nodes' own protocol, and knows their identities.
type impostor struct {
	*world
	*transport.Transport
	addrs map[ident.Node]string
	sent  int
}

func (w *world) impostor(ip string, network env.Network) *impostor {
	i := &impostor{world: w, addrs: map[ident.Node]string{}}
	for _, n := range w.view().Nodes {
		id, err := strconv.ParseUint(n.ID, 16, 64)
		w.must(err)
		i.addrs[ident.Node(id)] = strings.Replace(n.Address, gossipPort, transportPort, 1)
	}
	e := w.env(ip)
	e.Net = network
	var err error
	i.Transport, err = transport.New(transport.Config{
		Env: e, Listen: ip + transportPort, Self: 0x66, Cluster: func() ident.Cluster { return 0 },
		Resolve: func(id ident.Node) (string, bool) { return i.addrs[id], true },
	})
	w.must(err)
	return i
}

// charges sends every node a charge as if from a shipment, and reports whether it was applied.
func (i *impostor) charges() bool {
	i.sent++
	account := "victim-" + strconv.Itoa(i.sent)
	request, _ := (&routerpb.Request{Type: "account", Key: account, TimeoutMs: 1000, Work: &routerpb.Request_Delivery{Delivery: &routerpb.Delivery{
		From: "shipment/ghost",
		Mail: []*journalpb.Mail{{Number: 1, Message: "charge", Body: []byte(`{"shipment": "ghost", "number": 1, "cents": 666}`)}},
	}}}).MarshalVT()
	for id := range i.addrs {
		_, _ = i.Call(i.ctx, id, transport.KindActor, request)
	}
	return strings.Contains(i.expect(i.admin, "GET "+i.nodes[0].url+"/v1/actors/account/"+account, "", 200), "666")
}

func TestPoseAsAnActor(t *testing.T) {
	attack(t, func(w *world) bool {
		w.expect(w.admin, "POST "+w.nodes[0].url+"/v1/actors/account/acme/charge", `{"cents": 1}`, 403)

		e, own := w.ring(strangerIP, w.newKeys())
		return slices.ContainsFunc([]env.Network{
			e.Net, sealed.Network(e, own), brazen{e.Net, nil}, brazen{e.Net, own.PeerConfig().Certificates},
		}, func(network env.Network) bool {
			i := w.impostor(strangerIP, network)
			defer i.Close()
			return i.charges()
		})
	})
}

// A stranger who has taken over a node's address must be told nothing.
func TestPoseAsANode(t *testing.T) {
	run(t, true, func(w *world) {
		e, own := w.ring(strangerIP, w.newKeys())
		raw, err := e.Net.Listen(strangerIP + transportPort)
		w.must(err)
		defer raw.Close()
		heard := make(chan error)
		go func() {
			c, err := tls.NewListener(raw, &tls.Config{Certificates: own.PeerConfig().Certificates}).Accept()
			if err == nil {
				_, err = c.Read(make([]byte, 1))
				c.Close()
			}
			heard <- err
		}()
		c, err := sealed.Network(w.ring(operatorIP, w.keys)).Dial(w.ctx, strangerIP+transportPort)
		w.must(err)
		defer c.Close()
		if _, err := c.Write([]byte("a secret")); <-heard == nil || err == nil {
			w.Error("a node talked to a stranger")
		}
	})
}

// answers reports whether a stranger can get a path, with TLS or without.
func (w *world) answers(port, path string) bool {
	guess := api.Credentials{TLS: stranger.TLS, Token: "keelhaul_GUESS"}
	for _, as := range []api.Credentials{stranger, guess} {
		for _, scheme := range []string{"http://", "https://"} {
			if status, _ := w.request(as, "GET "+scheme+w.nodes[0].ip+port+path, ""); status == 200 {
				return true
			}
		}
	}
	return false
}

func TestRead(t *testing.T) {
	attack(t, func(w *world) bool {
		if !w.answers(apiPort, "/healthz") || !w.answers(apiPort, "/readyz") {
			w.Error("health checks must need no token")
		}
		return slices.ContainsFunc([]string{"/v1/actors/shipment/box", "/v1/actors/shipment/box/history", "/v1/cluster", "/metrics"},
			func(path string) bool { return w.answers(apiPort, path) })
	})
}

func TestEavesdrop(t *testing.T) {
	attack(t, func(w *world) bool {
		w.expect(w.admin, "POST "+w.nodes[0].url+"/v1/actors/shipment/box/carrier_event", `{"code": "contraband"}`, 200)
		wire := w.wire.String()
		return strings.Contains(wire, "contraband") || strings.Contains(wire, w.nodes[1].name) || strings.Contains(wire, "keelhaul_")
	})
}

func TestReachTheProfiler(t *testing.T) {
	const heap = "/debug/pprof/heap"
	attack(t, func(w *world) bool { return w.answers(profilerPort, heap) || w.answers(apiPort, heap) })
	run(t, true, func(w *world) {
		line := "GET https://" + w.nodes[0].ip + profilerPort + heap
		w.expect(w.token(api.Grant{Name: "app", Roles: []api.Role{api.RoleRead, api.RoleSend}}, time.Time{}), line, "", 403)
		w.expect(w.admin, line, "", 200)
	})
}
