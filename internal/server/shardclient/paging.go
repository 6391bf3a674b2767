package shardclient

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

const (
	defaultPageSize = 100
	// MaxPageSize is the largest page of any listing.
	MaxPageSize = 1000
	// maxPageBytes is the size at which a page takes no further shard.
	maxPageBytes = 2 << 20
)

// PageRequest is a request message of a paged method.
type PageRequest interface {
	GetPageSize() int32
	GetPageToken() string
}

// PagePosition is the content of a page token. The zero value is the first page.
type PagePosition struct {
	// Tokens holds the token of the next page of each shard that has been started.
	Tokens map[uint32][]byte `json:"t,omitempty"`
	// Finished lists the shards that have no further page.
	Finished []uint32 `json:"f,omitempty"`
	// LastKey is the key of the last item that MergePages returned.
	LastKey []byte `json:"k,omitempty"`
}

// ParsePageRequest validates request, and returns its position and its page size.
func ParsePageRequest(request PageRequest) (position PagePosition, pageSize int32, err error) {
	if request.GetPageSize() < 0 {
		return position, 0, status.Errorf(codes.InvalidArgument, "page_size is %d, expected 0 to %d", request.GetPageSize(), MaxPageSize)
	}
	if token := request.GetPageToken(); token != "" {
		data, err := base64.RawURLEncoding.DecodeString(token)
		if err != nil || json.Unmarshal(data, &position) != nil {
			return position, 0, status.Error(codes.InvalidArgument, "page_token is not the next_page_token of an earlier response")
		}
	}
	if position.Tokens == nil {
		position.Tokens = map[uint32][]byte{}
	}
	return position, min(cmp.Or(request.GetPageSize(), defaultPageSize), MaxPageSize), nil
}

// RecordPage moves shard past page.
func (p *PagePosition) RecordPage(shard uint32, page *shardpb.QueryResult) {
	p.Tokens[shard] = page.NextPageToken
	if len(page.NextPageToken) == 0 {
		delete(p.Tokens, shard)
		p.Finished = append(p.Finished, shard)
	}
}

// Encode returns the page token, which is empty once every shard is finished.
func (p *PagePosition) Encode(shardCount uint32) (string, error) {
	if len(p.Finished) >= int(shardCount) {
		return "", nil
	}
	data, err := json.Marshal(p)
	return base64.RawURLEncoding.EncodeToString(data), err
}

// ConcatenatePages fills one page from the shards in turn. collect returns the number of items in a shard's page.
func (c Client) ConcatenatePages(ctx context.Context, shardCount uint32, query *shardpb.Query, request PageRequest, collect func(shard uint32, page *shardpb.QueryResult) int) (nextPageToken string, err error) {
	position, remaining, err := ParsePageRequest(request)
	if err != nil {
		return "", err
	}
	for shard, byteCount := uint32(0), 0; shard < shardCount && remaining > 0 && byteCount < maxPageBytes; shard++ {
		if slices.Contains(position.Finished, shard) {
			continue
		}
		page, err := c.Query(ctx, shard, &shardpb.Query{Kind: query.Kind, IncludeJobs: query.IncludeJobs, PageSize: remaining, PageToken: position.Tokens[shard]})
		if err != nil {
			return "", err
		}
		remaining -= int32(collect(shard, page))
		byteCount += page.SizeVT()
		position.RecordPage(shard, page)
		if len(page.NextPageToken) > 0 {
			break
		}
	}
	return position.Encode(shardCount)
}

// Keyed is an item of a sorted listing.
type Keyed[T any] struct {
	Key  string
	Item T
}

// MergePages returns one page of a listing that each shard sorts by key. Items
// with equal keys are adjacent, and on the same page. A shard's page that was not
// used up is read again by the next call, so shards are read in pages of a
// fraction of the size, and a whole listing reads each item about twice.
func MergePages[T any](ctx context.Context, c Client, shardCount uint32, query *shardpb.Query, request PageRequest,
	extract func(shard uint32, page *shardpb.QueryResult) []Keyed[T],
) (merged []Keyed[T], nextPageToken string, err error) {
	position, pageSize, err := ParsePageRequest(request)
	if err != nil {
		return nil, "", err
	}
	shardPageSize := (pageSize + int32(shardCount) - 1) / int32(shardCount)
	// unread holds the items of each shard's page that have not been returned.
	pages, unread := make([]*shardpb.QueryResult, shardCount), make([][]Keyed[T], shardCount)
	followingPages := make([]*shardpb.QueryResult, shardCount)
	queryPage := func(shard uint32, token []byte) (*shardpb.QueryResult, error) {
		return c.Query(ctx, shard, &shardpb.Query{Kind: query.Kind, IncludeJobs: query.IncludeJobs, PageSize: shardPageSize, PageToken: token})
	}
	readPage := func(shard uint32) (err error) {
		pages[shard], followingPages[shard] = followingPages[shard], nil
		if pages[shard] == nil && !slices.Contains(position.Finished, shard) {
			pages[shard], err = queryPage(shard, position.Tokens[shard])
		}
		if pages[shard] != nil {
			unread[shard] = slices.DeleteFunc(extract(shard, pages[shard]), func(entry Keyed[T]) bool { return entry.Key <= string(position.LastKey) })
		}
		return err
	}
	// Most shards resume within a page, and so need the following one. The merge would fetch those one after another.
	err = ForEachShard(shardCount, func(shard uint32) (err error) {
		err = readPage(shard)
		if token := pages[shard].GetNextPageToken(); len(token) > 0 && len(unread[shard]) < int(shardPageSize) {
			followingPages[shard], err = queryPage(shard, token)
		}
		return err
	})
	for err == nil {
		isFull := len(merged) >= int(pageSize)
		if consumed := findConsumedPage(pages, unread); consumed >= 0 {
			position.RecordPage(uint32(consumed), pages[consumed])
			pages[consumed] = nil
			if !isFull {
				err = readPage(uint32(consumed))
			}
			continue
		}
		taken := takeLowestKey(unread)
		if isFull || len(taken) == 0 {
			nextPageToken, err = position.Encode(shardCount)
			return merged, nextPageToken, err
		}
		merged, position.LastKey = append(merged, taken...), []byte(taken[0].Key)
	}
	return nil, "", err
}

// findConsumedPage returns a shard whose page has no unread item, or -1.
func findConsumedPage[T any](pages []*shardpb.QueryResult, unread [][]Keyed[T]) int {
	for shard, page := range pages {
		if page != nil && len(unread[shard]) == 0 {
			return shard
		}
	}
	return -1
}

// takeLowestKey removes and returns the first item of each list that starts with the lowest key.
func takeLowestKey[T any](lists [][]Keyed[T]) (taken []Keyed[T]) {
	var lowest *Keyed[T]
	for _, list := range lists {
		if len(list) > 0 && (lowest == nil || list[0].Key < lowest.Key) {
			lowest = &list[0]
		}
	}
	for index, list := range lists {
		if len(list) > 0 && list[0].Key == lowest.Key {
			taken, lists[index] = append(taken, list[0]), list[1:]
		}
	}
	return taken
}
