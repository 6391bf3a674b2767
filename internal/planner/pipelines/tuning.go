package pipelines

// This file has the constants of the policy; journal/pipeline-admission.md has their measurements. Times are milliseconds.

// The extent of a pipeline.
const (
	// It is taken to be complete once no stage has joined it for the time to that stage's deadline
	// over consumerTimeoutDivisor, but within minConsumerTimeout and maxConsumerTimeout.
	consumerTimeoutDivisor = 200
	minConsumerTimeout     = 100
	maxConsumerTimeout     = 1_000
	// It is rejected in one transaction, so one with more than maxStageCount stages or maxEdgeCount dependencies is always admitted.
	maxStageCount = 2_048
	maxEdgeCount  = 16 * maxStageCount
	// It is compared with the admitted ones only within maxReviewDelay of its completion. An older one has been admitted, by another leader if not by this one.
	maxReviewDelay = 2_000
	// It has begun once significantPercent of its work has.
	significantPercent = 15
	// Deadlines count as equal if they differ by at most the time until them over deadlineToleranceDivisor.
	deadlineToleranceDivisor = 10
)

// The latest start of a pipeline.
const (
	// It keeps marginSlackPercent of its slack for its later stages, but at most marginPathPercent of its critical path
	// plus marginSupplyFactor times the time that the whole fleet needs for its work. That matters on few cells.
	marginSlackPercent = 50
	marginPathPercent  = 10
	marginSupplyFactor = 3
	// A pipeline without any slack may wait for the time to its deadline over overstatedWaitDivisor.
	overstatedWaitDivisor = 4
	// One that is late without competitors is reviewed again after its wait over lateReviewDivisor.
	lateReviewDivisor = 8
)

// Rejection at once.
const (
	// First stages wait for their consumers while stages need more than contendedPercent of the supply.
	contendedPercent = 20
	// Stages can use usablePercent of the supply, and none in the last tailPercent of a critical path.
	usablePercent = 90
	tailPercent   = 50
	// A queue may hold ratePercent of what its measured rate would start in time, since more urgent arrivals take the rest.
	ratePercent = 70
	// A measurement holds for rateLifetimeFactor times its duration, and for waits of maxExtrapolationFactor times that duration.
	rateLifetimeFactor     = 2
	maxExtrapolationFactor = 4
)

// A stage of a pipeline that has begun ranks as if it had rankSlackPercent of its slack, and is urgent after urgentSlackPercent.
const (
	rankSlackPercent   = 25
	urgentSlackPercent = 25
)

// demandCheckDelay is the time from the rejection of a consumer until its producers are abandoned.
const demandCheckDelay = 50
