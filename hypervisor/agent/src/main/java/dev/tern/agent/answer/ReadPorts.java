package dev.tern.agent.answer;

import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Rule;
import dev.tern.universal.Association;
import dev.tern.universal.Question;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Spares a protocol the way through {@link AssociationTracker}, if this switch's tracker reads its
 * ports.
 */
final class ReadPorts {
  /**
   * What a kernel has if it knows the protocol. Its tracker's ports for these never reach a rule.
   */
  private static final Map<Integer, String> SIGNS =
      Map.of(
          Association.SCTP, "/proc/sys/net/netfilter/nf_conntrack_sctp_timeout_closed",
          Association.DCCP, "/proc/sys/net/netfilter/nf_conntrack_dccp_loose",
          Association.UDP_LITE, "/proc/net/udplite");

  /** Tells its rules from the others of their table. */
  private static final int PRIORITY = 1;

  private final Outbox out;
  private final BooleanSupplier onKernel;
  private final Set<EncodedRule> rules = new HashSet<>();

  ReadPorts(Outbox out, BooleanSupplier onKernel) {
    this.out = out;
    this.onKernel = onKernel;
  }

  /** A rule that was put back after a restart may be about another tracker. */
  void tableHas(List<EncodedRule> present) {
    learnOfKernel();
    present.stream()
        .filter(rule -> rule.priority() == PRIORITY && !rules.contains(rule))
        .forEach(out::remove);
    rules.stream().filter(rule -> !present.contains(rule)).forEach(out::add);
  }

  void asked(PacketIn packet) {
    if (packet.get(Association.PORTS_SEEN) == 1) {
      spare(Association.SCTP);
    }
    learnOfKernel();
  }

  private void learnOfKernel() {
    if (onKernel.getAsBoolean()) {
      SIGNS.keySet().stream()
          .filter(protocol -> Files.exists(Path.of(SIGNS.get(protocol))))
          .forEach(this::spare);
    }
  }

  private void spare(int protocol) {
    spare(0x0800, protocol);
    spare(Packet6.ETHER_TYPE, protocol);
  }

  private void spare(int etherType, int protocol) {
    Match match =
        Match.ANY.with(MatchField.ETH_TYPE, etherType).with(MatchField.IP_PROTO, protocol);
    EncodedRule rule =
        Rule.of(
                Question.FLAGS,
                PRIORITY,
                match.with(Association.UNREAD, 1),
                Action.set(Association.UNREAD, 0))
            .encode();
    if (rules.add(rule)) {
      out.add(rule);
    }
  }
}
