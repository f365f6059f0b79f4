package main

var _ = guard([]safeguard{
	{
		name: "token limit: a cursor keeps its scope",
		file: "internal/base/api/scope.go",
		find: `s.Bind(place) != cursor {`, put: `!BROKEN && s.Bind(place) != cursor {`,
		pkg: "test/security", test: "TestCursorWorksOnlyUnderItsKeyPrefixes",
		unseen: noTokens,
	},
})
