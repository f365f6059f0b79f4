package stage

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// secure has intruders try their luck throughout, while nodes fail and the keys are rotated.
func secure(s *stage) {
	s.found()
	s.startEveryone()
	s.startIntruders()

	// awaitWhole counts the nodes, so it would notice if this one were ever let in.
	stranger := s.machines[3]
	s.operate(stranger, "keys", "new", s.path("other-keys"))
	stranger.flags = append(stranger.flags, "--keys", s.path("other-keys"))
	stranger.start()
	defer stranger.kill()

	s.deal("kill", "restart", "empty", "kill-all", "old")
	shell("cp '%s' '%s'", s.path("keys", "ca.crt"), s.path("old-ca.crt"))
	for range 3 {
		s.operate(s.nodes()[0], "keys", "rotate", s.path("keys"))
		s.killDuring(s.anyNode(), 2, func() {})
		s.awaitWhole("rotate")
	}
	s.operate(s.anyNode(), "keys", "check", s.path("keys"))
	for _, n := range s.nodes() {
		s.expect("auth", "the old authority still vouches for "+n.name, false, answers(newWeb(s.path("old-ca.crt")), n.url()+"/healthz"))
		s.expect("auth", n.name+" answers in the clear", false, answers(&http.Client{Timeout: 5 * time.Second}, "http://"+n.ip+":7700/healthz"))
		s.expect("auth", n.name+" tells anyone that it runs", true, answers(s.web, n.url()+"/healthz"))
	}
	s.deal("cut", "term")
	s.finish()
}

func answers(web *http.Client, url string) bool {
	response, err := web.Get(url)
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// addToken makes a token, and returns it as an Authorization header.
func (s *stage) addToken(name string, flags ...string) string {
	o := s.keelhaul(context.Background(), s.anyNode(), append([]string{"token", "add", s.path("keys"), name}, flags...)...)
	s.expect("operate", "the exit code of keelhaul token add", 0, o.exit, o.stderr)
	s.secrets = append(s.secrets, o.stdout)
	return "Bearer " + o.stdout
}

// startIntruders tries what tokens may not do. Those sends are not recorded as
// sends, so that one which is applied is a turn that nobody sent.
func (s *stage) startIntruders() {
	admin := "Bearer " + s.admin
	sender := s.addToken("sender", "--role", "send", "--type", "shipment")
	reader := s.addToken("reader", "--role", "read", "--type", "shipment")
	observer := s.addToken("observer", "--role", "read")
	revoked := s.addToken("revoked", "--role", "read,send")
	expired := s.addToken("expired", "--role", "read,send", "--expires-in", "2s")
	sleep(2.5)
	s.revokeUnderAWatch("revoked", revoked)

	s.spray(0.01, func() {
		shipment, account := route(pick(shipments)), route(pick(accounts))
		pay := "POST " + shipment + "/payment"
		trial := pick([]struct {
			want           int
			token, request string
		}{
			{401, "", pay}, {401, "", "GET " + shipment}, {401, "", "GET /v1/cluster"}, {401, "", "GET /metrics"},
			{401, admin + "x", pay}, {401, revoked, pay}, {401, revoked, "GET " + shipment}, {401, expired, pay},
			{403, sender, "POST " + account + "/settle"}, {403, sender, "GET " + shipment},
			{403, sender, "GET " + shipment + "/history"}, {403, sender, "GET " + shipment + "/watch"},
			{403, reader, pay}, {403, reader, "GET " + account}, {403, reader, "GET " + account + "/history"},
			{403, reader, "GET " + account + "/watch"}, {403, reader, "GET " + account + "/pending"},
			{403, reader, "GET /v1/actors/account"}, {403, reader, "GET /metrics"}, {403, reader, "GET /v1/parked"},
			{403, reader, "POST /v1/backup/mark"}, {403, sender, "POST /v1/cluster/recover"}, {403, admin, "POST " + account + "/charge"},
			{403, observer, "POST /v1/parked/skip"}, {403, observer, "POST /v1/cluster/vouch"}, {403, observer, "POST /v1/backup/rows"},
			{200, reader, "GET " + shipment}, {200, sender, "GET /v1/cluster"}, {200, observer, "GET /v1/parked"},
		})
		method, path, _ := strings.Cut(trial.request, " ")
		n, body := s.anyNode(), ""
		if method == "POST" {
			body = `{"cents":7}`
		}
		e := record.Event{Kind: record.Trial, Start: record.Now(), Node: n.name, Message: trial.request, Want: strconv.Itoa(trial.want)}
		status, answer := s.do(n, method, path, body, 1000, "Authorization", trial.token, "Idempotency-Key", fmt.Sprint("intruder", s.serials.Add(1)))
		e.Status, e.Detail = status, fmt.Sprintf("%.150s", answer)
		s.record.Add(e)
	})
	s.spray(0.05, func() { s.sendHalfForbidden(sender) })
}

// revokeUnderAWatch shows that a stream does not outlive its token.
func (s *stage) revokeUnderAWatch(name, token string) {
	n, ended := s.nodes()[0], make(chan record.Event, 1)
	go func() {
		e, _ := s.stream(n, shipments[0], 0, &s.stopping, "Authorization", token)
		ended <- e
	}()
	sleep(1)
	s.expect("auth", "a watch has ended before its token was revoked", false, len(ended) > 0)
	s.operate(n, "token", "revoke", s.path("keys"), name)
	sleep(3)
	s.expect("auth", "a watch that was served has ended 3 s after its token was revoked", true, len(ended) > 0 && (<-ended).Status == http.StatusOK)
	sleep(1)
}

// sendHalfForbidden sends a batch of one message that the token allows and one that it does not.
func (s *stage) sendHalfForbidden(token string) {
	allowed, n := s.stray(), s.anyNode()
	e := allowed.attempt(1000)
	e.Node = n.name
	status, body := s.do(n, "POST", "/v1/batch", batchOf(allowed, s.compose("account/acme", "settle", object{})), 1000, "Authorization", token)
	var batch struct{ Results [2]record.Answer }
	if status == http.StatusOK {
		s.decode(status, body, &batch)
		s.record.Add(record.Event{Kind: record.Trial, Start: e.Start, Node: n.name, Message: "half of a batch", Want: "403", Answer: batch.Results[1]})
	} else {
		batch.Results[0] = s.answer(status, body)
	}
	s.sent(allowed, e, batch.Results[0])
}
