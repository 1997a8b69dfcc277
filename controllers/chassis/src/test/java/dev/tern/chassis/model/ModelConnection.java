package dev.tern.chassis.model;

import dev.tern.chassis.model.ModelSwitch.FlowMod;
import dev.tern.chassis.session.BundleSeal;
import dev.tern.chassis.session.Version;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.Loop;
import dev.tern.node.Wire;
import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.ErrorCode;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.FlowEvent;
import dev.tern.openflow.Match;
import dev.tern.openflow.Messages;
import dev.tern.openflow.Rule;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The switch's side of OpenFlow 1.5 on one connection, which has one bundle at a time. */
public final class ModelConnection implements LinkHandler {
  private static final int HELLO = 0;
  private static final int ERROR = 1;
  private static final int ECHO = 2;
  private static final int FEATURES = 5;
  private static final int MULTIPART = 18;
  private static final int BARRIER = 20;
  private static final int BUNDLE_CONTROL = 33;
  private static final int BUNDLE_ADD = 34;
  private static final int COMMIT = 4;
  private static final int FLOW_MONITOR = 16;
  private static final int RULES_PER_PART = 20;
  private static final ErrorCode BAD_ACTION = new ErrorCode(2, 0);

  private final ModelSwitch model;
  private final Loop loop;
  private final Set<List<Object>> kindsTaken = new HashSet<>();
  private Link link;
  private @Nullable List<FlowMod> bundle;
  private long bundleUsedAt;
  private boolean refusing;

  ModelConnection(ModelSwitch model, Loop loop) {
    this.model = model;
    this.loop = loop;
  }

  @Override
  public void opened(Link opened) {
    link = opened;
    link.send(Messages.hello(link.buffer(16)));
  }

  @Override
  public void frame(ByteBuf in) {
    int type = in.skipBytes(1).readUnsignedByte();
    int xid = in.skipBytes(2).readInt();
    boolean idle = loop.nanoTime() - bundleUsedAt > model.bundleIdleLimit.toNanos();
    if (bundle != null && (idle || model.addsUntilStall == 0)) {
      model.addsUntilStall = -1;
      bundle = null;
      model.expiredBundles++;
      fail(0, ErrorCode.BUNDLE_TIMEOUT);
    }
    model.barriers += type == BARRIER ? 1 : 0;
    model.echoes += type == ECHO && xid == 0 ? 1 : 0; // The others are pings.
    switch (type) {
      case HELLO -> {}
      case ECHO, BARRIER -> send(type + 1, xid, _ -> {});
      case FEATURES -> send(type + 1, xid, out -> out.writeLong(model.datapathId()).writeZero(16));
      case MULTIPART -> {
        if (in.getUnsignedShort(8) != FLOW_MONITOR) {
          int table = in.getUnsignedByte(16);
          model.fullDumps += table == Messages.ALL_TABLES ? 1 : 0;
          long cookie = in.getLong(32);
          long mask = in.getLong(40);
          if (table == Messages.ALL_TABLES && model.freezeForDump()) {
            loop.schedule(1, () -> dump(xid, model.dump(table, cookie, mask)));
          } else {
            dump(xid, model.dump(table, cookie, mask));
          }
        } else if (!(in.getByte(31) == 0
            ? model.monitors.add(this)
            : model.monitors.remove(this))) {
          throw new AssertionError("a monitor was started or stopped twice");
        } else {
          model.pausedMonitors.remove(this);
        }
      }
      case BUNDLE_CONTROL -> control(xid, in.readInt(), in.readUnsignedShort());
      case BUNDLE_ADD -> add(xid, readFlowMod(in.skipBytes(16)));
      default -> throw new AssertionError("a controller sent a message of type " + type);
    }
  }

  private void control(int xid, int id, int request) {
    List<FlowMod> staged = bundle;
    bundle = null;
    if (staged == null) {
      fail(xid, ErrorCode.UNKNOWN_BUNDLE);
      return;
    } else if (request == COMMIT && (refusing || !model.commit(this, staged))) {
      model.failedCommits++;
      fail(xid, refusing ? BAD_ACTION : ErrorCode.UNKNOWN_GROUP);
      fail(xid, ErrorCode.BUNDLE_MESSAGE_FAILED);
      return;
    }
    send(BUNDLE_CONTROL, xid, out -> out.writeInt(id).writeShort(request + 1).writeShort(0));
  }

