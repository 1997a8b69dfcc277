package dev.tern.agent.services;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.SwitchLink;
import dev.tern.agent.services.NameServer.Host;
import dev.tern.openflow.Action;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.Match;
import dev.tern.openflow.Messages;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.NameNotes;
import dev.tern.universal.Question;
import dev.tern.universal.ServedPort;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads who asks, and names, from the switch's rules. It keeps only long readings, until the rules
 * change, so an installed change holds for the next request. Threads take turns, so the switch
 * never has more than one question to answer.
 */
final class SwitchBook {
  private static final int XID = 1;
  private static final long WHOLE = -1;
  private static final long PATIENCE_NANOS = SECONDS.toNanos(10);
  private static final int MOST_RULES = 256;
  private static final int MOST_READINGS = 32;

  /** Reading so many rules counts as a request. */
  private static final int RULES_PER_REQUEST = 16;

  /** In requests, what it costs that the switch goes through all its addresses. */
  private static final int SEARCH = 4;

  private final LocalSwitch ovs;
  private final Lock turn = new ReentrantLock(true);
  private @Nullable SwitchLink link;

  private record Search(int table, long cookie, long mask, Match match) {}

  /** What a search found while the switch had this rule for its version. */
  private record Reading(List<Rule> version, List<Rule> rules) {}

  private final LinkedHashMap<Search, Reading> longReadings = new LinkedHashMap<>(16, 0.75f, true);

  SwitchBook(LocalSwitch ovs) {
    this.ovs = ovs;
  }

  /** It fails if the port has gone meanwhile. */
  ServedPort behind(int alias) throws IOException {
    return read(ServedPort.TABLE, Integer.toUnsignedLong(alias), WHOLE, Match.ANY, _ -> {}).stream()
        .flatMap(rule -> rule.note().stream())
        .map(ServedPort::read)
        .findAny()
        .orElseThrow(() -> new IOException("no port has that alias"));
  }

  /** The names that a port may see. {@code charge} is told of work beyond an ordinary request's. */
  NameServer.Names namesFor(ServedPort asker, IntConsumer charge) {
    int tenant = asker.tenant();
    Match visible =
        asker.networkNamesOnly() ? Match.ANY.with(Question.NETWORK, asker.network()) : Match.ANY;
    return new NameServer.Names() {
      @Override
      public List<Host> called(String name, boolean withIpv6) throws IOException {
        List<Rule> rules = new ArrayList<>();
        for (int table : List.of(NameNotes.HOSTS, NameNotes.ALIASES)) {
          rules.addAll(named(name, find(table, NameNotes.cookie(tenant, name), WHOLE, visible)));
          if (!withIpv6 || rules.isEmpty()) { // Every port has an IPv4 address.
            break;
          }
        }
        return hosts(rules);
      }

      @Override
      public List<Host> at(InetAddress ip) throws IOException {
        charge.accept(SEARCH);
        var in = ByteBuffer.wrap(ip.getAddress());
        boolean ipv6 = ip instanceof Inet6Address;
        Match address =
            ipv6
                ? visible.with(NameNotes.HIGH, in.getLong()).with(NameNotes.LOW, in.getLong())
                : visible.with(Question.ADDRESS, Integer.toUnsignedLong(in.getInt()));
        int table = ipv6 ? NameNotes.ALIASES : NameNotes.HOSTS;
        return hosts(find(table, NameNotes.cookie(tenant), NameNotes.TENANT, address));
      }

      @Override
      public boolean hasDomain(String name) throws IOException {
        long cookie = NameNotes.cookie(tenant, name);
        return !named(name, read(NameNotes.DOMAINS, cookie, WHOLE, visible, charge)).isEmpty();
      }

      @Override
      public int mtu() throws IOException {
        List<Rule> own =
            read(Question.MTUS, 0, 0, Match.ANY.with(Question.NETWORK, asker.network()), charge);
        return own.isEmpty()
            ? Integer.MAX_VALUE
            : (int) Question.loadedBy(own.getFirst(), Question.MTU.field());
      }

      // A list that was cut short may lack the hosts on the asker's network, which come first.
      private List<Rule> find(int table, long cookie, long mask, Match match) throws IOException {
        List<Rule> any = read(table, cookie, mask, match, charge);
        List<Rule> shown =
            any.stream().filter(rule -> NameNotes.isFor(rule, asker.network())).toList();
        if (any.size() < MOST_RULES || asker.networkNamesOnly()) {
          return shown;
        }
        Match here = match.with(Question.NETWORK, asker.network());
        List<Rule> near = read(table, cookie, mask, here, charge);
        return near.isEmpty() ? shown : near;
      }
    };
  }

