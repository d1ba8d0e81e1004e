// Package compat tests that this version reads the data folders that earlier ones wrote.
//
// Each archive in testdata holds the folders of three nodes that recorded one fixed history, and were then killed.
// The first two releases wrote formats-4-released and formats-5-released. The one in testdata/imported has another history.
// Never replace an archive of released formats. After a change of format, add another:
//
//	go test ./internal/testing/compat -run Fresh -save testdata/formats-7.tar.gz
package compat
