// Package compat tests that this version reads the data folders that earlier ones wrote.
//
// Each archive in testdata holds the folders of three nodes that recorded one fixed history, and were then killed.
// Never replace one. After a change of format, add another:
//
//	go test ./internal/testing/compat -run Fresh -save testdata/formats-5.tar.gz
package compat
