// Package prometheus holds the alert rules. Its tests run them on the metrics of real processes.
package prometheus