  private static List<Rule> named(String name, List<Rule> rules) {
    return rules.stream()
        .filter(rule -> NameNotes.in(rule).filter(name::equals).isPresent())
        .toList();
  }

  private static List<Host> hosts(List<Rule> rules) throws IOException {
    List<Host> hosts = new ArrayList<>();
    for (Rule rule : rules) {
      Match match = rule.match();
      ByteBuf ip = Unpooled.buffer(2 * Long.BYTES);
      if (rule.table() == NameNotes.ALIASES) {
        ip.writeLong(match.value(NameNotes.HIGH)).writeLong(match.value(NameNotes.LOW));
      } else {
        ip.writeInt((int) match.value(Question.ADDRESS.field()));
      }
      var address = InetAddress.getByAddress(ByteBufUtil.getBytes(ip));
      int network = (int) match.value(Question.NETWORK.field());
      NameNotes.in(rule).ifPresent(name -> hosts.add(new Host(name, network, address)));
    }
    return hosts;
  }

  /** Has the switch drop what the port sends to the services, for a second or two. */
  void hush(ServedPort port) throws IOException {
    Match asker = Match.ANY.with(Question.ASKER, port.zone()).with(Question.CODE, ServedPort.CODE);
    Rule rule = Rule.of(Question.QUIET, 0, asker, Action.set(Question.HUSHED, 1));
    ask(
        out ->
            Messages.barrier(
                Messages.flowMod(out, XID, FlowCommand.ADD, rule.encode().expiring(0, 1)), XID),
        _ -> {});
  }

  private List<Rule> read(int table, long cookie, long mask, Match match, IntConsumer charge)
      throws IOException {
    var search = new Search(table, cookie, mask, match);
    long deadline = System.nanoTime() + PATIENCE_NANOS;
    turn.lock();
    try {
      checkTime(deadline);
      Reading last = longReadings.get(search);
      List<Rule> version =
          last == null
              ? List.of()
              : ask(out -> Messages.dumpFlows(out, XID, InterfaceMap.VERSION), _ -> {});
      if (last != null && !version.isEmpty() && version.equals(last.version)) {
        return last.rules;
      }
      List<Rule> rules =
          ask(out -> Messages.dumpFlows(out, XID, table, cookie, mask, match), charge);
      longReadings.remove(search);
      if (rules.size() >= RULES_PER_REQUEST) {
        longReadings.put(search, new Reading(version, rules));
      }
      if (longReadings.size() > MOST_READINGS) {
        longReadings.pollFirstEntry();
      }
      return rules;
    } finally {
      turn.unlock();
    }
  }

  private List<Rule> ask(Consumer<ByteBuf> question, IntConsumer charge) throws IOException {
    long deadline = System.nanoTime() + PATIENCE_NANOS;
    turn.lock();
    try {
      while (true) {
        SwitchLink kept = link;
        link = null;
        checkTime(deadline);
        SwitchLink used = kept == null ? ovs.openFlow() : kept;
        try {
          question.accept(used.out());
          List<Rule> rules = answer(used, deadline, charge);
          link = used;
          return rules;
        } catch (IOException e) {
          used.close();
          if (kept
              == null) { // Otherwise the switch may only have restarted since the last question.
            throw e;
          }
        }
      }
    } finally {
      turn.unlock();
    }
  }

  private static List<Rule> answer(SwitchLink link, long deadline, IntConsumer charge)
      throws IOException {
    List<Rule> rules = new ArrayList<>();
    while (true) {
      switch (link.receive(1000)) {
        case Reply.Flows part -> {
          charge.accept(part.asListed().size() / RULES_PER_REQUEST);
          part.asListed().stream()
              .limit(MOST_RULES - rules.size())
              .forEach(rule -> rule.decode().ifPresent(rules::add));
          if (!part.more()) {
            return rules;
          }
        }
        case Reply.Barrier _ -> {
          return rules;
        }
        case Reply.Failure failure ->
            throw new IOException("the switch refuses: " + failure.error());
        case null, default -> checkTime(deadline);
      }
    }
  }

  private static void checkTime(long deadline) throws IOException {
    if (System.nanoTime() - deadline > 0) {
      throw new IOException("the switch does not answer");
    }
  }
}
