/* A stolen duty key on a line of honest nodes. epochs.pml has the rules for keys within one state;
 * this model has those that make the states merge. Each MUTATE_* macro breaks one rule. */

#ifndef NODE_COUNT
#define NODE_COUNT 3
#endif
#ifndef ATTACK_COUNT
#define ATTACK_COUNT 3
#endif
#ifndef CRASH_COUNT
#define CRASH_COUNT 1
#endif

/* One bit names a device and the duty order that revokes it. The operator revokes STOLEN; the
 * thief of the duty key can sign all four. */
#define STOLEN 1
#define VICTIM_A 2
#define VICTIM_B 4
#define PUMP 8
#define LIMIT 2
#define count_ids(ids) (((ids) & 1) + ((ids) >> 1 & 1) + ((ids) >> 2 & 1) + ((ids) >> 3 & 1))

#define IN_FORCE 0
#define RETIRED 1 /* Cancelled or replaced. */
#define VOID 2

typedef Node {
  /* All durable. */
  byte applied;  /* The duty orders whose ids the node refuses. */
  byte evidence; /* The duty order that has closed the key. */
  byte phase;    /* What the root has signed about the key. */
  byte root_ids; /* What the root has taken over. */
}

Node nodes[NODE_COUNT];
byte attacks_left = ATTACK_COUNT;
byte crashes_left = CRASH_COUNT;
bool is_calm; /* No further order, attack or fault occurs. */
bool is_stolen_revoked; /* Every node has applied the operator's order. */
byte injected_ids;      /* Those that some node has applied from the thief. */

#define self nodes[index]
#define peer nodes[peer_index]
#define other nodes[scan_index]

/* ---- Rules ---- */

#define is_closed(node) (node.evidence != 0)
#ifdef MUTATE_DROP_IDS_WHEN_RETIRED
#define is_open(node) (node.phase == IN_FORCE && !is_closed(node))
#else
#define is_open(node) (node.phase != VOID && !is_closed(node))
#endif

/* The ids that the digest covers. */
#if defined(MUTATE_DIGEST_KEEPS_IDS_WHEN_CLOSED)
#define get_duty_ids(node) ((node.phase != VOID) * node.applied)
#elif defined(MUTATE_DIGEST_KEEPS_IDS_WHEN_VOID)
#define get_duty_ids(node) (!is_closed(node) * node.applied)
#else
#define get_duty_ids(node) (is_open(node) * node.applied)
#endif
#define get_prefix(node) (node.phase << 6 | is_closed(node) << 5 | (node.root_ids & 1) << 4)
#ifdef MUTATE_DIGEST_HAS_ONLY_COUNT
#define get_digest(node) (get_prefix(node) | count_ids(get_duty_ids(node)))
#else
#define get_digest(node) (get_prefix(node) | get_duty_ids(node))
#endif
#define get_epoch(node) \
  (count_ids(node.root_ids) + node.phase + (is_open(node) -> count_ids(node.applied) : LIMIT + 1))

#define is_revoked(node, id) (((node.applied | node.root_ids) & (id)) != 0)
/* What `lockout` requires before it says Yes. */
#define is_proven(node, id) (((get_duty_ids(node) | node.root_ids) & (id)) != 0)

#ifdef MUTATE_REVOKE_PUMP
#define is_delegated(id) true
#else
#define is_delegated(id) ((id) != PUMP)
#endif

#ifdef MUTATE_ACCEPT_WHEN_VOID
#define accepts_orders(node) (!is_closed(node))
#else
#define accepts_orders(node) is_open(node)
#endif

#ifdef MUTATE_ACCEPT_LATE_BROADCAST
#define accepts_broadcasts(node) true
#else
#define accepts_broadcasts(node) (node.phase == IN_FORCE)
#endif

#define exceeds_limit(node, id) (count_ids(node.applied | (id)) > LIMIT)
#define is_new(node, id) (accepts_orders(node) && is_delegated(id) && (node.applied & (id)) == 0 && (id) != 0)

#ifdef MUTATE_REFUSE_PAST_LIMIT
#define needs_order(node, id) (is_new(node, id) && !exceeds_limit(node, id))
#else
#define needs_order(node, id) is_new(node, id)
#endif

#ifdef MUTATE_APPLY_EVIDENCE
#define needs_evidence(node, id) needs_order(node, id)
#else
#define needs_evidence(node, id) (needs_order(node, id) && exceeds_limit(node, id))
#endif

/* ---- Properties ---- */

/* Spin prints the asserted expression, so check.sh identifies a violation by these names. */
hidden byte cancellation, secrecy, monotonicity, bounded_damage, permanence, completeness;
hidden byte scan_index, previous_epoch, previous_ids;
bool is_converged = true;

/* A macro, because Spin limits the length of an inline's argument. */
#define check_property(property, condition) property = (condition); assert(property)

#define keeps_secret(first, second) (!is_proven(first, STOLEN) || is_revoked(second, STOLEN))

