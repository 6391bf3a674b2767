package client

import (
	"context"
	"iter"

	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// ListTasks yields every task that filter selects, page by page.
func (c *Client) ListTasks(ctx context.Context, filter *umbrav1.TaskFilter) iter.Seq2[*umbrav1.Task, error] {
	return iteratePages(ctx, func(ctx context.Context, pageToken string) ([]*umbrav1.Task, string, error) {
		page, err := c.Tasks.ListTasks(ctx, &umbrav1.ListTasksRequest{Filter: filter, PageSize: maxPageSize, PageToken: pageToken})
		return page.GetTasks(), page.GetNextPageToken(), err
	})
}

// ListCells yields the cells of platform, or every cell if it is empty.
func (c *Client) ListCells(ctx context.Context, platform string) iter.Seq2[*umbrav1.Cell, error] {
	return iteratePages(ctx, func(ctx context.Context, pageToken string) ([]*umbrav1.Cell, string, error) {
		page, err := c.Fleet.ListCells(ctx, &umbrav1.ListCellsRequest{Platform: platform, PageSize: maxPageSize, PageToken: pageToken})
		return page.GetCells(), page.GetNextPageToken(), err
	})
}

// ListUsage yields the usage of every tenant, in order of name.
func (c *Client) ListUsage(ctx context.Context) iter.Seq2[*umbrav1.Usage, error] {
	return iteratePages(ctx, func(ctx context.Context, pageToken string) ([]*umbrav1.Usage, string, error) {
		page, err := c.Tenants.ListUsage(ctx, &umbrav1.ListUsageRequest{PageSize: maxPageSize, PageToken: pageToken})
		return page.GetUsage(), page.GetNextPageToken(), err
	})
}

// ListTokens yields the tokens of tenant, or every token if it is empty.
func (c *Client) ListTokens(ctx context.Context, tenant string) iter.Seq2[*umbrav1.TokenInfo, error] {
	return iteratePages(ctx, func(ctx context.Context, pageToken string) ([]*umbrav1.TokenInfo, string, error) {
		page, err := c.Tokens.ListTokens(ctx, &umbrav1.ListTokensRequest{Tenant: tenant, PageToken: pageToken})
		return page.GetTokens(), page.GetNextPageToken(), err
	})
}

// ListAuditEntries yields the audit log from since, which may be nil, oldest first.
func (c *Client) ListAuditEntries(ctx context.Context, since *timestamppb.Timestamp) iter.Seq2[*umbrav1.AuditEntry, error] {
	return iteratePages(ctx, func(ctx context.Context, pageToken string) ([]*umbrav1.AuditEntry, string, error) {
		page, err := c.Policy.ListAuditEntries(ctx, &umbrav1.ListAuditEntriesRequest{Since: since, PageSize: maxPageSize, PageToken: pageToken})
		return page.GetEntries(), page.GetNextPageToken(), err
	})
}

const maxPageSize = 1000

// fetchedPage is the result of fetching one page.
type fetchedPage[T any] struct {
	items         []*T
	nextPageToken string
	err           error
}

// ListPlatforms yields the platforms with their capabilities, in order of name.
func (c *Client) ListPlatforms(ctx context.Context) iter.Seq2[*umbrav1.Platform, error] {
	return iteratePages(ctx, func(ctx context.Context, pageToken string) ([]*umbrav1.Platform, string, error) {
		response, err := c.Platforms.ListPlatforms(ctx, &umbrav1.ListPlatformsRequest{PageToken: pageToken})
		return response.GetPlatforms(), response.GetNextPageToken(), err
	})
}

// iteratePages fetches each page while the caller consumes the one before.
func iteratePages[T any](ctx context.Context, fetchPage func(ctx context.Context, pageToken string) (items []*T, nextPageToken string, err error)) iter.Seq2[*T, error] {
	return func(yield func(*T, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		pages := make(chan fetchedPage[T], 1)
		fetch := func(pageToken string) {
			items, nextPageToken, err := fetchPage(ctx, pageToken)
			pages <- fetchedPage[T]{items, nextPageToken, err}
		}
		for fetch(""); ; {
			current := <-pages
			if current.err != nil {
				yield(nil, current.err)
				return
			}
			if current.nextPageToken != "" {
				go fetch(current.nextPageToken)
			}
			for _, item := range current.items {
				if !yield(item, nil) {
					return
				}
			}
			if current.nextPageToken == "" {
				return
			}
		}
	}
}
