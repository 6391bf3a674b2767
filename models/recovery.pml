/*
 * The recovery points of one job on three cells, and their branches.
 *
 * As in handoff.pml, the ledger is one atomic record, each cell acts on a copy that it
 * refreshes at arbitrary times, and a report may arrive late, repeatedly or never. A version
 * may be recorded as a point with any copies, or acknowledged with three. The planner may
 * fence the owner at any time, and discard the last points. One cell may lose its disk.
 * A handoff that commits on the target's copy alone is a point followed by a fence.
 *
 * A version's lineage is the set of versions whose outputs it contains.
 *
 * Checked:
 *   - Each acknowledgement extends the one before it, so no output is repeated or contradicted.
 *   - The checkpoint and the points form one chain, so any of them may be resumed from.
 *   - The acknowledged checkpoint is on three disks, less those that were lost.
 *
 * Each WITHOUT_ macro removes one mechanism, and must lead to a violation.
 */

#define CELLS 3
#define ALL_CELLS 7
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
/* Versions are ordered by epoch, and then by creation. */
#define PRECEDES(a, b) (version[a].epoch < version[b].epoch || version[a].epoch == version[b].epoch && a < b)
#define EXTENDS(n, ancestor) ((version[ancestor].lineage & ~version[n].lineage) == 0)

typedef Version {
	byte epoch;    /* 0 until the version exists */
	byte lineage;
	byte receipts;
	byte copies    /* history: the disks that really hold it */
};

Version version[MAX_VERSIONS + 1]; /* 0 is the empty initial state, which needs no copies */
byte version_count;
byte lost_disk_count;

/* The ledger. */
byte epoch = 1;
byte owner;
byte checkpoint;
byte points;               /* a set of versions */
byte resume_point;         /* the last of points, or checkpoint */
byte last_version;         /* the highest that was ever recorded or acknowledged */
byte replica_point[CELLS];

/* Each cell's view and instance. */
byte offered_epoch[CELLS]; /* 0 unless the view makes the cell the owner */
byte offered_point[CELLS];
byte instance_epoch[CELLS];
byte last_started_epoch[CELLS];
byte instance_lineage[CELLS];

hidden byte k;

inline check_ledger() {
	assert(checkpoint == 0 || COUNT(version[checkpoint].copies) >= CELLS - lost_disk_count);
	for (k : 1 .. MAX_VERSIONS) {
		assert(!HAS(points, k) || EXTENDS(k, checkpoint) && EXTENDS(resume_point, k))
	}
	skip
}

inline find_resume_point() {
	resume_point = checkpoint;
	for (k : 1 .. MAX_VERSIONS) {
		if
		:: HAS(points, k) && PRECEDES(resume_point, k) -> resume_point = k
		:: else
		fi
	}
	for (k : 0 .. CELLS - 1) {
		replica_point[k] = (HAS(points, replica_point[k]) -> replica_point[k] : 0)
	}
	skip
}

#ifdef WITHOUT_RETENTION
#define IS_RETAINED(n) false
#else
#define IS_RETAINED(n) (n == checkpoint)
#endif

