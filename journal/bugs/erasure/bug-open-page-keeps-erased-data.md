# An open console page kept an erased actor's data

`open_page_keeps_erased_data`. Fixed.

**Who found it.** An independent tester.

**How it showed.** With a turn expanded, an older page shown or a word selected, an actor's data stayed on the screen after its erasure. A selection also froze "Nothing is wrong" with a node down. Elsewhere each redraw took the focus, and some clicks.

**Cause.** A redraw replaced a whole panel, so it was left out whenever the panel was in use.

**Fix.** Every redraw is made, and changes only what differs: rows have keys, and keep their focus, selection and opened details. An older page of history is read again after each turn or recovery, and every 10 s. To expand a turn keeps to its page, and the pager says so.
To pause a panel and say so was the other option. It would have left erased data on the screen.

**Test.** `TestAnOpenPageDropsWhatIsErased` and `TestConsoleInUse`, in Chromium.

**Cost.** An older page of a busy actor is read once a second, as the latest is. A selection is lost if its own text changes.
