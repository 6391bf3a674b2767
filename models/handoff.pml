/*
 * The handoff of one job among three cells: checkpoint, verify, transfer, stop.
 *
 * The ledger is one atomic record, as consensus makes it. Each cell acts on a copy that
 * it refreshes at arbitrary times, so it may run, pause or report long after it has
 * been fenced. A report may reach the ledger late, repeatedly or never. The planner may
 * begin or abort a move, or fence the owner, at any time. One cell may lose its disk.
 *
 * A checkpoint's lineage is the set of checkpoints whose outputs it contains.
 *
 * Checked:
 *   - Only the instance of the current epoch commits.
 *   - Each commit extends the one before it, so no output is repeated or contradicted.
 *   - The acknowledged checkpoint is on three disks, less those that were lost.
 *   - A move loses no work: the source has not run since the transferred checkpoint.
 *
 * Each WITHOUT_ macro removes one mechanism, and must lead to a violation.
 */

#define CELLS 3
#define ALL_CELLS 7
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))

typedef Record {
	byte epoch = 1;
	byte owner;
	byte checkpoint; /* 0 is the empty initial state, which needs no copies */
	byte attempt;    /* 0 without a move */
	byte target
};

typedef Report {
	byte cell;
	byte epoch;    /* 0 until the checkpoint exists */
	byte attempt;
	byte lineage;
	byte receipts;
	byte copies    /* history: the disks that really hold it */
};

Record ledger;
Record view[CELLS];
Report report[MAX_CHECKPOINTS + 1]; /* by checkpoint, in order of creation */
byte attempt_count;
byte checkpoint_count;
byte lost_disk_count;

/* Each cell's instance. */
byte instance_epoch[CELLS]; /* 0 without one */
byte last_started_epoch[CELLS];
byte instance_lineage[CELLS];
byte paused_attempt[CELLS];
byte frozen_checkpoint[CELLS]; /* history: the job has not run since this checkpoint */

hidden byte k;

inline stop_instance(c) {
	instance_epoch[c] = 0;
	instance_lineage[c] = 0;
	paused_attempt[c] = 0;
	frozen_checkpoint[c] = 0
}

inline check_durability() {
	assert(ledger.checkpoint == 0 || COUNT(report[ledger.checkpoint].copies) >= CELLS - lost_disk_count)
}

proctype agent(byte c) {
end:
	do
	:: d_step { /* Receive the schedule, and converge on it. */
		view[c].epoch = ledger.epoch;
		view[c].owner = ledger.owner;
		view[c].checkpoint = ledger.checkpoint;
		view[c].attempt = (ledger.owner == c -> ledger.attempt : 0);
		if
		:: instance_epoch[c] != view[c].epoch -> stop_instance(c)
		:: instance_epoch[c] == view[c].epoch && paused_attempt[c] != view[c].attempt -> paused_attempt[c] = 0; frozen_checkpoint[c] = 0
		:: else
		fi;
		/* Older versions are released only by a committed newer one. */
		for (k : 1 .. MAX_CHECKPOINTS) {
			if
			:: k < view[c].checkpoint && HAS(report[view[c].checkpoint].lineage, k) -> report[k].copies = report[k].copies & ~BIT(c)
			:: else
			fi
		}
		check_durability()
	}
	:: d_step { /* Start an instance from the acknowledged checkpoint. */
		view[c].owner == c && view[c].epoch > last_started_epoch[c] &&
		(view[c].checkpoint == 0 || HAS(report[view[c].checkpoint].copies, c)) ->
		instance_epoch[c] = view[c].epoch;
		last_started_epoch[c] = view[c].epoch;
		instance_lineage[c] = report[view[c].checkpoint].lineage
	}
	:: d_step { /* Capture a checkpoint. During a move it is the final one, and pauses the job. */
		instance_epoch[c] != 0 && paused_attempt[c] == 0 && checkpoint_count < MAX_CHECKPOINTS ->
		checkpoint_count++;
		instance_lineage[c] = instance_lineage[c] | BIT(checkpoint_count);
		paused_attempt[c] = view[c].attempt;
		frozen_checkpoint[c] = (view[c].attempt != 0 -> checkpoint_count : 0);
		report[checkpoint_count].cell = c;
		report[checkpoint_count].epoch = instance_epoch[c];
		report[checkpoint_count].attempt = view[c].attempt;
		report[checkpoint_count].lineage = instance_lineage[c];
		report[checkpoint_count].receipts = BIT(c);
		report[checkpoint_count].copies = BIT(c)
	}
	:: d_step { /* Lose the disk. The receipts stay valid, as they do until the ledger hears of it. */
		lost_disk_count == 0 ->
		lost_disk_count++;
		stop_instance(c);
		for (k : 1 .. MAX_CHECKPOINTS) {
			report[k].copies = report[k].copies & ~BIT(c)
		}
		check_durability()
	}
	od
}

