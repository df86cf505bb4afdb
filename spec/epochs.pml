/* The epoch rules on a line of honest nodes, with two thieves in range of all of them.
 * README.md lists the abstractions. Each MUTATE_* macro breaks one rule. */

#ifndef NODE_COUNT
#define NODE_COUNT 3
#endif
#ifndef ATTACK_COUNT
#define ATTACK_COUNT 2
#endif
#ifndef CRASH_COUNT
#define CRASH_COUNT 1
#endif

/* One bit names a thief and the order that revokes it, so a revocation state is a bit mask. */
#define HONEST 0
#define THIEF_A 1
#define THIEF_B 2
#define ALL_THIEVES 3
#define is_revoked(sender, state) (((sender) & (state)) != 0)
#define get_unrevoked_thieves(state) (ALL_THIEVES & ~(state))
#define get_epoch(state) (((state) & 1) + ((state) >> 1))

/* The same bit names the token that the order reveals. A forgery may carry any revealed token. */
#define NO_TOKEN 0

/* A key packs its rank (1 or 2, or FINAL_RANK), the state that it is bound to and the thieves that know it. */
#define NO_KEY 0
#define make_key(rank, state, thieves) ((rank) << 4 | (state) << 2 | (thieves))
#define get_rank(key) ((key) >> 4)
#define get_bound_state(key) ((key) >> 2 & 3)
#define get_informed_thieves(key) ((key) & 3)
#define is_key_for(key, state) ((key) != NO_KEY && get_bound_state(key) == (state))
#define INITIAL_KEY make_key(2, 0, ALL_THIEVES)

/* Each order names the final key of the operator's state: THIEF_A, and then ALL_THIEVES. Node 0 and
 * both thieves are pumps. */
#define FINAL_RANK 3
#define has_final_key(state) (((state) & THIEF_A) != 0)
#define is_final_key(key) (get_rank(key) == FINAL_RANK)

typedef Node {
  /* Durable. */
  byte state;
  byte key = INITIAL_KEY;

  /* Volatile: a received order that awaits verification, and a key offer queued behind it. */
  byte pending_order;
  byte pending_key;
  byte pending_sender;
  bool is_pending_forged;
  byte relayed_token; /* That of pending_order, if the node relays it before verification. */
  byte used_tokens;
}

Node nodes[NODE_COUNT];
byte signed_orders;
byte attacks_left = ATTACK_COUNT;
byte crashes_left = CRASH_COUNT;
byte leaked_key_thieves; /* Those that got the last order's final key in another state. */
bool is_calm; /* No further order, attack or fault occurs. */

#define self nodes[index]
#define peer nodes[peer_index]
#define has_current_key(node) is_key_for(node.key, node.state)
#define get_current_key(node) (has_current_key(node) * node.key)
#define preview_state(node) (node.state | node.pending_order)

/* ---- Rules ---- */

#ifdef MUTATE_WRAP_FOR_REVOKED
#define get_wrap_receivers(node) ALL_THIEVES
#else
#define get_wrap_receivers(node) get_unrevoked_thieves(node.state)
#endif

#ifdef MUTATE_ADOPT_FOR_OLDER_STATE
#define matches_state(node, offer) ((offer) != NO_KEY && (get_bound_state(offer) & ~node.state) == 0)
#else
#define matches_state(node, offer) is_key_for(offer, node.state)
#endif

#ifdef MUTATE_SEAL_FOR_REVOKED
#define get_seal_receivers(state) ALL_THIEVES
#else
#define get_seal_receivers(state) get_unrevoked_thieves(state)
#endif
#define make_final_key(state) \
  make_key(FINAL_RANK, state, get_seal_receivers(state) | ((state) == ALL_THIEVES) * leaked_key_thieves)

/* NO_HONEST_PUMP breaks no rule: it describes a partition, which must still agree on some key. */
#ifdef MUTATE_NO_HONEST_PUMP
#define HAS_HONEST_PUMP false
#else
#define HAS_HONEST_PUMP true
#endif

#ifdef MUTATE_OPEN_SEAL_ONLY_WITHOUT_KEY
#define may_open_seal(node) (has_final_key(node.state) && !has_current_key(node))
#else
#define may_open_seal(node) (has_final_key(node.state) && !is_final_key(get_current_key(node)))
#endif

#if defined(MUTATE_RANK_FINAL_KEY_BY_COMMITMENT)
/* A thief can grind a commitment that is better than that of the final key. */
#define get_commitment_rank(key) (is_final_key(key) -> 3 : 2 * get_rank(key))
#define outranks(offer, current) (get_commitment_rank(offer) > get_commitment_rank(current))
#elif defined(MUTATE_KEEP_FIRST_KEY)
#define outranks(offer, current) false
#elif defined(MUTATE_KEEP_LAST_KEY)
#define outranks(offer, current) (get_rank(offer) != get_rank(current) && !is_final_key(current))
#else
#define outranks(offer, current) (get_rank(offer) > get_rank(current))
#endif

