// Package compat tests that this version reads what earlier ones stored.
//
// Each archive in testdata holds the folders of nodes that recorded one fixed history, and were then killed. They run on
// simulated time, so the events never expire. Releases 0.1 to 0.5 wrote formats-4-released, -5-released, -6, -7-released and
// -8-released, all at cluster version 1. Release 0.5 also wrote formats-8-upgraded, with four nodes that finished the upgrade to
// version 2 halfway through the history. Those have observers' files, stamped events, and a shortfall whose loss was accepted.
// Release 0.6 wrote formats-9-released, at version 3, and 0.7 formats-10-released, at version 4, with joined segments on its second node.
// The archives in testdata/imported and testdata/flagged have other histories.
// testdata/binary has what only a real process writes: a backup, exports, a witness and an identity.
//
// testdata/rules has a second history, in which a cluster finishes its upgrade and takes up the rules that came with
// version 3. It lasts 20 days, so that rows are carried and pruned. Real nodes went on from its folders, and wrote the backup and the exports.
//
// Other tests build each of devtest.Releases, upgrade a real cluster of it under load, and run the examples of its manual.
//
// Never replace the files of a release. Add the next one's once its formats are final, and then its commit to devtest.Releases:
//
//	go test ./internal/testing/compat -run Fresh -save testdata/formats-11-released.tar.gz -keep testdata/binary/0.8 -keep-rules testdata/rules/0.8
package compat
