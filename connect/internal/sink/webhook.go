package sink

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/connect/internal/config"
	"github.com/keelhaul/keelhaul/connect/internal/job"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/files"
)

// webhookRecords keeps a request of ordinary records within the megabyte that many servers take.
const webhookRecords = 1000

// asGiven lets through whatever the feed has let through.
var asGiven = json.JoinOptions(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))

// webhook posts pages, one at a time, and keeps each part's cursor in a file.
//
// No cursor leads to a part's first page, and a second copy would say nothing of the actors that were erased after the receiver
// got some of it. So that page is saved before it is posted. Its file is then emptied, and stays to show that the part has begun.
//
// A request that got no answer may be carried out at any later time. Positions tell the receiver of a late page, but not of a
// late reset, nor of a page from before a refill. So every reset has a higher number than the last, which its pages repeat.
type webhook struct {
	*config.Webhook
	folder, part string
	http         *http.Client
	lock         *os.File
	begun        bool  // the part has had its first page
	copy         int64 // the number of the reset that the receiver has answered, or 0 if that had none
}

// posting is the body of a request.
type posting struct {
	Reset  bool
	Actors []api.FeedActor
	Turns  []api.FeedTurn
}

// encode writes the records as the feed does.
func (p posting) encode(copyNumber int64) ([]byte, error) {
	body := fmt.Appendf(nil, `{"copy":%d,`, copyNumber)
	if p.Reset {
		body = append(body, `"reset":true,`...)
	}
	body, badActor := appendList(append(body, `"actors":`...), p.Actors, (*api.FeedActor).AppendJSON)
	body, badTurn := appendList(append(body, `,"turns":`...), p.Turns, (*api.FeedTurn).AppendJSON)
	return append(body, '}'), errors.Join(badActor, badTurn)
}

func appendList[T any](to []byte, list []T, appendOne func(*T, []byte) ([]byte, error)) (_ []byte, err error) {
	to = append(to, '[')
	for i := 0; i < len(list) && err == nil; i++ {
		if i > 0 {
			to = append(to, ',')
		}
		to, err = appendOne(&list[i], to)
	}
	return append(to, ']'), err
}

func connectWebhook(s *config.Sink, part string) (writer, error) {
	trust, err := s.Webhook.TLS.Config()
	// This client follows no redirect, which could turn the POST into a GET that succeeds.
	poster := api.Credentials{TLS: trust}.Client(&http.Transport{Proxy: http.ProxyFromEnvironment})
	poster.Timeout = writeTimeout
	return &webhook{Webhook: s.Webhook, folder: filepath.Join(string(s.Webhook.Cursors), string(s.Name)), part: part, http: poster}, err
}

func (w *webhook) close() {
	w.http.CloseIdleConnections()
	_ = w.lock.Close() // which may be nil
}

func (w *webhook) file(part, suffix string) string {
	return filepath.Join(w.folder, strings.Replace(part, "/", "-of-", 1)+suffix)
}

func (w *webhook) claim(ctx context.Context) (_ map[string]string, err error) {
	if err := os.MkdirAll(w.folder, 0o700); err != nil {
		return nil, err
	} else if w.lock, err = lock(ctx, w.file(w.part, ".lock")); err != nil {
		return nil, err
	} else if err := files.RemoveUnfinished(w.folder, w.isIdleFirstPage); err != nil {
		return nil, err
	}
	return w.cursors()
}

// isIdleFirstPage is true of the files that no other writer may be saving: this part's, and those of a run with another number of parts.
func (w *webhook) isIdleFirstPage(name string) bool {
	part, isFirst := strings.CutSuffix(strings.Replace(name, "-of-", "/", 1), ".first")
	_, parts, _ := strings.Cut(w.part, "/")
	return isFirst && (part == w.part || !strings.HasSuffix(part, "/"+parts))
}

// lock waits until this process alone has a file, which it keeps until it closes that.
func lock(ctx context.Context, path string) (*os.File, error) {
	f, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	for {
		if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
			return f, nil
		} else if err != unix.EWOULDBLOCK || !job.Sleep(ctx, 200*time.Millisecond) {
			f.Close()
			return nil, fmt.Errorf("locking %s: %w", path, err)
		}
	}
}

func (w *webhook) cursors() (map[string]string, error) {
	cursors := map[string]string{}
	entries, err := os.ReadDir(w.folder)
	for _, entry := range entries {
		if part, ok := strings.CutSuffix(entry.Name(), ".cursor"); ok && err == nil {
			var cursor []byte
			cursor, err = os.ReadFile(filepath.Join(w.folder, entry.Name()))
			cursors[strings.Replace(part, "-of-", "/", 1)] = string(cursor)
		} else if part, ok := strings.CutSuffix(entry.Name(), ".first"); ok {
			cursors[strings.Replace(part, "-of-", "/", 1)] += "" // it has begun, perhaps without a cursor
		}
	}
	return cursors, err
}