  private void add(int xid, FlowMod mod) {
    boolean rejected = mod.adds() && model.rejected.test(mod.rule());
    if (rejected && (model.fickle || !kindsTaken.contains(kindOf(mod.rule())))) {
      fail(xid, BAD_ACTION);
      return;
    } else if (mod.adds()) {
      kindsTaken.add(kindOf(mod.rule()));
    }
    if (bundle == null) {
      bundle = new ArrayList<>();
      refusing = false;
    } else if (mod.command() == FlowCommand.ADD_KEEPING_COOKIE
        && mod.rule().table() == Version.TABLE
        && (bundle.size() > 1 || bundle.getFirst().rule().table() != BundleSeal.TABLE)) {
      throw new AssertionError("a bundle was left open");
    }
    refusing |= rejected;
    bundle.add(mod);
    bundleUsedAt = loop.nanoTime();
    model.addsUntilStall -= model.addsUntilStall > 0 ? 1 : 0;
  }

  /** The table, fields and actions, worked out apart from the controller's own shapes. */
  private static List<Object> kindOf(EncodedRule encoded) {
    Rule rule = encoded.decode().orElseThrow();
    return List.of(
        rule.table(),
        rule.match().terms().stream().map(Match.Term::field).toList(),
        rule.actions().stream()
            .map(each -> each instanceof Action.SetField set ? set.field() : each.getClass())
            .toList());
  }

  private static FlowMod readFlowMod(ByteBuf in) {
    long cookie = in.readLong();
    long cookieMask = in.readLong();
    int table = in.readUnsignedByte();
    FlowCommand command =
        switch (in.readUnsignedByte()) {
          case 0 ->
              cookie == FlowCommand.NO_COOKIE ? FlowCommand.ADD_KEEPING_COOKIE : FlowCommand.ADD;
          case 1 -> FlowCommand.ASSERT_ABSENT;
          case 3 -> cookieMask == -1L << 32 ? FlowCommand.DELETE_BY_COOKIE : FlowCommand.DELETE;
          default ->
              cookieMask == 1 ? FlowCommand.DELETE_IF_COOKIE_EVEN : FlowCommand.DELETE_STRICT;
        };
    int timeouts = in.readInt();
    int priority = in.readUnsignedShort();
    int action = command == FlowCommand.ASSERT_ABSENT ? 16 : 0; // It names no real group.
    byte[] rule =
        Wire.toBytes(
            out ->
                out.writeLong(cookie)
                    .writeInt(timeouts)
                    .writeShort(table)
                    .writeShort(priority)
                    .writeBytes(in.skipBytes(16), in.readableBytes() - action));
    return new FlowMod(command, EncodedRule.wrap(rule));
  }

  private void dump(int xid, List<EncodedRule> rules) {
    for (int from = 0; from <= rules.size(); from += RULES_PER_PART) {
      List<EncodedRule> part = rules.subList(from, Math.min(rules.size(), from + RULES_PER_PART));
      boolean more = from + RULES_PER_PART <= rules.size();
      send(
          MULTIPART + 1,
          xid,
          out -> {
            out.writeShort(1).writeShort(more ? 1 : 0).writeInt(0);
            part.forEach(rule -> describe(out, rule));
          });
    }
  }

  /** Only the first events are spelled out, and without their matches. */
  void notice(List<FlowEvent> events) {
    send(
        MULTIPART + 1,
        0,
        out -> {
          out.writeShort(FLOW_MONITOR).writeZero(6);
          for (FlowEvent event : events.subList(0, Math.min(events.size(), RULES_PER_PART))) {
            out.writeShort(8)
                .writeShort(List.of(FlowEvent.Kind.values()).indexOf(event.kind()))
                .writeInt(event.table() << 24);
          }
        });
  }

  /** Appends an entry of a dump. */
  public static void describe(ByteBuf out, EncodedRule rule) {
    ByteBuf in = Unpooled.wrappedBuffer(rule.bytes());
    int start = out.writerIndex();
    out.writeInt(0).writeByte(rule.table()).writeByte(0).writeShort(rule.priority());
    out.writeInt(in.getInt(8)).writeInt(0).writeLong(in.getLong(0));
    out.writeBytes(in.skipBytes(16), (in.getUnsignedShort(18) + 7) & ~7);
    out.writeInt(4).writeInt(0).writeBytes(in); // No counters, then the instructions.
    out.setShort(start, out.writerIndex() - start);
  }

  private void fail(int xid, ErrorCode error) {
    send(ERROR, xid, out -> out.writeShort(error.type()).writeShort(error.code()));
  }

  private void send(int type, int xid, Consumer<ByteBuf> body) {
    ByteBuf out = link.buffer(32).writeByte(6).writeByte(type).writeShort(0).writeInt(xid);
    body.accept(out);
    link.send(out.setShort(2, out.writerIndex()));
  }

  @Override
  public void closed(String reason) {
    model.monitors.remove(this);
  }
}
