package dev.tern.confirm.tier;

import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.log.MarkedTenants;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.UnconfirmedRange;
import java.util.stream.Stream;

/** After a restore or recovery, the switches that may still hold rules of the lost history. */
public final class LostHistory {
  public final MarkedTenants revocations = new MarkedTenants();
  private final Tiers tiers;

  /** The start of a new history that some switch has yet to confirm, or 0. */
  private volatile long distrustedBefore;

  LostHistory(Tiers tiers) {
    this.tiers = tiers;
  }

  public void distrustBefore(long group) {
    distrustedBefore = group;
  }

  boolean inDoubt() {
    return distrustedBefore != 0;
  }

  /** Lost rules may let through what a change cuts off. Any thread may call this. */
  public boolean meetsLostRules(AwaitedChange change) {
    return distrustedBefore != 0
        && (change.repeats() || revocations.count(change) > 0 || revocations.marksNoTenant(change));
  }

  /**
   * The switches that hold up a change because they have confirmed nothing of a new history. The
   * lost one may have put any tenant there.
   */
  Stream<LaggingSwitch> strays(Tier tier, AwaitedChange change) {
    return meetsLostRules(change)
        ? listed(tier).filter(entry -> !confirmed(entry.key(), distrustedBefore) || returned(entry))
        : Stream.empty();
  }

  private static Stream<LaggingSwitch> listed(Tier tier) {
    return tier.shards.stream()
        .flatMap(replicas -> replicas.valid.stream())
        .flatMap(voice -> voice.view().lagging().stream())
        .filter(entry -> !entry.deleted());
  }

  /** Unless all are asked for or in doubt, it looks only at the switches that have changed. */
  public boolean anyReturned(boolean all) {
    if (all || inDoubt()) {
      return tiers.each().stream().flatMap(LostHistory::listed).anyMatch(this::returned);
    }
    return tiers
        .changed()
        .intStream()
        .boxed()
        .flatMap(
            key ->
                tiers.each().stream()
                    .flatMap(tier -> tier.owner(key).valid.stream())
                    .flatMap(voice -> Stream.ofNullable(voice.view().lagging(key))))
        .anyMatch(entry -> !entry.deleted() && returned(entry));
  }

  /**
   * Whether it may be a switch that only the lost history had, and that is registered again. Such a
   * one lacks no earlier group. One that cannot be read is suspected only while others are.
   */
  private boolean returned(LaggingSwitch entry) {
    boolean unread = distrustedBefore != 0 && entry.condition() == LaggingSwitch.Condition.DOUBTFUL;
    return (unread || entry.foreignCluster() != 0)
        && entry.lacks().stream()
            .filter(
                it ->
                    it.tenant() == AwaitedChange.SYSTEM_TENANT
                        || it.tenant() == UnconfirmedRange.ANY_TENANT)
            .anyMatch(lack -> !confirmed(entry.key(), Math.max(1, lack.from())));
  }

  private boolean confirmed(int switchKey, long group) {
    return tiers.each().stream()
        .anyMatch(
            tier -> tier.owner(switchKey).any(view -> view.confirmedThrough(switchKey) >= group));
  }
}