#if defined(MUTATE_CHECK_SENDER_BEFORE_MERGE)
#define is_sender_valid(node, sender) (!is_revoked(sender, node.state & ~node.pending_order))
#elif defined(MUTATE_ADOPT_FROM_REVOKED)
#define is_sender_valid(node, sender) true
#else
#define is_sender_valid(node, sender) (!is_revoked(sender, node.state))
#endif

#define may_adopt(node, offer, sender) \
  (matches_state(node, offer) && is_sender_valid(node, sender) && \
   (!has_current_key(node) || outranks(offer, node.key)))

#ifdef MUTATE_NO_GENERATION_TIMEOUT
#define may_generate(node) false
#else
#define may_generate(node) (!has_current_key(node))
#endif

#if defined(MUTATE_RELAY_WITHOUT_TOKEN)
#define may_relay_early(node, token) (((token) & node.used_tokens) == 0)
#elif defined(MUTATE_REUSE_TOKEN)
#define may_relay_early(node, token) ((token) != NO_TOKEN)
#else
#define may_relay_early(node, token) (((token) & ~node.used_tokens) != 0)
#endif

#ifdef MUTATE_STORE_UNVERIFIED
#define is_signature_valid(node) true
#else
#define is_signature_valid(node) (!node.is_pending_forged)
#endif

/* ---- Properties ---- */

/* Spin prints the asserted expression, so check.sh identifies a violation by these names. */
hidden byte secrecy, monotonicity, finality, authenticity, bounded_forgery;

inline check_property(property, condition) {
  property = (condition);
  assert(property)
}

inline check_secrecy(checked_key) {
  check_property(secrecy,
                 !is_revoked(get_informed_thieves(checked_key), get_bound_state(checked_key)))
}

#define agrees_with_first(node) \
  (has_current_key(node) && node.state == nodes[0].state && node.key == nodes[0].key && \
   (is_final_key(node.key) || !has_final_key(node.state) || !HAS_HONEST_PUMP))

bool is_converged = true;
hidden byte scan_index;

inline update_convergence() {
  is_converged = true;
  for (scan_index : 0 .. NODE_COUNT - 1) {
    is_converged = is_converged && agrees_with_first(nodes[scan_index])
  }
  skip
}

ltl convergence { <>[] (is_calm && is_converged) }

/* ---- Steps of node `index` ---- */

/* The thieves request every key at once, so adoption includes the wraps that they are given. */
inline adopt_key(new_key) {
  check_property(monotonicity,
                 get_epoch(get_bound_state(new_key)) >= get_epoch(get_bound_state(self.key)));
  check_property(finality, !is_final_key(get_current_key(self)));
  self.key = new_key | get_wrap_receivers(self);
  check_secrecy(self.key);
  update_convergence()
}

inline store_state(new_state) {
  check_property(monotonicity, (self.state & ~(new_state)) == 0);
  check_property(authenticity, ((new_state) & ~signed_orders) == 0);
  self.state = new_state;
  self.used_tokens = self.used_tokens | self.state;
#ifdef MUTATE_REUSE_KEY_AFTER_MERGE
  if
  :: self.state == ALL_THIEVES ->
     adopt_key(make_key(get_rank(self.key), self.state, get_informed_thieves(self.key)))
  :: else
  fi;
#endif
  update_convergence()
}

inline receive_order(order, is_forged, token, wrapped_key, sender) {
  self.pending_order = order;
  self.is_pending_forged = is_forged;
  self.pending_key = wrapped_key;
  self.pending_sender = sender;
  if
  :: may_relay_early(self, token) ->
     check_property(bounded_forgery, ((token) & signed_orders & ~self.used_tokens) != 0);
     self.relayed_token = token;
     self.used_tokens = self.used_tokens | self.relayed_token
  :: else
  fi
}

inline clear_pending() {
  self.pending_order = 0;
  self.pending_key = NO_KEY;
  self.pending_sender = HONEST;
  self.is_pending_forged = false;
  self.relayed_token = NO_TOKEN
}

/* Storing the order and adopting its key are two steps, so a crash can separate them. */
inline process_pending() {
  if
  :: !is_signature_valid(self) -> clear_pending()
  :: is_signature_valid(self) && self.state != preview_state(self) ->
     store_state(preview_state(self))
  :: else ->
     if
     :: may_adopt(self, self.pending_key, self.pending_sender) -> adopt_key(self.pending_key)
     :: else
     fi;
     clear_pending()
  fi
}

