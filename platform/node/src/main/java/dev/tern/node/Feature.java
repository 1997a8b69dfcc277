package dev.tern.node;

/**
 * Each way in which the cluster judges or stores differently from some {@link FeatureLevel} on. The
 * way before it stays in the code, since an old log must replay as it ran, and an old data folder
 * or backup runs at its own level until that rises. So a released level here never changes.
 *
 * <p>Kinds, fields and commands declare their levels themselves.
 */
public enum Feature {
  HINTS_OUTSIDE_THE_STATE(FeatureLevel.IDENTITY),
  INTERFACE_IDS(FeatureLevel.IDENTITY),
  SEATS(FeatureLevel.IDENTITY),
  UP_FIELD(FeatureLevel.IDENTITY),

  DATED_UP_REPORTS(FeatureLevel.HISTORY),
  DISABLED_PORTS_ARE_DOWN(FeatureLevel.HISTORY),
  RESTORED_PORTS_ARE_DOWN(FeatureLevel.HISTORY),
  SKIPPED_NUMBERS(FeatureLevel.HISTORY),
  SKIP_LIMIT(FeatureLevel.HISTORY),

  ADDRESSES_MOVE_LAST(FeatureLevel.GUESTS),
  ANSWERS_CLOCK_GOES_BACK(FeatureLevel.GUESTS),
  GUEST_FIELDS(FeatureLevel.GUESTS),
  IDLE_WRITES_KEEP_REVISIONS(FeatureLevel.GUESTS),
  LONG_OFPORT_REST(FeatureLevel.GUESTS),
  ONLY_LONG_ANSWERS_COUNT(FeatureLevel.GUESTS),
  OVERLAPPING_RANGE_KEEPS_ADDRESSES(FeatureLevel.GUESTS),
  PUT_KEEPS_OPERATORS_FIELDS(FeatureLevel.GUESTS),
  READ_REVISIONS(FeatureLevel.GUESTS),
  REVOCATIONS_IN_A_FULL_ROOM(FeatureLevel.GUESTS),
  TOKENS_END_WITH_HISTORY(FeatureLevel.GUESTS),
  TOKEN_ROLES(FeatureLevel.GUESTS),
  TRUSTED_UP_PORTS(FeatureLevel.GUESTS),
  WIDE_SKIPS(FeatureLevel.GUESTS),

  ADOPTED_TOMBSTONES(FeatureLevel.MENDED),
  ADOPTIONS_END_AT_RESTORE(FeatureLevel.MENDED),
  CHECKED_INTERFACE_MARKS(FeatureLevel.MENDED),
  DATED_REQUESTS(FeatureLevel.MENDED),
  DEPARTURES_BY_EVERY_NUMBER(FeatureLevel.MENDED),
  DOWN_GATEWAY_KEPT_IF_FULL(FeatureLevel.MENDED),
  EARLIER_SOURCES(FeatureLevel.MENDED),
  ENTRY_LIMIT(FeatureLevel.MENDED),
  FOLDED_RELEASES(FeatureLevel.MENDED),
  FOLLOWED_REFERENCES(FeatureLevel.MENDED),
  GUARDED_DELETES(FeatureLevel.MENDED),
  HELD_OUTSIDE_ADDRESSES(FeatureLevel.MENDED),
  KEPT_PAIR_SLOTS(FeatureLevel.MENDED),
  LEADERS_CLOCK_FOR_ANSWERS(FeatureLevel.MENDED),
  LOGGED_SPARING(FeatureLevel.MENDED),
  LONE_FAILOVERS(FeatureLevel.MENDED),
  NEW_TENANTS_COUNTED(FeatureLevel.MENDED),
  NOTES_LIMIT(FeatureLevel.MENDED),
  OUTSIDE_ADDRESSES_FOLLOW_WRITES(FeatureLevel.MENDED),
  OUTSIDE_ADDRESSES_PUT_BACK(FeatureLevel.MENDED),
  POOLS_HIDDEN_FROM_TENANTS(FeatureLevel.MENDED),
  RECORDS_OF_WHAT_LEFT(FeatureLevel.MENDED),
  RENEWED_SKIP_LIMIT(FeatureLevel.MENDED),
  RESERVED_SHARING_MACS(FeatureLevel.MENDED),
  REVISED_DEPENDANTS(FeatureLevel.MENDED),
  ROOM_FOR_REFUSALS(FeatureLevel.MENDED),
  SHORT_ANSWERS_TO_NEW_RULES(FeatureLevel.MENDED),
  STALE_READS_REFUSED(FeatureLevel.MENDED),
  STALE_UP_FIELD(FeatureLevel.MENDED),
  STORED_HISTORY_STARTS(FeatureLevel.MENDED),
  SWITCH_MOVES(FeatureLevel.MENDED),
  WORK_BY_SWITCH(FeatureLevel.MENDED),