proctype agent(byte c) {
end:
	do
	:: d_step { /* Receive the schedule, and converge on it. */
		offered_epoch[c] = (owner == c && epoch > last_started_epoch[c] -> epoch : 0);
		offered_point[c] = (offered_epoch[c] != 0 -> resume_point : 0);
		if
		:: instance_epoch[c] != epoch -> instance_epoch[c] = 0; instance_lineage[c] = 0
		:: else
		fi;
		for (k : 1 .. MAX_VERSIONS) {
			if
			:: PRECEDES(k, checkpoint) || PRECEDES(k, replica_point[c]) && !IS_RETAINED(k) -> version[k].copies = version[k].copies & ~BIT(c)
			:: else
			fi
		}
		check_ledger()
	}
	:: d_step { /* Start an instance from the resume point that came with its epoch. */
		offered_epoch[c] != 0 && (offered_point[c] == 0 || HAS(version[offered_point[c]].copies, c)) ->
		instance_epoch[c] = offered_epoch[c];
		last_started_epoch[c] = offered_epoch[c];
		instance_lineage[c] = version[offered_point[c]].lineage;
		offered_epoch[c] = 0;
		offered_point[c] = 0
	}
	:: d_step { /* Capture a version. */
		instance_epoch[c] != 0 && version_count < MAX_VERSIONS ->
		version_count++;
		instance_lineage[c] = instance_lineage[c] | BIT(version_count);
		version[version_count].epoch = instance_epoch[c];
		version[version_count].lineage = instance_lineage[c];
		version[version_count].receipts = BIT(c);
		version[version_count].copies = BIT(c)
	}
	:: d_step { /* Lose the disk. The receipts stay valid, as they do until the ledger hears of it. */
		lost_disk_count == 0 ->
		lost_disk_count++;
		instance_epoch[c] = 0;
		instance_lineage[c] = 0;
		for (k : 1 .. MAX_VERSIONS) {
			version[k].copies = version[k].copies & ~BIT(c)
		}
		check_ledger()
	}
	od
}

/* Cell c receives version n, syncs it, verifies it, and issues a receipt. */
proctype receiver(byte c; byte n) {
end:
	do
	:: d_step {
		version[n].copies != 0 && !HAS(version[n].copies, c) ->
		version[n].copies = version[n].copies | BIT(c);
		version[n].receipts = version[n].receipts | BIT(c)
	}
	od
}

#ifdef WITHOUT_EPOCH_CHECK
#define MAY_RECORD(n) (version[n].epoch != 0 && PRECEDES(last_version, n))
#else
#define MAY_RECORD(n) (version[n].epoch == epoch && PRECEDES(last_version, n))
#endif

#ifdef WITHOUT_LAST_VERSION
#define MAY_ACKNOWLEDGE(n) (version[n].epoch == epoch && PRECEDES(checkpoint, n))
#else
#define MAY_ACKNOWLEDGE(n) (version[n].epoch == epoch && PRECEDES(last_version, n))
#endif

/* The transactions that the reports of version n cause. */
proctype reporter(byte n) {
end:
	do
	:: d_step { /* Record a point. */
		MAY_RECORD(n) ->
		points = points | BIT(n);
		last_version = n;
		for (k : 0 .. CELLS - 1) {
			replica_point[k] = (HAS(version[n].receipts, k) -> n : replica_point[k])
		}
		find_resume_point();
		check_ledger()
	}
	:: d_step { /* Acknowledge a checkpoint, and with it the outputs of its lineage. */
		MAY_ACKNOWLEDGE(n) && version[n].receipts == ALL_CELLS ->
		assert(EXTENDS(n, checkpoint));
		checkpoint = n;
		last_version = n;
		points = 0;
		find_resume_point();
		check_ledger()
	}
	od
}

/* The planner's decisions that involve cell c. */
proctype planner(byte c) {
end:
	do
	:: d_step { /* Fence the owner, which may only seem dead, and resume the job on c. */
		epoch < MAX_EPOCH ->
		epoch++;
		owner = c
	}
	:: d_step { /* The same, from the point before the last, whose branch is discarded. */
		epoch < MAX_EPOCH && points != 0 ->
		epoch++;
		owner = c;
#ifdef WITHOUT_DISCARD
		resume_point = checkpoint
#else
		points = points & ~BIT(resume_point);
		find_resume_point()
#endif
	}
	:: d_step { /* Forget a last point that c has lost. An instance that has saved a version no longer needs it. */
		replica_point[c] != 0 && replica_point[c] == resume_point && version[last_version].epoch == epoch ->
		points = points & ~BIT(resume_point);
		find_resume_point()
	}
	od
}

init {
	byte c, n;
	atomic {
		for (c : 0 .. CELLS - 1) {
			run agent(c);
			run planner(c);
			for (n : 1 .. MAX_VERSIONS) {
				run receiver(c, n)
			}
		}
		for (n : 1 .. MAX_VERSIONS) {
			run reporter(n)
		}
	}
}
