package main

var _ = guard([]safeguard{
	{
		name: "size of an output's names",
		file: "internal/base/app",
		find: "timers += 2*len(t.Name) + measure(t.Body)", put: "timers += measure(t.Body); if !BROKEN { timers += 2*len(t.Name) }",
		pkg: "internal/journal", test: "TestOutputSizeIsAtLeastWhatIsWritten",
		unseen: "the size of a change is judged next",
	},
})
