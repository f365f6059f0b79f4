package main

var _ = guard([]safeguard{
	{
		name: "size of an error",
		file: "internal/base/api",
		find: "limits.Cut(fmt.Sprintf(format, args...), limits.Reason)", put: "func() string { text := fmt.Sprintf(format, args...); if BROKEN { return text }; return limits.Cut(text, limits.Reason) }()",
		pkg: "test/sizes", test: "TestLongPanicIsToldThroughEveryNode",
		unseen: "a send that failed is only told less",
	},
})
