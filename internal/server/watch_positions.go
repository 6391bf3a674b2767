package server

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
)

// positionFormat is the shard, the sequence and the index of a task in a response. A client that stops within
// a response appends it, after a dot, to the previous cursor, which then resumes after that task.
const positionFormat = "%d-%d-%d"

// watchPositions holds, by shard, the changes beyond its cursor that a client has already processed.
type watchPositions map[uint32]watchPosition

// watchPosition covers the commits before sequence, and the next taskCount tasks of that one.
type watchPosition struct {
	sequence  uint64
	taskCount int
}

// splitCursor returns cursor without its positions, and those. It returns false if one is malformed.
func splitCursor(cursor string) (string, watchPositions, bool) {
	parts, positions := strings.Split(cursor, "."), watchPositions{}
	for _, part := range parts[1:] {
		var shard, index uint32
		var position watchPosition
		_, err := fmt.Sscanf(part, positionFormat, &shard, &position.sequence, &index)
		if err != nil || shard >= directory.MaxShards || part != fmt.Sprintf(positionFormat, shard, position.sequence, index) {
			return "", nil, false
		}
		// The response in which the client stopped lacked the tasks of an earlier position.
		if earlier := positions[shard]; earlier.sequence == position.sequence {
			position = earlier
		}
		position.taskCount += int(index) + 1
		positions[shard] = position
	}
	return parts[0], positions, true
}

// formatSuffix returns the end of a cursor that has the positions.
func (p watchPositions) formatSuffix() (suffix string) {
	for _, shard := range slices.Sorted(maps.Keys(p)) {
		suffix += fmt.Sprintf("."+positionFormat, shard, p[shard].sequence, p[shard].taskCount-1)
	}
	return suffix
}

// omitProcessed returns commits, the next ones of shard, without what its position covers. The feed is complete up to readSequence.
func (p watchPositions) omitProcessed(shard uint32, commits []*umbrav1.Commit, readSequence uint64) []*umbrav1.Commit {
	position, isPresent := p[shard]
	if !isPresent {
		return commits
	}
	commits = slices.DeleteFunc(commits, func(commit *umbrav1.Commit) bool {
		if commit.Sequence == position.sequence {
			count := min(position.taskCount, len(commit.Tasks))
			commit.Tasks, position.taskCount = commit.Tasks[count:], position.taskCount-count
		}
		return commit.Sequence < position.sequence || len(commit.Tasks)+len(commit.Cells) == 0
	})
	if p[shard] = position; position.taskCount == 0 || readSequence >= position.sequence {
		delete(p, shard)
	}
	return commits
}
