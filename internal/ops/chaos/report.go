package chaos

import (
	"bytes"
	_ "embed"
	"html/template"
	"os"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
)

//go:embed report.html
var reportPage string

// writeReport writes one page that needs no script and no other file.
func (s *Summary) writeReport() error {
	page, err := template.New("report").Funcs(template.FuncMap{
		"chart":   drawChart,
		"family":  family,
		"grouped": grouped,
		"seconds": func(d time.Duration) string { return strconv.FormatFloat(d.Seconds(), 'f', 1, 64) + " s" },
		"ms":      func(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond },
		"minus":   func(a, b time.Duration) time.Duration { return a - b },
	}).Parse(reportPage)
	if err != nil {
		return err
	}
	data := struct {
		*Summary
		Failed                      bool
		Faults, Requests, Unchecked int
		Kinds                       []Count
		Took, LongestWait           time.Duration
	}{Summary: s, Failed: s.Err() != nil, Took: s.Took.Round(time.Second)}
	data.Faults, data.Kinds = s.Counts()
	for _, run := range s.Runs {
		data.Requests += run.Requests
	}
	for _, v := range s.Verdicts {
		if v.Result() == checker.Unchecked {
			data.Unchecked++
		}
		if v.Name == checker.Resumption {
			data.LongestWait = time.Duration(v.WorstMs) * time.Millisecond
		}
	}
	var html bytes.Buffer
	if err := page.Execute(&html, data); err != nil {
		return err
	}
	return os.WriteFile(s.Report, html.Bytes(), 0o644)
}

// grouped writes 1234567 as 1,234,567.
func grouped(n int) string {
	digits := strconv.Itoa(n)
	for i := len(digits) - 3; i > 0; i -= 3 {
		digits = digits[:i] + "," + digits[i:]
	}
	return digits
}