/* Cell c receives checkpoint n, syncs it, verifies it, and issues a receipt. */
proctype receiver(byte c; byte n) {
end:
	do
	:: d_step {
		report[n].copies != 0 && !HAS(report[n].copies, c) ->
		report[n].copies = report[n].copies | BIT(c);
		report[n].receipts = report[n].receipts | BIT(c)
	}
	od
}

#ifdef WITHOUT_EPOCH_CHECK
#define IS_CURRENT_EPOCH(n) (report[n].epoch != 0)
#else
#define IS_CURRENT_EPOCH(n) (report[n].epoch == ledger.epoch)
#endif

#ifdef WITHOUT_VERIFICATION
#define IS_VERIFIED(n) (report[n].attempt != 0 || report[n].receipts == ALL_CELLS)
#else
#define IS_VERIFIED(n) (report[n].receipts == ALL_CELLS)
#endif

#ifdef WITHOUT_ATTEMPT_CHECK
#define IS_CURRENT_ATTEMPT(n) (report[n].attempt == 0 || ledger.attempt != 0)
#else
#define IS_CURRENT_ATTEMPT(n) (report[n].attempt == 0 || report[n].attempt == ledger.attempt)
#endif

#ifdef WITHOUT_VERSION_CHECK
#define IS_NEWER(n) (n != ledger.checkpoint)
#else
#define IS_NEWER(n) (report[n].epoch != report[ledger.checkpoint].epoch || n > ledger.checkpoint)
#endif

/* The transaction that acknowledges checkpoint n and, in a move, transfers the epoch. */
proctype acknowledgement(byte n) {
end:
	do
	:: d_step {
		IS_CURRENT_EPOCH(n) && IS_CURRENT_ATTEMPT(n) && IS_NEWER(n) && IS_VERIFIED(n) ->
		assert(report[n].cell == ledger.owner);
		assert((report[ledger.checkpoint].lineage & ~report[n].lineage) == 0);
		ledger.checkpoint = n;
		check_durability();
		if
		:: report[n].attempt != 0 ->
			assert(instance_epoch[ledger.owner] == 0 || frozen_checkpoint[ledger.owner] == n);
			ledger.epoch++;
			ledger.owner = ledger.target;
			ledger.attempt = 0;
			ledger.target = 0
		:: else
		fi
	}
	od
}

/* The planner's decisions that involve cell c. */
proctype planner(byte c) {
end:
	do
	:: d_step { /* Begin a move to c. */
		ledger.attempt == 0 && ledger.owner != c && attempt_count < MAX_ATTEMPTS && ledger.epoch < MAX_EPOCH ->
		attempt_count++;
		ledger.attempt = attempt_count;
		ledger.target = c
	}
	:: d_step { /* Abort it. */
		ledger.attempt != 0 && ledger.target == c ->
		ledger.attempt = 0;
		ledger.target = 0
	}
	:: d_step { /* Fence the owner, which may only seem dead, and resume the job on c. */
		ledger.epoch < MAX_EPOCH ->
		ledger.epoch++;
		ledger.owner = c;
		ledger.attempt = 0;
		ledger.target = 0
	}
	od
}

init {
	byte c, n;
	atomic {
		for (c : 0 .. CELLS - 1) {
			run agent(c);
			run planner(c);
			for (n : 1 .. MAX_CHECKPOINTS) {
				run receiver(c, n)
			}
		}
		for (n : 1 .. MAX_CHECKPOINTS) {
			run acknowledgement(n)
		}
	}
}
