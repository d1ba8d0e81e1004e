// Package growth holds the tests that grow, shrink, heal and restart clusters of real processes under checked load.
package growth
