package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/ops/history/source"
)

// The cell giftcard has the bytes of gift and the header of another list. It is taken as it stands only if that leaves nothing
// in the cluster which the other reading would erase.

const mostJoinsShown = 10

// A possibleJoin has what a list would also erase if a line ended in a header.
type possibleJoin struct {
	line     int64
	requests []admin.EraseRequest
}

// possibleJoins refuses one that could have the cells below it erased from the wrong field, unless it is as long as its neighbours.
func possibleJoins(defs *feature.Set, list *source.List, everyField bool) (joins []possibleJoin, _ error) {
	lastValue := map[feature.Field]int{} // the last row that may have a value of a field, once those have been listed
	for _, j := range list.Joins {
		own := defs.Fields[list.Columns[len(list.Columns)-1].Role]
		join := possibleJoin{list.Rows[j.Row].Number, requestIfValid(own, j.Stem, everyField)}
		if _, listed := lastValue[j.Field]; !listed && j.Field != own && len(list.Columns) == 1 {
			lastValue[j.Field] = 0
			for row := j.Row + 1; row < len(list.Rows); row++ {
				if request := requestIfValid(j.Field, list.Rows[row].Cells[0], false); request != nil {
					join.requests, lastValue[j.Field] = append(join.requests, request...), row
				}
			}
		}
		length := func(offset int) int { return len(list.Rows[j.Row+offset].Cells[0]) }
		if j.Row < lastValue[j.Field] && (j.Row == 0 || length(-1) != length(0) || length(1) != length(0)) {
			return nil, source.JoinError(join.line)
		}
		joins = append(joins, join)
	}
	return joins, nil
}

func requestIfValid(field feature.Field, cell string, everyField bool) []admin.EraseRequest {
	if cell = strings.TrimSpace(cell); cell == "" || field.Type == feature.IP && net.ParseIP(cell) == nil {
		return nil
	}
	return []admin.EraseRequest{{Fields: admin.Fields{field.Name: cell}, EveryField: everyField}}
}

// checkJoins returns an error if the cluster has anything that some joins would erase.
func checkJoins(ctx context.Context, client *admin.Client, joins []possibleJoin) error {
	var requests []admin.EraseRequest
	var lines []error
	for _, join := range joins {
		requests, lines = append(requests, join.requests...), append(lines, source.JoinError(join.line))
	}
	if len(requests) == 0 {
		return nil
	}
	preview, err := client.PreviewErasure(ctx, requests...)
	switch half := len(joins) / 2; {
	case err != nil:
		return fmt.Errorf("looking up whether line %d ends in the header of a joined file: %w", joins[0].line, err)
	case len(preview.Losses) == 0:
		return nil
	case len(joins) > mostJoinsShown: // a preview doesn't say which request found something
		if err := checkJoins(ctx, client, joins[:half]); err != nil {
			return err
		}
		return checkJoins(ctx, client, joins[half:])
	}
	return errors.Join(lines...)
}
