package dev.tern.universal;

import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.PacketIn;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells one gateway's external networks what it holds, so that a gateway which no controller
 * reaches can yield. Its agent does so, or else the controller that drives it.
 */
public final class Claimant {
  public static final long ROUND_MILLIS = 2000;

  /** A restored cluster's groups come from the clock, and no cluster counts so far without that. */
  public static final long LEAST_RESTORED_GROUP = 10_000_000_000_000L;

  /** So many fit the least MTU. */
  private static final int BYTES_OF_ENTRIES = 512;

  /** Each notice goes out when its address comes, and is repeated in its turn. */
  private static final int NOTICES_EACH_ROUND = 4;

  private static final int RULES_VERSION_BIT = 48;

  /** What a switch's table stands for. Claim with it only what was read after it. */
  public record Version(long cluster, long group) {
    /** Takes the rules of {@link InterfaceMap#VERSION}. */
    public static @Nullable Version in(List<EncodedRule> rules) {
      return rules.stream()
          .flatMap(rule -> rule.decode().stream())
          .map(rule -> of(rule.match()))
          .findAny()
          .orElse(null);
    }

    /** Differs from one rules version to another, and is 0 if these rules hold no version. */
    public static long rulesCodeIn(List<EncodedRule> rules) {
      return rules.stream()
          .flatMap(rule -> rule.decode().stream())
          .mapToLong(rule -> rule.match().value(MatchField.XREG2) >>> RULES_VERSION_BIT)
          .max()
          .orElse(0);
    }

    private static Version of(Match match) {
      long rules = match.value(MatchField.XREG2) >>> RULES_VERSION_BIT;
      return new Version(match.value(MatchField.XREG1) - rules, match.value(MatchField.METADATA));
    }

    public boolean restored() {
      return group >= LEAST_RESTORED_GROUP;
    }
  }

  private final ClaimSignatures signatures;
  private final int xid;

  /** The one that has waited longest comes first. */
  private final SequencedSet<Holding> noticed = new LinkedHashSet<>();

  /** Its messages to the switch have this xid. */
  public Claimant(ClaimSignatures signatures, int xid) {
    this.signatures = signatures;
    this.xid = xid;
  }

  /** Claims are for agents. A rival may have no keys, so a signed one goes out unsigned too. */
  public void claim(ByteBuf out, Version version, List<Holding> all) {
    all.stream()
        .collect(Collectors.groupingBy(each -> List.of(each.place().mark(), each.place().bytes())))
        .values()
        .stream()
        .flatMap(
            alike ->
                alike.stream()
                    .gather(
                        Gatherers.windowFixed(BYTES_OF_ENTRIES / alike.getFirst().place().bytes())))
        .forEach(some -> claimInOneFrame(out, version, some));
  }

  private void claimInOneFrame(ByteBuf out, Version version, List<Holding> some) {
    Holding first = some.getFirst();
    ByteBuf claim = ClaimFrames.claimOf(version, some);
    Stream.concat(Stream.of(claim), signatures.sign(first.place().mark(), claim).stream())
        .flatMap(form -> ClaimFrames.carrying(form, first, version.restored()))
        .forEach(frame -> send(out, first, frame));
  }

  /** Notices are for rules, which cannot read a claim. Only a restored cluster gives them. */
  public void giveNotice(ByteBuf out, Version version, List<Holding> all) {
    if (version.restored()) {
      noticed.retainAll(Set.copyOf(all));
      Stream<Holding> fresh = all.stream().filter(each -> !noticed.contains(each));
      for (Holding each :
          Stream.concat(fresh, noticed.stream().limit(NOTICES_EACH_ROUND)).toList()) {
        noticed.addLast(each);
        ClaimFrames.notices(each, version.cluster).forEach(frame -> send(out, each, frame));
      }
    }
  }

  private void send(ByteBuf out, Holding from, ByteBuf frame) {
    List<Action> toUplink =
        List.of(
            Action.set(InterfaceMap.MARK, from.place().mark()), Action.resubmit(InterfaceMap.TO));
    PacketIn.send(out, xid, toUplink, ByteBufUtil.getBytes(frame));
  }
}