inline restart_node() {
  crashes_left--;
#ifdef MUTATE_VOLATILE_REVOCATION
  store_state(get_bound_state(self.key));
#endif
  self.used_tokens = self.state;
  clear_pending()
}

#define is_idle(node) (node.pending_order == 0)
#define needs_order(node, order) (is_idle(node) && ((order) & ~node.state) != 0)

/* ---- Processes ---- */

proctype run_node(byte index) {
end:
  do
  :: d_step { !is_idle(self) -> process_pending() }
  :: d_step {
       index == 0 && HAS_HONEST_PUMP && is_idle(self) && may_open_seal(self) ->
       adopt_key(make_final_key(self.state))
     }
#ifdef MUTATE_OPEN_SEAL_IN_OTHER_STATE
  :: d_step {
       index == 0 && self.state == THIEF_B && !has_current_key(self) ->
       leaked_key_thieves = get_wrap_receivers(self);
       adopt_key(make_key(2, self.state, HONEST))
     }
#endif
  :: d_step { crashes_left > 0 -> restart_node() }
  :: d_step { /* A restart with an empty disk. */
       crashes_left > 0 -> restart_node();
       self.state = 0;
       self.used_tokens = 0;
       self.key = INITIAL_KEY;
       update_convergence()
     }
  od
}

/* The node generates a key on a hand-over and on its timeout, which may expire at any moment. */
#define generate_key() adopt_key(make_key(rank, self.state, HONEST))
#define submit_order(order) \
  !is_calm && needs_order(self, (order) & signed_orders) -> \
  store_state(self.state | (order)); generate_key()

proctype run_generator(byte index; byte rank) {
end:
  do
  :: d_step { submit_order(THIEF_A) }
  :: d_step { submit_order(THIEF_B) }
  :: d_step { is_idle(self) && may_generate(self) -> generate_key() }
  od
}

#define transfer_order(order) \
  needs_order(self, (order) & peer.state) -> \
  receive_order(order, false, order, get_current_key(peer), HONEST)

/* Frames from `peer_index` to `index`. Frames that change nothing are not modelled. A lossy or
 * partitioned link is one whose process is not scheduled, for any finite number of steps. */
proctype run_link(byte peer_index; byte index) {
end:
  do
  :: d_step { transfer_order(THIEF_A) }
  :: d_step { transfer_order(THIEF_B) }
  :: d_step {
       may_relay_early(self, peer.relayed_token) && peer.relayed_token != NO_TOKEN &&
       needs_order(self, peer.pending_order) ->
       receive_order(peer.pending_order, peer.is_pending_forged, peer.relayed_token, NO_KEY, HONEST)
     }
  :: d_step {
       is_idle(self) && has_current_key(peer) && may_adopt(self, peer.key, HONEST) ->
       adopt_key(peer.key)
     }
  od
}

/* The order is a forgery unless the operator has signed it. */
#define is_signed(order) (((order) & signed_orders) != 0)
#define inject_order(order, injected_key) \
  attacks_left > 0 && needs_order(self, order) -> attacks_left--; \
  receive_order(order, !is_signed(order), (is_signed(order) -> order : signed_orders), injected_key, thief)
#define make_thief_key(order) make_key(2, self.state | (order), thief)

proctype run_thief(byte thief; byte index) {
end:
  do
  :: d_step { inject_order(THIEF_A, NO_KEY) }
  :: d_step { inject_order(THIEF_B, NO_KEY) }
  :: d_step { inject_order(THIEF_A, make_thief_key(THIEF_A)) }
  :: d_step { inject_order(THIEF_B, make_thief_key(THIEF_B)) }
  :: d_step {
       attacks_left > 0 && is_idle(self) && may_adopt(self, make_thief_key(0), thief) ->
       attacks_left--;
       adopt_key(make_thief_key(0))
     }
  :: d_step { /* A stolen pump releases the final key whenever it likes. */
       attacks_left > 0 && is_idle(self) && has_final_key(self.state) &&
       may_adopt(self, make_final_key(self.state), thief) ->
       attacks_left--;
       adopt_key(make_final_key(self.state))
     }
  od
}

init {
  byte index;
  atomic {
    for (index : 0 .. NODE_COUNT - 1) {
      run run_node(index);
      run run_generator(index, 1);
      run run_generator(index, 2);
      run run_thief(THIEF_A, index);
      run run_thief(THIEF_B, index)
    }
    for (index : 1 .. NODE_COUNT - 1) {
      run run_link(index - 1, index);
      run run_link(index, index - 1)
    }
  }
  do
  :: d_step { signed_orders == 0 -> signed_orders = THIEF_A } /* The thieves are symmetric. */
  :: d_step { signed_orders == THIEF_A -> signed_orders = ALL_THIEVES }
  :: atomic { is_calm = true; attacks_left = 0; crashes_left = 0; break }
  od
}
