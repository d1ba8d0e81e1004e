// Package history holds the tests that run import and export against real clusters. The work is done below it:
//
//	source    reads JSON Lines, CSV and Parquet files as batches of rows
//	spelling  reads times and cells as databases and spreadsheets write them
//	importer  encodes rows and sends them, and keeps the account of an import
//	export    writes the event log or the closed buckets
//	transfer  the admin endpoints between those commands and the nodes
package history
