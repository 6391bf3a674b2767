/*
 * One dispatched job on a platform that is out of contact: its start, its resumption
 * after a reset, and its conditional handoff from the source cell to a partner.
 *
 * The dispatch commits three epochs: DISPATCHED for the first instance, RESET for the source
 * after a reset, and HANDOFF for the partner. A fence issues FENCED, which exceeds them all.
 * Nothing commits on board. Every exchange with the ledger is one atomic step that may
 * never happen, so contact can be lost between any two steps. The ledger may fence or
 * cancel the task at any time. The source may be reset, also onto an empty disk or an earlier image.
 * After a fence, the ledger may collect the state of either cell as the result, until the task restarts.
 *
 * A lineage is the set of saves whose outputs a state contains.
 *
 * Checked:
 *   - Each commit extends the one before it, so no output is repeated or contradicted.
 *   - At most one execution commits under each epoch.
 *   - No fenced epoch commits, and nothing is collected after a cancellation or a restart.
 *   - The partner starts from a verified copy of the source's last state.
 *   - Unless a disk was rolled back, the source and the partner never run together.
 *   - Neither a resumption, a registration nor the replacement of the partner discards a handoff.
 *   - A fenced task is not rejected while a cell has a state that it could collect.
 *
 * Each WITHOUT_ macro removes one mechanism, and must lead to a violation.
 */

#define DISPATCHED 1
#define RESET 2
#define HANDOFF 3
#ifdef WITHOUT_EPOCH_GAP
#define FENCED (ledger_epoch + 1)
#else
#define FENCED 4
#endif

typedef Instance {
	byte epoch;     /* 0 without one */
	byte base;      /* the ledger's lineage in the schedule from which it started */
	byte lineage;
	bool is_claim;  /* it runs under a grant that the ledger has not adopted */
	byte execution  /* history: unique for each start */
};

typedef Disk {
	bool has_schedule;
	bool is_released;
	byte base;
	byte point      /* the lineage of the last recovery point */
};

byte ledger_epoch = DISPATCHED;
byte ledger_lineage;
bool is_partner_settled; /* the partner has reported that it will not use its grant */
bool is_partner_revoked, is_revocation_known, is_partner_replaced;
bool may_collect;        /* the record of the fenced instance */
bool has_source_reported, has_partner_reported; /* since the fence */

Instance source, partner;
Disk disk, image;
bool has_schedule, is_paused, has_image;
byte copy, copy_base;
bool has_copy, is_copy_damaged, has_release;

byte save_count, reset_count, execution_count;
byte committer[HANDOFF + 1]; /* history: by epoch */
bool is_revoked, was_rolled_back, is_superseded;

inline start_instance(instance, start_epoch, start_base, start_lineage) {
	execution_count++;
	instance.epoch = start_epoch;
	instance.base = start_base;
	instance.lineage = start_lineage;
	instance.is_claim = (start_epoch != DISPATCHED);
	instance.execution = execution_count
}

inline save_state(instance) {
	instance.lineage = instance.lineage | (1 << save_count);
	save_count++
}

inline commit_state(instance) {
	assert(!is_revoked);
	assert((instance.lineage & ledger_lineage) == ledger_lineage);
	assert(committer[instance.epoch] == 0 || committer[instance.epoch] == instance.execution);
	committer[instance.epoch] = instance.execution;
	ledger_lineage = instance.lineage
}

inline copy_disk(to, from) {
	to.has_schedule = from.has_schedule;
	to.is_released = from.is_released;
	to.base = from.base;
	to.point = from.point
}

inline reset_source() {
	reset_count++;
	source.epoch = 0;
	has_schedule = false;
	is_paused = false
}

#ifdef WITHOUT_DESCENT_CHECK
#define DESCENDS(instance) true
#else
#define DESCENDS(instance) (instance.base == ledger_lineage)
#endif

#ifdef WITHOUT_SINGLE_ADOPTION
#define IS_ADOPTABLE(instance) (ledger_epoch <= instance.epoch && DESCENDS(instance))
#else
#define IS_ADOPTABLE(instance) (ledger_epoch == DISPATCHED && DESCENDS(instance))
#endif

#ifdef WITHOUT_PARTNER_REPORT
#define MAY_DECIDE_RESUMPTION true
#else
#define MAY_DECIDE_RESUMPTION is_partner_settled
#endif

#ifdef WITHOUT_VERIFICATION
#define IS_VERIFIED has_copy
#else
#define IS_VERIFIED (has_copy && !is_copy_damaged)
#endif

#ifdef WITHOUT_REGISTRATION_WAIT
#define MAY_FENCE_LOST_INSTANCE true
#else
#define MAY_FENCE_LOST_INSTANCE is_partner_settled
#endif

#ifdef WITHOUT_REVOCATION
#define MAY_REPLACE_PARTNER is_partner_revoked
#else
#define MAY_REPLACE_PARTNER is_revocation_known
#endif

#ifdef WITHOUT_FENCE_WAIT
#define MAY_REJECT has_source_reported
#else
#define MAY_REJECT (has_source_reported && has_partner_reported)
#endif

#define IS_COLLECTABLE(instance) (instance.epoch != 0 && (DESCENDS(instance) || committer[instance.epoch] == instance.execution))

/* The report of a cell after the fence. The collecting instance commits under an epoch of its own, and ends the task. */
inline report_fenced_instance(instance) {
	if
	:: IS_COLLECTABLE(instance) ->
		assert(!is_superseded);
		assert((instance.lineage & ledger_lineage) == ledger_lineage);
		ledger_lineage = instance.lineage;
		may_collect = false
	:: else
	fi;
	instance.epoch = 0
}