/* Nodes of one digest share one key, and each wraps it for every device that it does not refuse. */
inline update_properties() {
  is_converged = true;
  for (scan_index : 0 .. NODE_COUNT - 1) {
    is_converged = is_converged && get_digest(other) == get_digest(self);
    check_property(secrecy, get_digest(other) != get_digest(self) ||
                   (keeps_secret(self, other) && keeps_secret(other, self)));
#ifndef MUTATE_DIGEST_HAS_ONLY_COUNT /* It must violate secrecy too. */
    /* `lockout` says Unknown for a closed key, and only the root declares a key void. */
    check_property(completeness, get_digest(other) != get_digest(self) || is_closed(self) ||
                   self.phase == VOID || other.applied == self.applied)
#endif
  }
  skip
}

inline update_permanence() {
  previous_ids = STOLEN;
  for (scan_index : 0 .. NODE_COUNT - 1) {
    previous_ids = previous_ids & other.applied
  }
  is_stolen_revoked = is_stolen_revoked || previous_ids != 0;
  /* Otherwise a node with an empty disk can fill the limit with the thief's ids first. */
  check_property(permanence, count_ids(injected_ids | STOLEN) > LIMIT || !is_stolen_revoked ||
                 !is_closed(self) || is_revoked(self, STOLEN))
}

ltl convergence { <>[] (is_calm && is_converged) }

/* ---- Steps of node `index` ---- */

inline begin_change() {
  previous_epoch = get_epoch(self);
  previous_ids = self.applied
}

inline end_change() {
  check_property(bounded_damage,
                 count_ids(self.applied) <= LIMIT && !is_revoked(self, PUMP) &&
                 (self.phase != VOID || self.applied == previous_ids));
  check_property(monotonicity,
                 get_epoch(self) > previous_epoch && (previous_ids & ~self.applied) == 0);
  update_permanence();
  update_properties()
}

inline add_order(id) {
  begin_change();
  if
#ifndef MUTATE_ACCEPT_UNION
  :: exceeds_limit(self, id) ->
#ifdef MUTATE_FORGET_IDS_WHEN_CLOSED
     self.applied = 0;
#endif
     self.evidence = id
#else
  :: false
#endif
  :: else -> self.applied = self.applied | (id)
  fi;
  end_change()
}

inline add_delegation(next_phase) {
  begin_change();
  self.phase = next_phase;
  self.evidence = (self.phase != VOID) * self.evidence;
  end_change()
}

inline add_root_ids(ids) {
  begin_change();
  self.root_ids = ids;
  end_change()
}

/* ---- Processes ---- */

/* The thief is an unrevoked neighbour if `has_session`, and otherwise broadcasts. */
#define inject_order(id, has_session) \
  attacks_left > 0 && needs_order(self, id) && (has_session || accepts_broadcasts(self)) -> \
  attacks_left--; check_property(cancellation, has_session || self.phase == IN_FORCE); \
  injected_ids = injected_ids | !exceeds_limit(self, id) * (id); add_order(id)

proctype run_node(byte index) {
end:
  do
  :: d_step { /* A hand-over never closes the key. */
       !is_calm && self.phase == IN_FORCE && is_new(self, STOLEN) &&
       !exceeds_limit(self, STOLEN) -> add_order(STOLEN)
     }
  :: d_step { !is_calm && self.phase < RETIRED -> add_delegation(RETIRED) }
  :: d_step { !is_calm && self.phase < VOID -> add_delegation(VOID) }
  :: d_step { !is_calm && self.root_ids == 0 -> add_root_ids(STOLEN) }
  :: d_step { inject_order(VICTIM_A, false) }
  :: d_step { inject_order(VICTIM_A, true) }
  :: d_step { inject_order(VICTIM_B, true) }
  :: d_step { inject_order(PUMP, true) }
  :: d_step { /* A restart with an empty disk. Every other restart changes nothing. */
       crashes_left > 0 -> crashes_left--;
       self.applied = 0;
       self.evidence = 0;
       self.phase = IN_FORCE;
       self.root_ids = 0;
       update_properties()
     }
  od
}

/* A node fetches from a neighbour whose digest differs, in any sequence. */
#define differs (get_digest(self) != get_digest(peer))
#define transfer_order(id) differs && needs_order(self, (id) & peer.applied) -> add_order(id)

proctype run_link(byte peer_index; byte index) {
end:
  do
  :: d_step { transfer_order(STOLEN) }
  :: d_step { transfer_order(VICTIM_A) }
  :: d_step { transfer_order(VICTIM_B) }
  :: d_step { differs && needs_evidence(self, peer.evidence) -> add_order(peer.evidence) }
  :: d_step { peer.phase > self.phase -> add_delegation(peer.phase) }
  :: d_step { (peer.root_ids & ~self.root_ids) != 0 -> add_root_ids(peer.root_ids) }
  od
}

init {
  byte index;
  atomic {
    for (index : 0 .. NODE_COUNT - 1) {
      run run_node(index)
    }
    for (index : 1 .. NODE_COUNT - 1) {
      run run_link(index - 1, index);
      run run_link(index, index - 1)
    }
  };
  atomic { is_calm = true; attacks_left = 0; crashes_left = 0 }
}
