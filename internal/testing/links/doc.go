// Package links tests that the links between the repository's Markdown files lead somewhere.
package links
