package main

import (
	"fmt"
	"html"
)

const width = 760

// A chart has its own background, because a page's theme need not be the one that the browser prefers.
const style = `svg{--paper:#fff;--ink:#1f2328;--faint:#59636e;--ours:#0969da;--limit:#bc4c00;font:13px system-ui,sans-serif;fill:var(--ink)}
@media(prefers-color-scheme:dark){svg{--paper:#0d1117;--ink:#e6edf3;--faint:#9198a1;--ours:#58a6ff;--limit:#f0883e}}
.paper{fill:var(--paper)}.faint{fill:var(--faint)}.ours{fill:var(--ours)}.peer{fill:#8c959f}.goal{fill:var(--limit)}.shade{opacity:.08}
.title{font-size:15px}.title,.bold{font-weight:600}.end{text-anchor:end}.middle{text-anchor:middle}
.range{stroke:var(--ink)}.grid{stroke:var(--ink);opacity:.15}.limit{stroke:var(--limit);stroke-width:1.5;stroke-dasharray:5 4}
polyline{fill:none;stroke:var(--ours);stroke-width:1.5;stroke-linejoin:round}`

func begin(height float64, title string) {
	fmt.Printf("<svg xmlns='http://www.w3.org/2000/svg' width='%[1]d' height='%[2]g' viewBox='0 0 %[1]d %[2]g' role='img'>\n", width, height)
	fmt.Printf("<title>%s</title>\n<style>%s</style>\n", html.EscapeString(title), style)
	rect("paper", 0, 0, width, height)
	text("title", 12, 24, title)
}

func end() { fmt.Println("</svg>") }

func text(class string, x, y float64, words string) {
	fmt.Printf("<text class='%s' x='%.1f' y='%.1f'>%s</text>\n", class, x, y, html.EscapeString(words))
}

func rect(class string, x, y, w, h float64) {
	fmt.Printf("<rect class='%s' x='%.1f' y='%.1f' width='%.1f' height='%.1f'/>\n", class, x, y, w, h)
}

func horizontal(class string, from, to, y float64) {
	fmt.Printf("<path class='%s' d='M%.1f %.1fH%.1f'/>\n", class, from, y, to)
}

func curve(points int, at func(i int) (x, y float64)) {
	fmt.Print("<polyline points='")
	for i := range points {
		x, y := at(i)
		fmt.Printf("%.1f,%.1f ", x, y)
	}
	fmt.Println("'/>")
}
