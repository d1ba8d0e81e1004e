// Package clients holds the libraries for Java, Python and TypeScript, and the test that they share.
package clients
