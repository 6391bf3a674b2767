// Package profiles summarizes what each tenant's finished jobs have used, and predicts its next ones from that.
//
// The profiles are settings of the ledger, so the package keeps no state, and every leader predicts alike.
// A tenant has at most bucketCount x maxProfilesPerBucket profiles of similar jobs, and one of all its jobs.
package profiles

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

const (
	settingPrefix        = "usage-profiles/"
	bucketCount          = 16
	maxProfilesPerBucket = 8
	// tenantBucket holds the profile of all of a tenant's jobs.
	tenantBucket = bucketCount
	// maxSampleCount is how many run times a profile keeps, and the length of its moving averages.
	maxSampleCount = 8
	// wholeShare is the share of a job that uses what it declares.
	wholeShare = 1_000_000
	// maxShare bounds a sample, far below overflow.
	maxShare = 1000 * wholeShare
)

// hasUnknownDuration reports whether the job ends when it will. Any other is a synthetic one that runs for its declared duration.
func hasUnknownDuration(spec *ledgerpb.Spec) bool { return spec.Exec != nil || spec.MayOverrun }

// isProfiled reports whether a prediction could change the plan of the job: by its run time, or by what it adds to a pipeline.
func isProfiled(spec *ledgerpb.Spec) bool { return hasUnknownDuration(spec) || spec.Pipeline != nil }

// computeKey hashes the job's image, command and declaration. It skips the digits of the command, which often number a run.
func computeKey(spec *ledgerpb.Spec) uint64 {
	identity := make([]byte, 0, 256)
	for _, declared := range [...]int64{spec.Power, spec.Duration, spec.MemoryBytes} {
		identity = binary.BigEndian.AppendUint64(identity, uint64(declared))
	}
	for _, input := range spec.Inputs {
		if input.Form == ledgerpb.InputForm_INPUT_FORM_IMAGE {
			identity = append(identity, input.Artifact...)
		}
	}
	for _, argument := range spec.Exec.GetCommand() {
		identity = append(identity, 0)
		for _, character := range []byte(argument) {
			if character < '0' || character > '9' {
				identity = append(identity, character)
			}
		}
	}
	return xxhash.Sum64(identity)
}

// bucket is the content of one setting.
type bucket struct {
	settingKey string
	*ledgerpb.UsageProfiles
}

func readBucket(state *ledger.State, tenant string, index uint64) bucket {
	settingKey, stored := settingPrefix+strconv.FormatUint(index, 10)+"/"+tenant, &ledgerpb.UsageProfiles{}
	if stored.UnmarshalVT(state.Setting(settingKey).GetValue()) != nil {
		stored.Reset() // A profile only improves a plan, so a damaged one starts afresh.
	}
	return bucket{settingKey, stored}
}

// findProfile returns the profile with key, or nil.
func (b bucket) findProfile(key uint64) *ledgerpb.UsageProfile {
	for _, profile := range b.Profiles {
		if profile.Key == key && len(profile.DurationShares) > 0 {
			return profile
		}
	}
	return nil
}

// computeDurationShare returns the share of its declared duration for which a finished job has run.
func computeDurationShare(task *ledgerpb.Task) int64 {
	return min(max(1, timeline.MulDiv(task.WorkDone, wholeShare, task.Spec.Power*task.Spec.Duration)), maxShare)
}

// computePowerShare returns the share of its granted energy that a finished job has drawn. Its WorkDone is positive.
func computePowerShare(task *ledgerpb.Task) int64 {
	return timeline.MulDiv(min(ledger.GetMeasuredEnergy(task), task.WorkDone), wholeShare, task.WorkDone)
}

// addJob returns the setting in which the profile with key includes task, and is the last to be evicted.
func (b bucket) addJob(key uint64, task *ledgerpb.Task, revision uint64) *ledgerpb.Setting {
	profile, share := cmp.Or(b.findProfile(key), &ledgerpb.UsageProfile{Key: key}), computeDurationShare(task)
	if task.Status != ledgerpb.Status_STATUS_SUCCEEDED {
		share = max(share, wholeShare) // Nothing shows that its declaration was too long.
	}
	shares := append(profile.DurationShares, share)
	profile.DurationShares = shares[max(0, len(shares)-maxSampleCount):]
	addToAverage := func(average *int64, sample int64) {
		*average += (sample - *average) / int64(len(profile.DurationShares))
	}
	addToAverage(&profile.PowerShare, computePowerShare(task))
	addToAverage(&profile.StateBytes, ledger.EstimateStateBytes(task))
	addToAverage(&profile.OutputBytes, task.Checkpoint.GetContent().GetResultBytes())

	others := slices.DeleteFunc(b.Profiles, func(other *ledgerpb.UsageProfile) bool { return other.Key == key })
	b.Profiles, b.RejectionCount = slices.Insert(others[:min(len(others), maxProfilesPerBucket-1)], 0, profile), 0
	return b.encodeSetting(revision)
}

func (b bucket) encodeSetting(revision uint64) *ledgerpb.Setting {
	value, _ := b.MarshalVT() // It has no string that could be invalid.
	return &ledgerpb.Setting{Key: b.settingKey, Value: value, Revision: revision}
}

// RecordJob adds task, the final record of a job that has exited, to its tenant's profiles in transaction. A
// failure says little about a run time, unless the job had outlasted its prediction: leaving that out would hide the long runs.
func RecordJob(state *ledger.State, transaction *ledgerpb.Transaction, task *ledgerpb.Task) {
	spec := task.Spec
	isInformative := task.Status == ledgerpb.Status_STATUS_SUCCEEDED || task.WorkDone/spec.Power >= ledger.GetExpectedDuration(task)
	if !isProfiled(spec) || spec.DisablePrediction || !isInformative || task.WorkDone == 0 {
		return
	}
	key := computeKey(spec)
	transaction.Settings = append(transaction.Settings,
		readBucket(state, task.Tenant, key%bucketCount).addJob(key, task, transaction.Sequence),
		readBucket(state, task.Tenant, tenantBucket).addJob(0, task, transaction.Sequence))
}