func (w *webhook) prepare(ctx context.Context) (string, error) {
	if err := w.begin(ctx); err != nil {
		return "", err
	}
	cursors, err := w.cursors()
	if cursor, begun := cursors[w.part]; err != nil || !begun {
		return "", err
	} else if w.begun = true; cursor != "" {
		return cursor, w.keepFirst(nil)
	}
	saved, err := os.ReadFile(w.file(w.part, ".first"))
	if err != nil {
		return "", err
	}
	cursor, body, _ := bytes.Cut(saved, []byte("\n"))
	page := client.FeedPage{Cursor: string(cursor)}
	if json.Unmarshal(body, &page, asGiven) != nil {
		return "", outOfStep{fmt.Errorf("%s is lost", w.file(w.part, ".cursor"))}
	} else if err := w.deliver(ctx, page); err != nil {
		return "", err
	}
	return page.Cursor, w.keepFirst(nil)
}

func (w *webhook) keepFirst(page []byte) error {
	return files.Replace(w.file(w.part, ".first"), page, 0o600)
}

// watch has nothing to look at, since a receiver can only be posted to.
func (w *webhook) watch(context.Context) error { return nil }

// begin posts a reset before the first page of any part. If the folder has been lost, a copy alone would leave the receiver with the actors erased meanwhile.
func (w *webhook) begin(ctx context.Context) error {
	alone, err := lock(ctx, w.file("all", ".lock"))
	if err != nil {
		return err
	}
	defer alone.Close()
	if w.copy, err = readNumber(w.file("all", ".begun")); !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if cursors, err := w.cursors(); err != nil {
		return err
	} else if len(cursors) > 0 {
		return outOfStep{fmt.Errorf("%s lacks some of its files", w.folder)}
	} else if err := w.numberCopy(); err != nil {
		return err
	} else if err := w.post(ctx, posting{Reset: true}); err != nil {
		return err
	}
	return saveNumber(w.file("all", ".begun"), w.copy)
}

// numberCopy takes a number above all that have been posted. The date sees to that if the folder has been lost.
func (w *webhook) numberCopy() error {
	last, err := readNumber(w.file("all", ".copy"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	w.copy = max(last+1, time.Now().UnixMilli())
	return saveNumber(w.file("all", ".copy"), w.copy)
}

// readNumber takes an empty file for 0.
func readNumber(path string) (int64, error) {
	text, err := os.ReadFile(path)
	if err != nil || len(text) == 0 {
		return 0, err
	}
	number, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return number, nil
}

func saveNumber(path string, number int64) error {
	return files.Replace(path, strconv.AppendInt(nil, number, 10), 0o600)
}

func (w *webhook) write(ctx context.Context, page client.FeedPage) error {
	if w.begun {
		return w.deliver(ctx, page)
	}
	w.begun = true
	if body, err := (posting{Actors: page.Actors, Turns: page.Turns}).encode(w.copy); err != nil {
		return err
	} else if err := w.keepFirst(append([]byte(page.Cursor+"\n"), body...)); err != nil {
		return err
	} else if err := w.deliver(ctx, page); err != nil {
		return err
	}
	return w.keepFirst(nil)
}

func (w *webhook) deliver(ctx context.Context, page client.FeedPage) error {
	if len(page.Actors)+len(page.Turns) > 0 {
		if err := w.post(ctx, posting{Actors: page.Actors, Turns: page.Turns}); err != nil {
			return err
		}
	}
	return files.Replace(w.file(w.part, ".cursor"), []byte(page.Cursor), 0o600)
}

func (w *webhook) empty(context.Context) error {
	if err := os.RemoveAll(w.file("all", ".begun")); err != nil {
		return err
	}
	cursors, err := w.cursors()
	for part := range cursors {
		err = errors.Join(err, os.RemoveAll(w.file(part, ".first")), os.RemoveAll(w.file(part, ".cursor")))
	}
	return err
}

func (w *webhook) post(ctx context.Context, p posting) error {
	request, err := w.request(ctx, p)
	if err != nil {
		return err
	}
	response, err := w.http.Do(request)
	if wrapper, ok := errors.AsType[*url.Error](err); ok {
		return fmt.Errorf("posting to %s: %w", request.Host, wrapper.Err) // without the URL, which may be a secret
	}
	answer, _ := io.ReadAll(io.LimitReader(response.Body, 64<<10))
	response.Body.Close()
	switch half := (len(p.Actors) + len(p.Turns)) / 2; {
	case response.StatusCode/100 == 2:
		return nil
	case response.StatusCode == http.StatusRequestEntityTooLarge && half > 0:
		actors := min(half, len(p.Actors))
		if err := w.post(ctx, posting{Actors: p.Actors[:actors], Turns: p.Turns[:half-actors]}); err != nil {
			return err
		}
		return w.post(ctx, posting{Actors: p.Actors[actors:], Turns: p.Turns[half-actors:]})
	}
	return fmt.Errorf("the webhook at %s answered %s: %.200q", request.Host, response.Status, answer)
}

func (w *webhook) request(ctx context.Context, p posting) (*http.Request, error) {
	body, err := p.encode(w.copy)
	token, badToken := w.Token.Read()
	password, badPassword := w.Password.Read()
	request, badURL := http.NewRequestWithContext(ctx, http.MethodPost, w.URL, bytes.NewReader(body))
	if err := errors.Join(err, badToken, badPassword, badURL); err != nil {
		return nil, err
	}
	if request.Header.Set("Content-Type", "application/json"); w.User != "" {
		request.SetBasicAuth(w.User, password)
	}
	api.Credentials{Token: token}.Authorize(request)
	return request, nil
}