inline decide_claim(instance) {
	if
	:: IS_ADOPTABLE(instance) -> ledger_epoch = instance.epoch
	:: else ->
		if
		:: !is_revoked && ledger_epoch <= instance.epoch -> ledger_epoch = FENCED; is_revoked = true
		:: else
		fi
	fi;
	/* The cell learns the outcome from the epoch in its next schedule. */
	instance.is_claim = false;
	instance.epoch = (instance.epoch == ledger_epoch -> instance.epoch : 0)
}

active proctype platform() {
end:	do
	/* The source, on board. */
	:: d_step { has_schedule && execution_count == 0 && !has_source_reported -> start_instance(source, DISPATCHED, 0, 0) }
	:: d_step { source.epoch != 0 && !is_paused && save_count < MAX_SAVES ->
		assert(partner.epoch == 0 || was_rolled_back);
		save_state(source);
		disk.point = source.lineage }
	:: d_step { !has_image -> has_image = true; copy_disk(image, disk) }
	:: d_step { reset_count < MAX_RESETS -> reset_source() }
	:: d_step { reset_count < MAX_RESETS && has_image -> reset_source(); copy_disk(disk, image); was_rolled_back = true }
	:: d_step { reset_count < MAX_RESETS ->
		reset_source(); was_rolled_back = true;
		disk.has_schedule = false; disk.is_released = false; disk.base = 0; disk.point = 0 }
	:: d_step { !has_schedule && disk.has_schedule && !disk.is_released && !has_source_reported ->
		disk.has_schedule = false;
		start_instance(source, RESET, disk.base, disk.point) }

	/* The handoff, on board. A pause ends without one until the source has released its epoch. */
	:: d_step { source.epoch == DISPATCHED && !is_paused && !is_revocation_known ->
		is_paused = true; has_copy = true; is_copy_damaged = false; copy = source.lineage; copy_base = disk.base }
	:: d_step { source.epoch == DISPATCHED && !is_paused && !is_revocation_known -> is_paused = true; has_copy = true; is_copy_damaged = true }
	:: d_step { is_paused && !has_release -> is_paused = false; has_copy = false }
	:: d_step { is_paused && !has_release && IS_VERIFIED ->
		assert(copy == source.lineage || is_copy_damaged);
#ifndef WITHOUT_DURABLE_RELEASE
		disk.is_released = true;
#endif
		has_release = true }
	:: d_step { has_release && partner.execution == 0 && !is_partner_settled && !has_partner_reported ->
		assert(!is_copy_damaged && !is_partner_replaced);
		start_instance(partner, HANDOFF, copy_base, copy) }
	:: d_step { partner.epoch != 0 && save_count < MAX_SAVES -> save_state(partner) }

	/* Contact. */
	:: d_step { reset_count == 0 && !has_schedule -> has_schedule = true }
	:: d_step { has_schedule && ledger_epoch == DISPATCHED -> disk.has_schedule = true; disk.base = ledger_lineage }
	:: d_step { source.epoch == ledger_epoch && !source.is_claim -> commit_state(source) }
	:: d_step { partner.epoch == ledger_epoch && !partner.is_claim -> commit_state(partner) }
	:: d_step { partner.epoch == 0 && !is_partner_settled -> is_partner_settled = true }
	:: d_step { partner.epoch != 0 && partner.is_claim && !may_collect -> decide_claim(partner) }
	:: d_step { source.epoch != 0 && source.is_claim && !may_collect && MAY_DECIDE_RESUMPTION ->
		decide_claim(source);
		assert(source.epoch == 0 || partner.epoch == 0) }

	:: d_step { reset_count > 0 && source.epoch == 0 && ledger_epoch == DISPATCHED && !is_revoked && MAY_FENCE_LOST_INSTANCE ->
		assert(partner.epoch == 0);
		ledger_epoch = FENCED; is_revoked = true; is_superseded = true }

	/* The replacement of a partner that is drained. A schedule ends a handoff that has not been released. */
	:: d_step { !is_partner_revoked && ledger_epoch == DISPATCHED -> is_partner_revoked = true }
	:: d_step { is_partner_revoked && source.epoch == DISPATCHED && !has_release -> is_revocation_known = true; is_paused = false; has_copy = false }
	:: d_step { MAY_REPLACE_PARTNER -> is_partner_replaced = true }

	/* A fence or a cancellation on the ground, and what follows a fence. */
	:: d_step { !is_revoked -> ledger_epoch = FENCED; is_revoked = true; is_superseded = true }
	:: d_step { !is_revoked && ledger_epoch == DISPATCHED -> ledger_epoch = FENCED; is_revoked = true; may_collect = true }
	:: d_step { may_collect && !has_source_reported -> has_source_reported = true; is_paused = false; report_fenced_instance(source) }
	:: d_step { may_collect && !has_partner_reported -> has_partner_reported = true; report_fenced_instance(partner) }
	:: d_step { may_collect && MAY_REJECT ->
		assert(!IS_COLLECTABLE(source) && !IS_COLLECTABLE(partner));
		may_collect = false }
	/* A restart, once the wait has timed out, or a cancellation. */
	:: d_step { may_collect && !is_superseded ->
#ifndef WITHOUT_COLLECTION_END
		may_collect = false;
#endif
		is_superseded = true }
	od
}
