package main

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"

	"example.com/velocity/internal/tools/load/traffic"
)

// A record is a file of batches of requests: every copy of an event that was stored on a tracked key, in order.

func appendToRecord(path string, requests []traffic.Request) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(requests), file.Close())
}

func readRecord(path string) (requests []traffic.Request, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for input := bufio.NewReader(file); ; {
		var batch []traffic.Request
		switch err := gob.NewDecoder(input).Decode(&batch); {
		case errors.Is(err, io.EOF) && len(requests) > 0:
			return requests, nil
		case err != nil:
			return nil, fmt.Errorf("reading %s: %w", path, err)
		}
		requests = append(requests, batch...)
	}
}