  ANSWERS_TELL_EFFECT(FeatureLevel.REGION),
  ANSWER_ROOM_BY_SIZE(FeatureLevel.REGION),
  AVOIDED_ADDRESSES(FeatureLevel.REGION),
  AWAITED_SWITCH_NAMED(FeatureLevel.REGION),
  DOWN_GATEWAY_KEPT_ON_ANY_REFUSAL(FeatureLevel.REGION),
  FREED_NUMBERS_PASSED_OVER(FeatureLevel.REGION),
  HELD_RANGES(FeatureLevel.REGION),
  LARGE_TENANTS(FeatureLevel.REGION),
  LOGGED_INSTALLS(FeatureLevel.REGION),
  LOGGED_SHARD_MAP(FeatureLevel.REGION),
  MASKED_DELETIONS(FeatureLevel.REGION),
  OFPORTS_GUARDED_ONLY_AS_ZONES(FeatureLevel.REGION),
  PORTS_PUT_BACK(FeatureLevel.REGION),

  ALL_RANGES_HELD_AFTER_LOSS(FeatureLevel.SOUND),
  ANSWERS_TELL_REVOCATION(FeatureLevel.SOUND),
  COUNTED_MEMBER_JOINS(FeatureLevel.SOUND),
  ENTRIES_IN_THE_BUDGET(FeatureLevel.SOUND),
  EVENTS_OF_MIGRATIONS(FeatureLevel.SOUND),
  GROUP_TIMES(FeatureLevel.SOUND),
  LAPSED_RESTRAINTS(FeatureLevel.SOUND),
  LONGEST_ANSWER(FeatureLevel.SOUND),
  NAME_ROOM(FeatureLevel.SOUND),
  REACHED_NAMES_CHECKED(FeatureLevel.SOUND),
  SHARED_INSTALLED_SPANS(FeatureLevel.SOUND),
  SLOT_MACS_CHECKED(FeatureLevel.SOUND),
  TENURES(FeatureLevel.SOUND),
  WHOLE_PREFIX_SEARCH(FeatureLevel.SOUND),
  ZONES_FOLLOW_INSTANCES(FeatureLevel.SOUND),

  CARRIED_IPV6_SUFFIXES(FeatureLevel.STEADY),
  DATED_SECOND_EVENTS(FeatureLevel.STEADY),
  KEYS_SETTLE_BESIDE_LAGGARDS(FeatureLevel.STEADY),
  LATER_RULES_COUNTED(FeatureLevel.STEADY),
  LOGGED_LOSSES(FeatureLevel.STEADY),
  LOGGED_ROLLOUTS(FeatureLevel.STEADY),
  NUMBERED_HOLDERS(FeatureLevel.STEADY),
  PROVIDER_NETWORKS(FeatureLevel.STEADY),
  REVERTS(FeatureLevel.STEADY),
  RULE_LIMIT_FOR_EACH_SWITCH(FeatureLevel.STEADY),
  SPREAD_PREFIX_STAND_INS(FeatureLevel.STEADY),
  TENURE_ROUNDS(FeatureLevel.STEADY),

  EXISTING_FLOATING_IPS_PUT_BACK(FeatureLevel.STRICT),
  FLOODS_LIMITED_BY_GROWTH(FeatureLevel.STRICT),
  KEPT_SHORTFALLS(FeatureLevel.STRICT),
  REVERTS_OVERTAKEN_FROM_OUTSIDE(FeatureLevel.STRICT),
  SEGMENT_OWNERS(FeatureLevel.STRICT),
  UNKNOWN_SWITCHES(FeatureLevel.STRICT);

  private final int since;

  Feature(int since) {
    this.since = since;
  }

  /** Whether it is in effect at this level. */
  public boolean at(int level) {
    return level >= since;
  }

  /** Whether it takes effect when the level rises from one to the other. */
  public boolean comesBetween(int before, int after) {
    return !at(before) && at(after);
  }
}
