package client

import (
	"context"
	"iter"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// ListLinkPlans yields the link plan of platform, or of every platform if it is empty. Fleet.SetLinkPlan replaces one.
func (c *Client) ListLinkPlans(ctx context.Context, platform string) iter.Seq2[*umbrav1.LinkPlan, error] {
	return iteratePages(ctx, func(ctx context.Context, pageToken string) ([]*umbrav1.LinkPlan, string, error) {
		page, err := c.Fleet.ListLinkPlans(ctx, &umbrav1.ListLinkPlansRequest{Platform: platform, PageToken: pageToken})
		return page.GetPlans(), page.GetNextPageToken(), err
	})
}
